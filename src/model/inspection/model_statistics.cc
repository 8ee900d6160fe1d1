#include "model/inspection/model_statistics.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <map>
#include <numeric>
#include <set>
#include <vector>

#include "base/parallel_tasks.h"
#include "base/progress_counter.h"
#include "base/status_macros.h"
#include "base/task_pool.h"
#include "model/reference/reference_sequence.h"
#include "model/reference/token_loop.h"
#include "model/text/tokenizer_generator.h"
#include "model/text/utf8_decoder.h"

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

// Returns the sum of -logprob of the tokens after the first.
absl::StatusOr<double> SumSurprisals(const ReferenceModel& model,
                                     std::span<const TokenId> tokens) {
  constexpr size_t kLogitRowCount = 32;
  const size_t count = tokens.size() - 1;
  const size_t vocabulary_size = model.config().vocabulary_size;
  ASSIGN_OR_RETURN(ReferenceSequence sequence,
                   ReferenceSequence::Create(model, count));
  RETURN_IF_ERROR(sequence.Append(tokens.first(count), count));
  double sum = 0;
  std::span<const float> rows;
  for (size_t index = 0; index < count; ++index) {
    if (rows.empty())
      rows = sequence.ComputeLogits(index,
                                    std::min(kLogitRowCount, count - index));
    const std::span<const float> logits = rows.first(vocabulary_size);
    rows = rows.subspan(vocabulary_size);
    const SampledToken first =
        SampleToken(logits, {.temperature = 0, .top_logprob_count = 0}, {});
    sum += logits[first.token] - logits[tokens[index + 1]] - first.logprob;
  }
  return sum;
}

// Each of `executors` served one request.
void SummarizeCalls(
    std::span<const std::shared_ptr<CountingExecutor>> executors,
    ModelStatistics& statistics) {
  std::vector<int64_t> call_counts(executors[0]->call_counts().size());
  for (const auto& executor : executors) {
    std::ranges::transform(call_counts, executor->call_counts(),
                           call_counts.begin(), std::plus());
    statistics.request_idle_fraction +=
        GetIdleFraction(executor->call_counts()) / executors.size();
  }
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
  std::vector<std::shared_ptr<CountingExecutor>> executors(requests.size());
  std::vector<absl::StatusOr<ReferenceOutput>> outputs(requests.size());
  ProgressCounter progress("requests run", request_count);
  TaskPool(thread_count, "inspect").RunAndWait(requests.size(), [&](int index) {
    executors[index] = std::make_shared<CountingExecutor>(model);
    outputs[index] =
        RunReference({model.decoder, executors[index]}, requests[index]);
    progress.Increment();
  });

  ModelStatistics statistics;

  for (size_t i = 0; i < requests.size(); ++i) {
    const auto& output = outputs[i];
    RETURN_IF_ERROR(output.status());

    AddStream(tokenizer, requests[i].prompt, output->tokens,
              requests[i].sampling.temperature == 0 ? statistics.greedy
                                                    : statistics.sampled);
  }
  SummarizeCalls(executors, statistics);
  return statistics;
}

absl::StatusOr<ModelStatistics> MeasureText(const ReferenceModel& model,
                                            const Tokenizer& tokenizer,
                                            std::string_view text,
                                            int window_size, int thread_count) {
  std::vector<std::vector<TokenId>> windows;
  for (const TokenId token : tokenizer.Encode(ReplaceInvalidUtf8(text))) {
    if (windows.empty() || std::ssize(windows.back()) >= window_size)
      windows.push_back(tokenizer.prompt_prefix());
    windows.back().push_back(token);
  }
  std::erase_if(windows, [](const auto& window) { return window.size() < 2; });
  if (windows.empty())
    return absl::InvalidArgumentError("the text must have at least 2 tokens");
  std::vector<std::shared_ptr<CountingExecutor>> executors(windows.size());
  std::vector<double> sums(windows.size());
  ProgressCounter progress("requests run", windows.size());
  TaskPool pool(thread_count, "inspect");
  RETURN_IF_ERROR(RunTasks(pool, windows.size(), [&](int index) {
    executors[index] = std::make_shared<CountingExecutor>(model);
    ASSIGN_OR_RETURN(
        sums[index],
        SumSurprisals({model.decoder, executors[index]}, windows[index]));
    progress.Increment();
    return absl::OkStatus();
  }));
  size_t token_count = 0;
  for (const auto& window : windows) token_count += window.size() - 1;
  ModelStatistics statistics{
      .perplexity = std::exp(std::accumulate(sums.begin(), sums.end(), 0.0) /
                             token_count)};
  SummarizeCalls(executors, statistics);
  return statistics;
}

}  // namespace moeserve
