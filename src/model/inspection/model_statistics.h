#ifndef MOESERVE_MODEL_INSPECTION_MODEL_STATISTICS_H_
#define MOESERVE_MODEL_INSPECTION_MODEL_STATISTICS_H_

#include <cstdint>

#include "absl/status/statusor.h"
#include "bench/workload.h"
#include "model/reference/reference_model.h"
#include "model/text/tokenizer.h"

namespace moeserve {

inline constexpr double kHotExpertFraction = 0.08;

// Fractions of the output tokens of a set of requests.
struct OutputStatistics {
  int64_t token_count = 0;
  double on_topic_fraction = 0;  // In the most frequent topic of the prompt.
  double word_fraction = 0;
  double eos_fraction = 0;
  double repeated_fraction = 0;  // Equal to the previous token.
  // Forms a pair with the previous token that is new in its stream.
  double new_pair_fraction = 0;
};

struct ModelStatistics {
  int64_t expert_call_count = 0;
  // The share of the calls that the busiest kHotExpertFraction of experts take.
  double hot_call_share = 0;
  // The fractions of experts without a call from one request, on average, and
  // from all requests together.
  double request_idle_fraction = 0;
  double total_idle_fraction = 0;
  OutputStatistics greedy;
  OutputStatistics sampled;
  double perplexity = 0;  // Only of MeasureText().
};

// Runs the first `request_count` requests of `workload` through the reference,
// ignoring end-of-sequence, and observes its expert calls and outputs.
absl::StatusOr<ModelStatistics> MeasureModel(const ReferenceModel& model,
                                             const Tokenizer& tokenizer,
                                             const bench::Workload& workload,
                                             int request_count,
                                             int thread_count);

// Runs `text` through the reference, as requests of up to `window_size` tokens
// that each start with the tokenizer's prompt prefix. The perplexity covers all
// but the first token of each.
absl::StatusOr<ModelStatistics> MeasureText(const ReferenceModel& model,
                                            const Tokenizer& tokenizer,
                                            std::string_view text,
                                            int window_size, int thread_count);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_INSPECTION_MODEL_STATISTICS_H_
