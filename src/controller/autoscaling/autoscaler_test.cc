#include "controller/autoscaling/autoscaler.h"

#include <random>

#include "gtest/gtest.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""s;

constexpr int kLayerCount = 24;
constexpr int kHostCount = 100;

class AutoscalerTest : public testing::Test {
 protected:
  ScalingDecision Advance(Duration duration, const LoadSample& sample) {
    ScalingDecision decision;
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 1s) {
      decision = autoscaler_.Update(sample, now_);
    }
    return decision;
  }

  static LoadSample MakeSample(double busy_hosts, double efficient_hosts) {
    return {.has_calls = true,
            .stream_count = 100,
            .busy_host_count = busy_hosts,
            .efficient_host_count = efficient_hosts,
            .available_host_count = kHostCount};
  }

  TimePoint now_;
  Autoscaler autoscaler_{{}, kLayerCount};
};

TEST_F(AutoscalerTest, SpreadsUntilItHasObservedTheLoad) {
  EXPECT_EQ(Advance(1s, {}).active_host_count, kLayerCount);
  EXPECT_EQ(Advance(70s, MakeSample(0.5, 0.1)).active_host_count, kLayerCount);
  EXPECT_EQ(Advance(10s, MakeSample(0.5, 0.1)).active_host_count, 2);
  EXPECT_EQ(Advance(80s, {}).active_host_count, kLayerCount);
}

TEST_F(AutoscalerTest, ScalesUpAtOnceAndDownAfterDelay) {
  EXPECT_EQ(Advance(1s, MakeSample(20, 20)).needed_host_count, 46);
  EXPECT_EQ(Advance(70s, MakeSample(4, 4)).needed_host_count, 46);
  EXPECT_EQ(Advance(10s, MakeSample(4, 4)).needed_host_count, 10);
}

TEST_F(AutoscalerTest, KeepsItsHostsWhileOnlyTheBusyTimeFalls) {
  const auto count_hosts = [this](double busy_hosts, double token_rate) {
    LoadSample sample = MakeSample(busy_hosts, busy_hosts);
    sample.token_rate = token_rate;
    return Advance(100s, sample).active_host_count;
  };
  EXPECT_EQ(count_hosts(1.7, 1000), 4);
  EXPECT_EQ(count_hosts(0.8, 950), 4);
  EXPECT_EQ(count_hosts(0.8, 500), 2);
}

TEST_F(AutoscalerTest, SmallBatchesDoNotRaiseNeededHostsBeyondOnePerLayer) {
  EXPECT_EQ(Advance(1s, MakeSample(22, 3)).needed_host_count, kLayerCount);
}

TEST_F(AutoscalerTest, KeepsUsingMoreHostsThanLayersWhileTheyAreBusy) {
  const int host_count = Advance(80s, MakeSample(22, 3)).active_host_count;

  EXPECT_LT(22.0 / host_count, 0.5);
  EXPECT_EQ(Advance(200s, MakeSample(22, 3)).active_host_count, host_count);
}

TEST_F(AutoscalerTest, SpreadsAtOnceWhenPackedHostsSaturate) {
  Advance(100s, MakeSample(0.5, 0.1));

  EXPECT_EQ(Advance(1s, MakeSample(1.5, 1)).active_host_count, kHostCount);
}

TEST_F(AutoscalerTest, UsesAllHostsWhileOrchestratorsKeepTheirMachinesBusy) {
  LoadSample sample = MakeSample(20, 10);
  sample.has_shared_machines = true;
  sample.orchestrator_utilization = 0.4;

  EXPECT_GE(Advance(200s, sample).active_host_count, kHostCount);
}

TEST_F(AutoscalerTest, AddsSparesBesideASlowHost) {
  LoadSample sample = MakeSample(0.5, 0.1);
  sample.lowest_host_speed = 0.25;

  EXPECT_TRUE(Advance(1s, sample).needs_spares);
}

TEST_F(AutoscalerTest, AddsSparesOnlyUnderLoadIfCallsCrossMachines) {
  LoadSample sample = MakeSample(0.5, 0.1);
  EXPECT_FALSE(Advance(1s, sample).needs_spares);
  sample.has_network_calls = true;
  EXPECT_TRUE(Advance(1s, sample).needs_spares);
  sample.stream_count = 1;
  EXPECT_FALSE(Advance(80s, sample).needs_spares);
}

TEST_F(AutoscalerTest, PrefersMoreHostsToSparesWhenReloadsAreSlow) {
  LoadSample sample = MakeSample(0.5, 0.1);
  sample.model_load_time = 1s;
  sample.available_host_count = 8;
  const ScalingDecision decision = Advance(100s, sample);
  EXPECT_EQ(decision.active_host_count, 4);
  EXPECT_FALSE(decision.needs_spares);

  sample.available_host_count = 3;
  EXPECT_TRUE(Advance(1s, sample).needs_spares);
}

TEST_F(AutoscalerTest, ReleasesEarlyOnlyWithoutLoadAndIfReloadsAreFast) {
  LoadSample sample{.model_load_time = 4s, .resident_copy_count = 0.2};
  EXPECT_TRUE(autoscaler_.ShouldReleaseEarly(sample, now_));
  Advance(1s, MakeSample(0.5, 0.1));
  Advance(70s, sample);
  EXPECT_FALSE(autoscaler_.ShouldReleaseEarly(sample, now_));
  Advance(10s, sample);
  EXPECT_TRUE(autoscaler_.ShouldReleaseEarly(sample, now_));

  sample.resident_copy_count = 0.3;
  EXPECT_FALSE(autoscaler_.ShouldReleaseEarly(sample, now_));
  sample.model_load_time = {};
  EXPECT_FALSE(autoscaler_.ShouldReleaseEarly(sample, now_));
}

TEST_F(AutoscalerTest, SettlesUnderNoise) {
  std::mt19937 random(1);
  const auto advance_with_noise = [&] {
    const double load = std::uniform_real_distribution<double>(27, 33)(random);
    return Advance(1s, MakeSample(load, load)).needed_host_count;
  };
  int host_count = 0;
  for (int step = 0; step < 100; ++step) host_count = advance_with_noise();

  for (int step = 0; step < 600; ++step) {
    ASSERT_EQ(advance_with_noise(), host_count);
  }
}

}  // namespace
}  // namespace moeserve
