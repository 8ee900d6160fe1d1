#include "bench/simulation/traffic.h"

#include <algorithm>
#include <array>
#include <map>
#include <utility>
#include <vector>

#include "bench/simulation/simulated_model.h"
#include "model/text/tokenizer_generator.h"

namespace moeserve::simulation {
namespace {

bench::Trace GenerateFlood(const Flood& flood, int tenant, uint64_t seed) {
  bench::WorkloadOptions options;
  options.prompt_mean = flood.prompt_length;
  options.output_mean = options.max_output_length = flood.max_tokens;
  options.prompt_sigma = options.output_sigma = options.shared_prefix_fraction =
      0;
  const bench::Workload workload(options, seed + tenant);
  bench::Trace trace;
  for (int index = 0; index < flood.request_count * flood.prompt_count;
       ++index) {
    bench::TraceRequest& request =
        trace.emplace_back(workload.GenerateTenantRequest(0, index));
    request.tenant = tenant;
    const int request_index = index / flood.prompt_count;
    request.arrival_s = request_index / flood.rate;
  }
  return trace;
}

// A generated model continues in the topic of its context, and the simulated
// one in that of the last token. So that token gets the most frequent topic.
void EndPromptOnTopic(std::vector<TokenId>& prompt) {
  std::array<int, kTopicCount> token_counts{};
  for (const TokenId token : prompt) ++token_counts[token / kTokensPerTopic];
  const int topic =
      std::ranges::max_element(token_counts) - token_counts.begin();
  prompt.back() = topic * kTokensPerTopic + prompt.back() % kTokensPerTopic;
}

// The simulated model's output is known in advance, so a turn need not wait.
void ExpandConversations(bench::Trace& trace) {
  std::map<int64_t, const bench::TraceRequest*> last_turns;
  for (bench::TraceRequest& request : trace) {
    if (request.conversation < 0) continue;
    const auto* previous =
        std::exchange(last_turns[request.conversation], &request);
    if (previous == nullptr) continue;
    std::vector<TokenId> output;
    for (TokenId token = previous->prompt.back();
         std::ssize(output) < previous->max_tokens;) {
      token = GetNextToken(token, previous->prompt.size() + output.size() - 1);
      output.push_back(token);
    }
    request.PrependTurn(*previous, output);
  }
}

}  // namespace

double TrafficOptions::GetTenantWeight(int tenant) const {
  const int index = tenant - workload.tenant_count - std::ssize(floods);
  return index < 0 ? 1 : weighted_tenants[index].weight;
}

int TrafficOptions::GetPromptCount(int tenant) const {
  const int index = tenant - workload.tenant_count;
  return index >= 0 && index < std::ssize(floods) ? floods[index].prompt_count
                                                  : 1;
}

bench::Trace GenerateTraffic(const TrafficOptions& options, double end_s,
                             uint64_t seed) {
  const bench::Workload workload(options.workload, seed);
  std::vector<RateStep> steps = options.rate_steps;
  steps.insert(steps.begin(), {0, options.rate});
  steps.push_back({end_s, 0});
  bench::Trace trace;
  for (size_t index = 0; index + 1 < steps.size(); ++index) {
    const auto [start_s, rate] = steps[index];
    const double duration_s =
        std::min(end_s, steps[index + 1].start_s) - start_s;
    if (rate == 0 || duration_s <= 0) continue;
    bench::MergeTraces(trace, workload.GenerateTrace(rate, duration_s, index),
                       start_s);
  }
  for (bench::TraceRequest& request : trace) EndPromptOnTopic(request.prompt);
  ExpandConversations(trace);
  // An open-ended request asks for the rest of the context, and its client
  // stops at the expected length, which the server cannot know.
  for (bench::TraceRequest& request : trace) {
    if (request.is_open_ended) {
      request.cancel_after_tokens =
          std::exchange(request.max_tokens, options.workload.context_length -
                                                request.prompt.size());
    }
  }
  int tenant = options.workload.tenant_count;
  for (const Flood& flood : options.floods)
    bench::MergeTraces(trace, GenerateFlood(flood, tenant++, seed),
                       flood.start_s);
  bench::WorkloadOptions one_tenant = options.workload;
  one_tenant.tenant_count = 1;
  for (const WeightedTenant& weighted : options.weighted_tenants) {
    bench::Trace addition = bench::Workload(one_tenant, seed + tenant)
                                .GenerateTrace(weighted.rate, end_s);
    for (bench::TraceRequest& request : addition) request.tenant = tenant;
    bench::MergeTraces(trace, std::move(addition), /*offset_s=*/0);
    ++tenant;
  }
  if (options.edit_request) std::ranges::for_each(trace, options.edit_request);
  return trace;
}

}  // namespace moeserve::simulation
