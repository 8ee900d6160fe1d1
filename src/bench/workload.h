#ifndef MOESERVE_BENCH_WORKLOAD_H_
#define MOESERVE_BENCH_WORKLOAD_H_

#include <cstdint>
#include <map>
#include <random>
#include <span>
#include <string>
#include <vector>

#include "bench/trace.h"
#include "model/text/tokenizer_generator.h"

namespace moeserve::bench {

struct RequestFormat {
  bool IsChat(const TraceRequest& request) const {
    return is_chat || request.is_open_ended || request.is_structured;
  }

  bool is_chat = false;  // Sends the prompt as the text of one user message.
  bool is_streaming = true;
};

// The defaults are the `peak` workload.
struct WorkloadOptions {
  int tenant_count = 400;
  double tenant_zipf_exponent = 1.1;
  double arrival_variation = 1.5;  // Coefficient of variation, per tenant.
  bool has_bursts = false;         // Varies the rate of all tenants together.
  // Log-normal lengths. The means are those before clipping.
  double prompt_mean = 1000;
  double prompt_sigma = 0.8;
  double output_mean = 200;
  double output_sigma = 0.8;
  int max_output_length = 1000;
  int context_length = 4096;
  double shared_prefix_fraction = 0.4;
  int topic_count = kTopicCount;  // Topics in use; their shares are Zipf(1).
  double off_topic_fraction = 0.1;
  // If not empty, prompts are excerpts of it; each topic is one part.
  std::span<const TokenId> text_tokens;
  RequestFormat format;
  bool is_open_ended = false;  // See TraceRequest.
  bool is_structured = false;  // Likewise.
  // Above 1, requests form conversations; see ConversationPlanner.
  double mean_turn_count = 1;
  double message_mean = 100;  // New prompt tokens of a turn after the first.
  double mean_think_seconds = 10;
  double seconds_per_token = 0.05;  // Assumed, to schedule the next turn.
};

// Returns `peak` and its variants.
const std::map<std::string, WorkloadOptions>& GetNamedWorkloads();

// Selects every `count`-th request or conversation of a trace, starting at
// `index`.
struct Shard {
  int index = 0;
  int count = 1;
};

// Generates requests as a pure function of the options and the seed. Each
// tenant has one topic and one token sequence that starts all of its prompts.
// Thread-safe.
class Workload {
 public:
  Workload(const WorkloadOptions& options, uint64_t seed);

  // Returns arrivals in [0, `duration_s`) at `rate` requests/s. The arrival
  // process is stationary from time zero. Traces with different values of
  // `trace_index` are independent, but share the tenants' topics and prefixes.
  // `steps` change the rate, and must be sorted by time.
  Trace GenerateTrace(double rate, double duration_s, int trace_index = 0,
                      Shard shard = {},
                      const std::vector<RateStep>& steps = {}) const;

  // Returns request `index` of an unbounded sequence without arrival times.
  TraceRequest GenerateRequest(uint64_t index) const;

  // Like GenerateRequest(), for a given tenant.
  TraceRequest GenerateTenantRequest(int tenant, uint64_t index) const;

 private:
  using Random = std::mt19937_64;

  // The purposes for which independent random streams are derived.
  enum class Stream {
    kTopics,
    kPrefix,
    kArrivals,
    kTenant,
    kRequest,
    kBursts,
    kConversations
  };

  Random CreateRandom(Stream stream, uint64_t index) const;
  // Returns sorted pairs of a time and a tenant, at a constant `rate`.
  std::vector<std::pair<double, int>> GenerateArrivals(
      double rate, double duration_s, uint64_t first_index) const;
  Trace GenerateConversations(
      const std::vector<std::pair<double, int>>& arrivals, uint64_t first_index,
      Shard shard) const;
  // Returns the lengths of a prompt and of its output.
  std::pair<int, int> DrawLengths(Random& random) const;
  // Draws the prompt and the sampling options of `request`.
  void DrawContent(int prompt_length, double shared_prefix_fraction,
                   Random& random, TraceRequest& request) const;
  void AppendTokens(int tenant, int count, Random& random,
                    std::vector<TokenId>& tokens) const;

  WorkloadOptions options_;
  uint64_t seed_;
  std::vector<double> tenant_shares_;
  std::vector<int> tenant_topics_;
};

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_WORKLOAD_H_
