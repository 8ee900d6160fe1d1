#include "model/inspection/model_statistics.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <numeric>
#include <set>
#include <vector>

#include "base/progress_counter.h"
#include "base/status_macros.h"
#include "base/task_pool.h"
#include "model/reference/token_loop.h"
#include "model/text/tokenizer_generator.h"

namespace moeserve {
namespace {

// Counts the calls that it forwards to the experts of a model.
class CountingExecutor : public ExpertExecutor {
 public:
  explicit CountingExecutor(const ReferenceModel& model)
      : model_(model),
        call_counts_(model.config().layer_count * model.config().expert_count) {
  }

  absl::Status Execute(int layer, int expert,
                       std::span<const QuantizedVector* const> inputs,
                       std::span<QuantizedVector* const> outputs) override {
    call_counts_[layer * model_.config().expert_count + expert] +=
        inputs.size();
    return model_.experts->Execute(layer, expert, inputs, outputs);
  }

  const std::vector<int64_t>& call_counts() const { return call_counts_; }

 private:
  const ReferenceModel& model_;
  std::vector<int64_t> call_counts_;
};

struct Observation {
  std::shared_ptr<CountingExecutor> executor;
  absl::StatusOr<ReferenceOutput> output;
};

std::vector<GenerationRequest> GenerateRequests(const bench::Workload& workload,
                                                int request_count) {
  std::vector<GenerationRequest> requests;
  for (int i = 0; i < request_count; ++i) {
    const bench::TraceRequest request = workload.GenerateRequest(i);
    requests.push_back(
        {.prompt = request.prompt,
         .max_tokens = request.max_tokens,
         .sampling = {.temperature = static_cast<float>(request.temperature),
                      .seed = request.seed},
         .ignore_eos = true});
  }
  return requests;
}

double GetIdleFraction(const std::vector<int64_t>& call_counts) {
  return static_cast<double>(std::ranges::count(call_counts, 0)) /
         call_counts.size();
}

int GetMostFrequentTopic(const std::vector<TokenId>& tokens) {
  std::map<int, int> counts;
  for (const TokenId token : tokens) ++counts[token / kTokensPerTopic];
  return std::ranges::max_element(
             counts, {}, [](const auto& entry) { return entry.second; })
      ->first;
}

// Updates the running means of `statistics` with the tokens of one stream.
void AddStream(const Tokenizer& tokenizer, const std::vector<TokenId>& prompt,
               const std::vector<SampledToken>& tokens,
               OutputStatistics& statistics) {
  const int topic = GetMostFrequentTopic(prompt);
  std::set<std::pair<TokenId, TokenId>> pairs;
  TokenId previous_token = prompt.back();
  const auto add_sample = [&statistics](double& mean, bool sample) {
    mean += (sample - mean) / statistics.token_count;
  };
  for (const SampledToken& sampled : tokens) {
    const TokenId token = sampled.token;
    ++statistics.token_count;
    add_sample(statistics.on_topic_fraction, token / kTokensPerTopic == topic);
    add_sample(statistics.word_fraction,
               tokenizer.GetKind(token) == TokenKind::kWord);
    add_sample(statistics.eos_fraction, token == kEosToken);
    add_sample(statistics.repeated_fraction, token == previous_token);
    add_sample(statistics.new_pair_fraction,
               pairs.emplace(previous_token, token).second);
    previous_token = token;
  }
}

void SummarizeCalls(std::vector<int64_t> call_counts,
                    ModelStatistics& statistics) {
  std::ranges::sort(call_counts, std::greater());
  const auto hot_end = call_counts.begin() +
                       std::lround(call_counts.size() * kHotExpertFraction);
  statistics.expert_call_count =
      std::reduce(call_counts.begin(), call_counts.end());
  statistics.hot_call_share =
      static_cast<double>(std::reduce(call_counts.begin(), hot_end)) /
      statistics.expert_call_count;
  statistics.total_idle_fraction = GetIdleFraction(call_counts);
}

}  // namespace

absl::StatusOr<ModelStatistics> MeasureModel(const ReferenceModel& model,
                                             const Tokenizer& tokenizer,
                                             const bench::Workload& workload,
                                             int request_count,
                                             int thread_count) {
  if (request_count < 1) {
    return absl::InvalidArgumentError("request_count must be at least 1; got " +
                                      std::to_string(request_count));
  }
  const auto requests = GenerateRequests(workload, request_count);
  std::vector<Observation> observations(requests.size());
  ProgressCounter progress("requests run", request_count);
  TaskPool(thread_count, "inspect").RunAndWait(requests.size(), [&](int index) {
    auto& [executor, output] = observations[index];
    executor = std::make_shared<CountingExecutor>(model);
    output = RunReference({model.decoder, executor}, requests[index]);
    progress.Increment();
  });

  ModelStatistics statistics;
  std::vector<int64_t> total_counts(
      observations[0].executor->call_counts().size());
  for (size_t i = 0; i < requests.size(); ++i) {
    const auto& [executor, output] = observations[i];
    RETURN_IF_ERROR(output.status());
    std::ranges::transform(total_counts, executor->call_counts(),
                           total_counts.begin(), std::plus());
    statistics.request_idle_fraction +=
        GetIdleFraction(executor->call_counts()) / requests.size();
    AddStream(tokenizer, requests[i].prompt, output->tokens,
              requests[i].sampling.temperature == 0 ? statistics.greedy
                                                    : statistics.sampled);
  }
  SummarizeCalls(std::move(total_counts), statistics);
  return statistics;
}

}  // namespace moeserve
