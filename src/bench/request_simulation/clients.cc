#include "bench/request_simulation/clients.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "bench/request_simulation/ledger_checker.h"
#include "bench/request_simulation/reference_model.h"

namespace moeserve::request_simulation {
namespace {

// No attempt is retried after this time, until the final phase.
constexpr Duration kRetryDuration = kActiveDuration + 3s;

std::string FormatBody(const RequestHistory& request) {
  const RequestPlan& plan = request.plan;
  std::vector<std::string> prompts;
  for (int index = 0; index < plan.prompt_count; ++index) {
    const std::vector<int> tokens(plan.first_prompt_token_count + index,
                                  kPromptToken);
    prompts.push_back(fmt::format("[{}]", fmt::join(tokens, ",")));
  }
  return fmt::format(
      R"({{"prompt":[{}],"max_tokens":{},"{}":{},"n":{},"echo":{}{}{}{}{}}})",
      fmt::join(prompts, ","), plan.max_tokens,
      plan.omits_seed ? "top_k" : "seed", request.seed + plan.omits_seed,
      plan.choice_count, plan.has_echo,
      plan.is_stream
          ? R"(,"stream":true,"stream_options":{"include_usage":true})"
          : "",
      plan.has_logprobs ? R"(,"logprobs":0)" : "", plan.has_schema ? "," : "",
      plan.has_schema ? kSchemaField : "");
}

}  // namespace

void Clients::ScheduleRequests() {
  for (const RequestPlan& plan : scenario_.requests) {
    const int seed = kSeedStep * history_.requests.size();
    RequestHistory& request =
        history_.requests.emplace_back(RequestHistory{plan, seed});
    for (int index = 0; index < plan.prompt_count; ++index) {
      request.prompts.push_back({fmt::format("r{}.{}", seed, index),
                                 MakeExpectedOutput(plan, seed, index)});
    }
    ScheduleAction(plan.start_time, [this, &request] { SendPost(request); });
    const auto draw_time = [&] {
      return plan.start_time + environment_.DrawDuration(
                                   0s, environment_.DrawBool(0.3) ? 100ms : 2s);
    };
    while (environment_.DrawBool(scenario_.concurrency_probability))
      ScheduleAction(draw_time(), [&] { SendRepeatOrResume(request); });
    while (environment_.DrawBool(scenario_.cancel_probability))
      ScheduleAction(draw_time(), [&] { SendCancel(request); });
  }
}

void Clients::ResumeFailedRequests() {
  is_final_phase_ = true;
  for (RequestHistory& request : history_.requests) {
    for (int index = 0; index < request.plan.prompt_count; ++index) {
      const in_memory::RequestRow* row = FindRow(store_, request, index);
      if (row != nullptr && row->status == RequestStatus::kFailed)
        SendResume(request, index);
    }
  }
}

void Clients::ScheduleAction(Duration delay, std::function<void()> action) {
  ++pending_count_;
  environment_.Schedule(delay, [this, action = std::move(action)] {
    --pending_count_;
    action();
  });
}

std::string Clients::FindRequestId(RequestHistory& request, int prompt_index) {
  const in_memory::RequestRow* row = FindRow(store_, request, prompt_index);
  if (row == nullptr) return "";
  request.has_used_listing |= request.prompts.front().accepted_id.empty();
  return row->request.id;
}

void Clients::SendPost(RequestHistory& request) {
  const RequestPlan& plan = request.plan;
  HttpRequest post{"POST", "/v1/completions", {}, FormatBody(request)};
  if (plan.has_idempotency_key)
    post.headers.emplace_back("idempotency-key", std::to_string(request.seed));
  const char* form = plan.prompt_count > 1 ? "array" : "body";
  environment_.Count(fmt::format("client: {}{}",
                                 plan.has_idempotency_key ? "keyed " : "",
                                 plan.is_stream ? "stream" : form));
  Send({.kind = Attempt::Kind::kPost, .request = &request}, std::move(post));
}

void Clients::SendResume(RequestHistory& request, int prompt_index) {
  const std::string id = FindRequestId(request, prompt_index);
  if (id.empty()) return;
  PromptHistory& prompt = request.prompts[prompt_index];
  int position = prompt.received_token_count;
  if (environment_.DrawBool(0.3)) {
    position = environment_.DrawInteger(0, position);
  } else if (!is_final_phase_ && environment_.DrawBool(0.1)) {
    environment_.Count("client: resume past the received tokens");
    position = environment_.DrawInteger(
        position,
        request.plan.choice_count * std::max(request.plan.max_tokens, 1) + 1);
    prompt.received_token_count =
        std::min<int>(position, prompt.expected.tokens.size());
  }
  environment_.Count("client: resume");
  Send({.kind = Attempt::Kind::kResume,
        .request = &request,
        .prompt_index = prompt_index,
        .start_position = position},
       {"GET", fmt::format("/v1/requests/{}/stream?starting_after={}", id,
                           position - 1)});
}

void Clients::SendCancel(RequestHistory& request) {
  const int index = environment_.DrawInteger(0, request.plan.prompt_count - 1);
  const std::string id = FindRequestId(request, index);
  if (id.empty()) return;
  request.prompts[index].is_cancel_sent = true;
  environment_.Count("client: cancel");
  Send({.kind = Attempt::Kind::kCancel,
        .request = &request,
        .prompt_index = index},
       {"POST", "/v1/requests/" + id + "/cancel"});
}

void Clients::SendRepeatOrResume(RequestHistory& request) {
  if (request.plan.has_idempotency_key && environment_.DrawBool(0.6)) {
    environment_.Count("client: keyed repeat");
    return SendPost(request);
  }
  SendResume(request,
             environment_.DrawInteger(0, request.plan.prompt_count - 1));
}

void Clients::Send(Attempt new_attempt, HttpRequest http_request) {
  Attempt& attempt = history_.attempts.emplace_back(std::move(new_attempt));
  const RequestPlan& plan = attempt.request->plan;
  const std::deque<ApiKey>& keys = history_.tenants[plan.tenant_id - 1].keys;
  attempt.name = fmt::format("c{}", history_.attempts.size());
  attempt.key =
      is_final_phase_ ? &keys.back() : &environment_.DrawElement(keys);
  attempt.gateway = &environment_.DrawElement(gateways_);
  attempt.send_time = Clock::now();
  ResponseChecker& checker =
      checkers_.emplace_back(environment_, history_, store_, attempt,
                             [this, &attempt] { HandleEnd(attempt); });
  attempt.connection = &connections_.emplace_back(
      environment_, checker,
      environment_.DrawDuration(100us,
                                environment_.DrawBool(0.2) ? 200ms : 10ms));
  if (!is_final_phase_ &&
      environment_.DrawBool(scenario_.connection_fault_probability)) {
    DrawConnectionFault(
        *attempt.connection,
        plan.is_stream || attempt.kind == Attempt::Kind::kResume);
  }
  constexpr const char* kVerbs[] = {"posts", "resumes", "cancels"};
  environment_.Trace("{} {} {} on {} from position {}", attempt.name,
                     kVerbs[static_cast<int>(attempt.kind)],
                     attempt.prompt().name, attempt.gateway->name(),
                     attempt.start_position);
  if (attempt.key != &keys.back()) environment_.Count("client: revoked key");
  http_request.headers.emplace_back("authorization",
                                    "Bearer " + attempt.key->secret);
  ++pending_count_;
  attempt.gateway->SendRequest(std::move(http_request), *attempt.connection);
}

void Clients::DrawConnectionFault(ClientConnection& connection,
                                  bool is_stream) {
  const auto fault = static_cast<ClientFault>(
      environment_.DrawInteger(0, static_cast<int>(ClientFault::kStall)));
  if (environment_.DrawBool(0.5)) {
    connection.ScheduleFaultAtOffset(
        fault, environment_.DrawInteger(1, is_stream ? 4000 : 700));
  } else {
    connection.ScheduleFaultAfterDelay(
        fault,
        environment_.DrawDuration(0s, environment_.DrawBool(0.5) ? 100ms : 2s));
  }
}

void Clients::HandleEnd(const Attempt& attempt) {
  --pending_count_;
  const bool should_retry =
      !attempt.is_fully_read || (attempt.error && attempt.error->is_retryable);
  RequestHistory& request = *attempt.request;
  if (is_final_phase_) {
    environment_.Require(should_retry || !attempt.error ||
                             attempt.error->code == "insufficient_quota",
                         "never_completed", "the resume {} has failed",
                         attempt.name);
    if (!should_retry ||
        history_.tenants[request.plan.tenant_id - 1].has_lost_grant)
      return;
    return ScheduleAction(500ms,
                          [this, &request, index = attempt.prompt_index] {
                            SendResume(request, index);
                          });
  }
  if (attempt.kind == Attempt::Kind::kCancel ||
      Clock::now() >= scenario_.start_time + kRetryDuration ||
      !environment_.DrawBool(should_retry ? 0.75 : 0.1)) {
    return;
  }
  ScheduleAction(environment_.DrawDuration(0s, 1s),
                 [this, &request] { SendRepeatOrResume(request); });
}

}  // namespace moeserve::request_simulation
