#include "bench/workload.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>

#include "gmock/gmock.h"

namespace moeserve::bench {

namespace {

const Trace& GetPeakTrace() {
  static const Trace kTrace = Workload({}, /*seed=*/1).GenerateTrace(200, 100);
  return kTrace;
}

template <typename Function>
double ComputeMean(const Trace& trace, Function get_value) {
  double sum = 0;
  for (const TraceRequest& request : trace) sum += get_value(request);
  return sum / trace.size();
}

int GetMostFrequentTopic(const std::vector<TokenId>& prompt) {
  std::vector<int> counts(kTopicCount);
  for (const TokenId token : prompt) ++counts.at(token / kTokensPerTopic);
  return std::max_element(counts.begin(), counts.end()) - counts.begin();
}

TEST(WorkloadTest, HasLogNormalLengthsThatFitTheContext) {
  const Trace& trace = GetPeakTrace();

  EXPECT_NEAR(trace.size(), 20000, 600);
  // The means after clipping.
  EXPECT_NEAR(ComputeMean(trace, [](auto& r) { return r.prompt.size(); }), 975,
              20);
  EXPECT_NEAR(ComputeMean(trace, [](auto& r) { return r.max_tokens; }), 197, 4);
  // The median is the mean divided by exp(sigma^2 / 2).
  EXPECT_NEAR(ComputeMean(trace, [](auto& r) { return r.prompt.size() < 726; }),
              0.5, 0.015);
  EXPECT_NEAR(ComputeMean(trace, [](auto& r) { return r.max_tokens <= 145; }),
              0.5, 0.015);
  for (const TraceRequest& request : trace) {
    ASSERT_LE(request.max_tokens, 1000);
    ASSERT_LE(request.prompt.size() + request.max_tokens, 4096);
  }
}

TEST(WorkloadTest, BurstyHasTheSameMeanAndExtremesInEveryCycle) {
  WorkloadOptions options = GetNamedWorkloads().at("bursty");
  options.prompt_mean = 1;
  std::vector<int> period_counts(20);
  for (const TraceRequest& request :
       Workload(options, /*seed=*/1).GenerateTrace(500, 40)) {
    ++period_counts.at(static_cast<size_t>(request.arrival_s / 2));
  }

  for (const auto first : {period_counts.begin(), period_counts.begin() + 10}) {
    EXPECT_NEAR(std::accumulate(first, first + 10, 0), 10000, 500);
    EXPECT_NEAR(*std::max_element(first, first + 10), 2010, 200);
    EXPECT_NEAR(*std::min_element(first, first + 10), 260, 80);
  }
}

TEST(WorkloadTest, HasZipfTenantsThreeTemperaturesAndDistinctSeeds) {
  const Trace& trace = GetPeakTrace();
  std::set<uint64_t> seeds;
  for (const TraceRequest& request : trace) seeds.insert(request.seed);

  EXPECT_NEAR(ComputeMean(trace, [](auto& r) { return r.tenant == 0; }), 0.196,
              0.015);
  EXPECT_NEAR(ComputeMean(trace, [](auto& r) { return r.tenant == 1; }), 0.092,
              0.01);
  for (const double temperature : {0.0, 0.7, 1.0}) {
    EXPECT_NEAR(
        ComputeMean(trace,
                    [&](auto& r) { return r.temperature == temperature; }),
        1.0 / 3, 0.015);
  }
  EXPECT_EQ(seeds.size(), trace.size());
}

TEST(WorkloadTest, HasZipfTopicsAndOffTopicTokens) {
  std::vector<double> topic_shares(kTopicCount);
  double off_topic_count = 0;
  double token_count = 0;
  for (const TraceRequest& request : GetPeakTrace()) {
    const int topic = GetMostFrequentTopic(request.prompt);
    topic_shares[topic] += 1.0 / GetPeakTrace().size();
    for (const TokenId token : request.prompt) {
      off_topic_count += token / kTokensPerTopic != topic;
    }
    token_count += request.prompt.size();
  }
  std::sort(topic_shares.rbegin(), topic_shares.rend());

  EXPECT_NEAR(off_topic_count / token_count, 0.1, 0.005);
  for (int rank = 0; rank < kTopicCount; ++rank) {
    EXPECT_NEAR(topic_shares[rank], 0.2464 / (rank + 1), 0.015) << rank;
  }
}

TEST(WorkloadTest, SharesPrefixWithinTenantOnly) {
  const Workload workload({.prompt_sigma = 0}, /*seed=*/2);
  const auto prompt = workload.GenerateTenantRequest(3, 0).prompt;
  const auto get_shared_length = [&](int tenant) {
    const auto other = workload.GenerateTenantRequest(tenant, 1).prompt;
    return std::ranges::mismatch(prompt, other).in1 - prompt.begin();
  };

  EXPECT_EQ(get_shared_length(3), 400);
  EXPECT_EQ(get_shared_length(4), 0);
}

TEST(WorkloadTest, HasGammaIntervalsPerTenant) {
  const Trace trace = Workload({.tenant_count = 1, .prompt_mean = 1}, 3)
                          .GenerateTrace(100, 200);
  double sum_of_squares = 0;
  for (size_t i = 1; i < trace.size(); ++i) {
    sum_of_squares += std::pow(trace[i].arrival_s - trace[i - 1].arrival_s, 2);
  }
  const double mean = trace.back().arrival_s / trace.size();

  EXPECT_NEAR(std::sqrt(sum_of_squares / trace.size() - mean * mean) / mean,
              1.5, 0.05);
}

// Starting each tenant with an ordinary interval would give over 60 arrivals.
TEST(WorkloadTest, IsStationaryFromTimeZero) {
  constexpr int kTrialCount = 100;
  const Workload workload({.prompt_mean = 1}, 4);
  double arrival_count = 0;
  for (int trial = 0; trial < kTrialCount; ++trial) {
    arrival_count += workload.GenerateTrace(20, 1, trial).size();
  }

  EXPECT_NEAR(arrival_count / kTrialCount, 20, 2);
}

TEST(WorkloadTest, ShardsPartitionTheTraceOfOneSeed) {
  const Workload workload({}, 5);
  Trace merged;
  for (int index = 0; index < 3; ++index) {
    MergeTraces(merged, workload.GenerateTrace(20, 5, 0, {index, 3}), 0);
  }

  EXPECT_TRUE(merged == workload.GenerateTrace(20, 5));
  EXPECT_FALSE(merged == Workload({}, 6).GenerateTrace(20, 5));
}

TEST(WorkloadTest, FollowsRateSteps) {
  const Trace trace =
      Workload({.prompt_mean = 4}, /*seed=*/1)
          .GenerateTrace(1000, 40, 0, {},
                         {{10, 0}, {20, 1500}, {30, 1000}, {50, 9}});
  std::vector<int> counts(4);
  for (const TraceRequest& request : trace) {
    ++counts.at(static_cast<int>(request.arrival_s / 10));
  }

  EXPECT_NEAR(counts[0], 10000, 500);
  EXPECT_EQ(counts[1], 0);
  EXPECT_NEAR(counts[2], 15000, 600);
  EXPECT_NEAR(counts[3], 10000, 500);
}

}  // namespace

}  // namespace moeserve::bench
