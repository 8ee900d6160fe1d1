#include "bench/simulation/simulated_gateway.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "bench/simulation/cpu_time.h"
#include "bench/simulation/simulated_model.h"

namespace moeserve::simulation {
namespace {

// The CPU time of the HTTP server and the ledger client.
constexpr double kGatewaySecondsPerRequest = 150e-6;
constexpr double kGatewaySecondsPerToken = 25e-6;

PromptGroup MakePromptGroup(const std::vector<SimulatedPrompt>& prompts) {
  if (prompts.size() == 1) return {};
  PromptGroup group{.id = std::hash<std::string>()(prompts.front().record->id),
                    .generated_token_count = std::make_shared<size_t>()};
  for (const SimulatedPrompt& prompt : prompts)
    group.token_count += prompt.record->request.prompt.size();
  return group;
}

}  // namespace

SimulatedGateway::SimulatedGateway(Process& process, const ModelConfig& config,
                                   TimePoint start_time)
    : process_(process),
      start_time_(start_time),
      generation_options_{.vocabulary_size = config.vocabulary_size},
      pool_(process.runtime().event_loop(),
            process.runtime().connection_options()),
      agent_(process.runtime(),
             {.role = wire::ROLE_GATEWAY,
              .address = process.runtime().options().listen.ToString()},
             {.fill_heartbeat =
                  [this](wire::Heartbeat& heartbeat) {
                    pool_.FillReport(*heartbeat.mutable_gateway());
                    heartbeat.mutable_gateway()->set_is_ledger_available(true);
                  },
              .on_table =
                  [this](const auto& table) {
                    pool_.SetMembers(
                        *table, process_.runtime().options().listen.ToString());
                  }}) {}

void SimulatedGateway::ScheduleRequest(std::vector<SimulatedPrompt> prompts,
                                       double tenant_weight) {
  unfinished_request_count_ += prompts.size();
  const double arrival_s = prompts.front().record->request.arrival_s;
  process_.PostAt(start_time_ + FromSeconds(arrival_s),
                  [this, prompts = std::move(prompts), tenant_weight] {
                    const PromptGroup group = MakePromptGroup(prompts);
                    for (const SimulatedPrompt& prompt : prompts) {
                      const auto entry =
                          clients_.emplace(clients_.end(), *this, prompt);
                      entry->Start(entry, tenant_weight, group);
                    }
                  });
}

void SimulatedGateway::ScheduleCutOff(TimePoint time) {
  process_.PostAt(time, [this] {
    while (!clients_.empty()) clients_.front().CutOff();
  });
}

void SimulatedGateway::Client::CutOff() {
  record_.is_cut_off = true;
  Finish(bench::Outcome::kUnfinished);
}

void SimulatedGateway::Client::Start(std::list<Client>::iterator entry,
                                     double tenant_weight,
                                     const PromptGroup& group) {
  ChargeCpuSeconds(kGatewaySecondsPerRequest);
  entry_ = entry;
  record_.send_time_s = gateway_.GetElapsedSeconds();
  request_ = {.prompt = record_.request.prompt,
              .max_tokens = record_.request.max_tokens,
              .sampling = {.temperature = 0},
              .ignore_eos = true};
  generation_.emplace(gateway_.pool_, gateway_.generation_options_,
                      Generation::Task{.request_id = record_.id,
                                       .tenant_id = record_.request.tenant + 1,
                                       .tenant_weight = tenant_weight,
                                       .request = &request_,
                                       .group = group},
                      static_cast<Generation::Observer&>(*this));
}

void SimulatedGateway::Client::HandleAdmission(int cached_token_count) {
  if (record_.usage) record_.AddViolation("the request was admitted twice");
  admission_.first_admission_time_s = gateway_.GetElapsedSeconds();
  record_.http_status = 200;
  record_.usage = {.requests = 1,
                   .prompt_tokens = std::ssize(request_.prompt),
                   .cached_tokens = cached_token_count};
}

void SimulatedGateway::Client::HandleToken(SampledToken token, bool is_last) {
  ChargeCpuSeconds(kGatewaySecondsPerToken);
  std::vector<TokenId>& tokens = record_.tokens;
  const TokenId expected =
      GetNextToken(tokens.empty() ? request_.prompt.back() : tokens.back(),
                   request_.prompt.size() + tokens.size() - 1);
  if (token.token != expected) {
    record_.AddViolation(fmt::format("token {} must be {}; got {}",
                                     tokens.size(), expected, token.token));
  }
  tokens.push_back(token.token);
  failover_count_ = 0;
  record_.token_times_s.push_back(gateway_.GetElapsedSeconds());
  if (record_.usage) {
    ++record_.usage->completion_tokens;
  } else {
    record_.AddViolation("a token preceded the admission");
  }
  if (is_last != (std::ssize(tokens) == request_.max_tokens)) {
    record_.AddViolation(fmt::format("is_last is {} after {} of {} tokens",
                                     is_last, tokens.size(),
                                     request_.max_tokens));
  }
  if (tokens.size() == 1 || is_last) generation_->PublishPrefix(tokens.size());
  if (is_last) return Finish(bench::Outcome::kCompleted);
  if (std::ssize(tokens) == record_.request.cancel_after_tokens)
    Finish(bench::Outcome::kCancelled);
}

void SimulatedGateway::Client::HandleGenerationFailure(
    const absl::Status& error) {
  record_.error = std::string(error.message());
  Finish(record_.usage ? bench::Outcome::kError : bench::Outcome::kOverloaded);
}

void SimulatedGateway::Client::HandleFailover() {
  ++record_.resume_count;
  admission_.max_failover_count =
      std::max(admission_.max_failover_count, ++failover_count_);
}

void SimulatedGateway::Client::Finish(bench::Outcome outcome) {
  record_.outcome = outcome;
  record_.end_time_s = gateway_.GetElapsedSeconds();
  --gateway_.unfinished_request_count_;
  gateway_.clients_.erase(entry_);
}

}  // namespace moeserve::simulation
