#include "bench/workload.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/machine.h"
#include "base/task_pool.h"
#include "bench/conversation_planner.h"

namespace moeserve::bench {

namespace {

constexpr std::array<double, 3> kTemperatures = {0, 0.7, 1};
// The context that the chat template and retokenization may add to a prompt.
constexpr int kChatContextReserve = 512;
constexpr size_t kMinRequestsPerThread = 1000;

// The relative rates of the ten periods of a burst cycle, whose mean is 1. They
// and the lengths of `bursty` are statistics of the BurstGPT trace (Wang et
// al., KDD 2025, CC BY 4.0); see journal/design/workloads.md.
constexpr std::array kBurstRateFactors = {0.26, 0.42, 0.55, 0.74, 0.89,
                                          1.04, 1.15, 1.32, 1.62, 2.01};
constexpr double kBurstPeriodSeconds = 2;
constexpr double kBurstCycleSeconds =
    kBurstPeriodSeconds * kBurstRateFactors.size();

// Returns relative rates for `duration_s`. Each burst cycle has all rate
// factors in a new order, so that runs differ in neither their mean nor their
// highest rate.
std::vector<RateStep> GenerateBurstSteps(std::mt19937_64 random,
                                         double duration_s) {
  std::array factors = kBurstRateFactors;
  std::vector<RateStep> steps;
  while (steps.size() * kBurstPeriodSeconds < duration_s) {
    std::shuffle(factors.begin(), factors.end(), random);
    for (const double factor : factors) {
      steps.push_back({steps.size() * kBurstPeriodSeconds, factor});
    }
  }
  return steps;
}

// Stretches sorted `arrivals` of `input_rate` to `initial_rate` and then to the
// rates of `steps`, and removes those that fall after `duration_s`.
void ApplyRateSteps(double input_rate, double initial_rate,
                    std::vector<RateStep> steps, double duration_s,
                    std::vector<std::pair<double, int>>& arrivals) {
  steps.push_back({.time_s = duration_s});
  RateStep current{.rate = initial_rate};
  double input_start_s = 0;
  auto arrival = arrivals.begin();
  for (RateStep next : steps) {
    next.time_s = std::min(next.time_s, duration_s);
    const double factor = current.rate / input_rate;
    const double input_end_s =
        input_start_s + factor * (next.time_s - current.time_s);
    for (; arrival != arrivals.end() && arrival->first < input_end_s;
         ++arrival) {
      arrival->first =
          current.time_s + (arrival->first - input_start_s) / factor;
    }
    input_start_s = input_end_s;
    current = next;
  }
  arrivals.erase(arrival, arrivals.end());
}

std::vector<double> ComputeZipfShares(int count, double exponent) {
  std::vector<double> shares(count);
  for (int rank = 0; rank < count; ++rank) {
    shares[rank] = std::pow(rank + 1, -exponent);
  }
  const double total = std::accumulate(shares.begin(), shares.end(), 0.0);
  for (double& share : shares) share /= total;
  return shares;
}

int DrawLength(double mean, double sigma, int max, std::mt19937_64& random) {
  const double deviation = std::normal_distribution<double>()(random);
  const double length = mean * std::exp(sigma * (deviation - sigma / 2));
  return static_cast<int>(std::clamp<double>(std::round(length), 1, max));
}

}  // namespace

const std::map<std::string, WorkloadOptions>& GetNamedWorkloads() {
  static const std::map<std::string, WorkloadOptions> kWorkloads = {
      {"peak", {}},
      {"bursty",
       {.has_bursts = true,
        .prompt_mean = 622,
        .prompt_sigma = 0.98,
        .output_mean = 126,
        .output_sigma = 1.31,
        .max_output_length = 2000}},
      {"open-ended", {.format = {.is_chat = true}, .is_open_ended = true}},
      {"multi-turn", {.mean_turn_count = 6}},
      {"no-prefix", {.shared_prefix_fraction = 0}},
      {"short", {.prompt_mean = 32, .output_mean = 16}},
      {"long-prompt",
       {.prompt_mean = 4000,
        .prompt_sigma = 0,
        .output_mean = 64,
        .output_sigma = 0}},
      {"chat", {.format = {.is_chat = true}}},
      {"structured", {.format = {.is_chat = true}, .is_structured = true}},
      {"non-streaming", {.format = {.is_streaming = false}}},
  };
  return kWorkloads;
}

Workload::Workload(const WorkloadOptions& options, uint64_t seed)
    : options_(options),
      seed_(seed),
      tenant_shares_(ComputeZipfShares(options.tenant_count,
                                       options.tenant_zipf_exponent)) {
  std::vector<int> topics_by_rank(kTopicCount);
  std::iota(topics_by_rank.begin(), topics_by_rank.end(), 0);
  Random random = CreateRandom(Stream::kTopics, 0);
  std::shuffle(topics_by_rank.begin(), topics_by_rank.end(), random);

  // Giving each tenant the topic with the largest unassigned share makes the
  // topics Zipf(1) by traffic on every seed. Independent draws would not.
  std::vector<double> unassigned = ComputeZipfShares(options.topic_count, 1);
  for (const double share : tenant_shares_) {
    const auto largest = std::max_element(unassigned.begin(), unassigned.end());
    *largest -= share;
    tenant_topics_.push_back(topics_by_rank[largest - unassigned.begin()]);
  }
}

std::vector<std::pair<double, int>> Workload::GenerateArrivals(
    double rate, double duration_s, uint64_t first_index) const {
  const double shape = std::pow(options_.arrival_variation, -2);
  std::vector<std::pair<double, int>> arrivals;
  for (int tenant = 0; tenant < options_.tenant_count; ++tenant) {
    Random random = CreateRandom(Stream::kArrivals, first_index + tenant);
    const double scale = 1 / (rate * tenant_shares_[tenant] * shape);
    // Time zero falls uniformly inside a length-biased interval, which for a
    // gamma distribution has a shape larger by 1.
    double time_s = std::gamma_distribution<double>(shape + 1, scale)(random);
    time_s *= std::uniform_real_distribution<double>()(random);
    std::gamma_distribution<double> interval(shape, scale);
    for (; time_s < duration_s; time_s += interval(random)) {
      arrivals.emplace_back(time_s, tenant);
    }
  }
  std::sort(arrivals.begin(), arrivals.end());
  return arrivals;
}

Trace Workload::GenerateTrace(double rate, double duration_s, int trace_index,
                              Shard shard,
                              const std::vector<RateStep>& steps) const {
  const uint64_t first_index = static_cast<uint64_t>(trace_index) << 40;
  double max_rate = rate;
  for (const RateStep& step : steps) max_rate = std::max(max_rate, step.rate);
  auto arrivals = GenerateArrivals(
      max_rate, duration_s + (options_.has_bursts ? kBurstCycleSeconds : 0),
      first_index);
  if (options_.has_bursts) {
    ApplyRateSteps(/*input_rate=*/1, /*initial_rate=*/1,
                   GenerateBurstSteps(
                       CreateRandom(Stream::kBursts, first_index), duration_s),
                   duration_s, arrivals);
  }
  if (!steps.empty())
    ApplyRateSteps(max_rate, rate, steps, duration_s, arrivals);
  if (options_.mean_turn_count > 1) {
    return GenerateConversations(arrivals, first_index, shard);
  }

  Trace trace((arrivals.size() + shard.count - 1 - shard.index) / shard.count);
  const size_t thread_count = std::min<size_t>(
      GetCoreCount(), 1 + trace.size() / kMinRequestsPerThread);
  const auto generate_requests = [&](size_t thread_index) {
    for (size_t i = thread_index; i < trace.size(); i += thread_count) {
      const size_t arrival_index = i * shard.count + shard.index;
      const auto [time_s, tenant] = arrivals[arrival_index];
      trace[i] = GenerateTenantRequest(tenant, first_index + arrival_index);
      trace[i].arrival_s = time_s;
    }
  };
  TaskPool(thread_count, "trace").RunAndWait(thread_count, generate_requests);
  return trace;
}

// Every shard plans all turns, and draws the content of its own.
Trace Workload::GenerateConversations(
    const std::vector<std::pair<double, int>>& arrivals, uint64_t first_index,
    Shard shard) const {
  Random random = CreateRandom(Stream::kConversations, first_index);
  ConversationPlanner planner(options_, random());
  Trace trace;
  for (size_t i = 0; i < arrivals.size(); ++i) {
    const auto [first_length, max_tokens] = DrawLengths(random);
    const int message_length =
        DrawLength(options_.message_mean, options_.prompt_sigma,
                   options_.context_length, random);
    TraceRequest request{.arrival_s = arrivals[i].first,
                         .tenant = arrivals[i].second,
                         .max_tokens = max_tokens};
    const bool is_first =
        planner.AssignConversation(first_length, message_length, request);
    if (request.conversation % shard.count != shard.index) continue;
    request.conversation += first_index;
    Random content_random = CreateRandom(Stream::kRequest, first_index + i);
    DrawContent(is_first ? first_length : message_length,
                is_first ? options_.shared_prefix_fraction : 0, content_random,
                request);
    trace.push_back(std::move(request));
  }
  return trace;
}

TraceRequest Workload::GenerateRequest(uint64_t index) const {
  Random random = CreateRandom(Stream::kTenant, index);
  std::discrete_distribution<int> tenants(tenant_shares_.begin(),
                                          tenant_shares_.end());
  return GenerateTenantRequest(tenants(random), index);
}

TraceRequest Workload::GenerateTenantRequest(int tenant, uint64_t index) const {
  Random random = CreateRandom(Stream::kRequest, index);
  const auto [prompt_length, max_tokens] = DrawLengths(random);
  TraceRequest request{.tenant = tenant,
                       .max_tokens = max_tokens,
                       .is_open_ended = options_.is_open_ended,
                       .is_structured = options_.is_structured};
  DrawContent(prompt_length, options_.shared_prefix_fraction, random, request);
  return request;
}

std::pair<int, int> Workload::DrawLengths(Random& random) const {
  const int context_length =
      options_.context_length -
      (options_.format.is_chat ? kChatContextReserve : 0);
  const int output_length = DrawLength(
      options_.output_mean, options_.output_sigma,
      std::min(options_.max_output_length, context_length - 1), random);
  return {DrawLength(options_.prompt_mean, options_.prompt_sigma,
                     context_length - output_length, random),
          output_length};
}

void Workload::DrawContent(int prompt_length, double shared_prefix_fraction,
                           Random& random, TraceRequest& request) const {
  const int tenant = request.tenant;
  request.temperature = kTemperatures[random() % kTemperatures.size()];
  request.seed = random() >> 11;  // Exact as a JSON number.

  const int prefix_length =
      static_cast<int>(std::lround(prompt_length * shared_prefix_fraction));
  Random prefix_random = CreateRandom(Stream::kPrefix, tenant);
  request.prompt.reserve(prompt_length);
  AppendTokens(tenant, prefix_length, prefix_random, request.prompt);
  AppendTokens(tenant, prompt_length - prefix_length, random, request.prompt);
}

Workload::Random Workload::CreateRandom(Stream stream, uint64_t index) const {
  // std::seed_seq keeps the low 32 bits of each value.
  std::seed_seq seeds{seed_, seed_ >> 32, static_cast<uint64_t>(stream), index,
                      index >> 32};
  return Random(seeds);
}

void Workload::AppendTokens(int tenant, int count, Random& random,
                            std::vector<TokenId>& tokens) const {
  if (const auto text = options_.text_tokens; !text.empty()) {
    size_t index =
        (tenant_topics_[tenant] * text.size() + random() % text.size()) /
        kTopicCount;
    for (int i = 0; i < count; ++i)
      tokens.push_back(text[index++ % text.size()]);
    return;
  }
  std::bernoulli_distribution is_off_topic(options_.off_topic_fraction);
  for (int i = 0; i < count; ++i) {
    uint64_t topic = tenant_topics_[tenant];
    if (is_off_topic(random)) {
      topic = (topic + 1 + random() % (kTopicCount - 1)) % kTopicCount;
    }
    tokens.push_back(topic * kTokensPerTopic + random() % kTokensPerTopic);
  }
}

}  // namespace moeserve::bench
