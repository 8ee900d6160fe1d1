#include "orchestrator/admission/admission_policy.h"

#include <cmath>
#include <random>
#include <span>
#include <vector>

#include "base/status_testing.h"
#include "orchestrator/admission/admission_simulation_testing.h"

namespace moeserve {
namespace {

constexpr int kSmallTenantCount = 400;
constexpr double kRequestWork = 75'000;

constexpr double kCapacity = 100;  // Requests per second.

struct QueueTenant {
  double offered_rate;
  double weight = 1;
  int admitted_count = 0;
  int refused_count = 0;
};

// Offers Poisson arrivals of equal requests for 60 s to a queue that may hold 1
// s of work.
void SimulateQueue(std::vector<QueueTenant>& tenants) {
  constexpr double kStepSeconds = 0.0005;
  AdmissionPolicy policy;
  std::mt19937 random(1);
  double backlog_seconds = 0;
  for (int step = 0; step < 60 / kStepSeconds; ++step) {
    backlog_seconds = std::max(0.0, backlog_seconds - kStepSeconds);
    for (int index = 0; index < tenants.size(); ++index) {
      QueueTenant& tenant = tenants[index];
      if (!std::bernoulli_distribution(tenant.offered_rate *
                                       kStepSeconds)(random)) {
        continue;
      }
      const bool is_admitted =
          policy
              .AdmitRequest({index, tenant.weight, kRequestWork},
                            {.prefill = backlog_seconds + 1 / kCapacity},
                            TimePoint(FromSeconds(step * kStepSeconds)))
              .ok();
      ++(is_admitted ? tenant.admitted_count : tenant.refused_count);
      if (is_admitted) backlog_seconds += 1 / kCapacity;
    }
  }
}

// Returns tenants with the Zipf(1.1) sizes of `peak` that offer `load` in all.
std::vector<SimulatedTenant> MakeZipfTenants(double load) {
  std::vector<SimulatedTenant> tenants(kSmallTenantCount);
  double sum = 0;
  for (int index = 0; index < kSmallTenantCount; ++index) {
    sum += tenants[index].load = std::pow(index + 1, -1.1);
  }
  for (SimulatedTenant& tenant : tenants) tenant.load *= load / sum;
  return tenants;
}

template <typename Value>
double SumOverTenants(std::span<const SimulatedTenant> tenants,
                      Value SimulatedTenant::*member) {
  double sum = 0;
  for (const SimulatedTenant& tenant : tenants) sum += tenant.*member;
  return sum;
}

double GetAdmittedFraction(std::span<const SimulatedTenant> tenants) {
  return SumOverTenants(tenants, &SimulatedTenant::admitted_count) /
         SumOverTenants(tenants, &SimulatedTenant::offered_count);
}

// Returns a policy under full overload, in which tenant 1 has its maximum lead.
AdmissionPolicy MakeOverloadedPolicy() {
  AdmissionPolicy policy;
  for (int index = 0; index < 100; ++index) {
    const bool has_room = index % 2 == 0;
    EXPECT_EQ(policy
                  .AdmitRequest({1, 1, kRequestWork},
                                {.prefill = has_room ? 0.0 : 2.0}, TimePoint())
                  .ok(),
              has_room);
  }
  return policy;
}

TEST(AdmissionPolicyTest, NamesExhaustedResource) {
  const auto admit_request = [](const ResourcePressure& pressure) {
    return AdmissionPolicy().AdmitRequest({1, 1, 1}, pressure, TimePoint());
  };
  constexpr auto kCode = absl::StatusCode::kResourceExhausted;

  EXPECT_OK(admit_request({1, 1, 1}));
  EXPECT_THAT(admit_request({.prefill = 1.1}), HasError(kCode, "prefill"));
  EXPECT_THAT(admit_request({.decode = 1.1}), HasError(kCode, "decode"));
  EXPECT_THAT(admit_request({.kv_memory = 1.1}), HasError(kCode, "KV"));
}

TEST(AdmissionPolicyTest, LimitsBacklogOnlyUnderOverload) {
  AdmissionPolicy policy;
  const AdmissionPolicy::Request request{1, 1, 10 * kRequestWork};
  const ResourcePressure long_prompt{.prefill = 0.3, .backlog = 2};
  EXPECT_OK(policy.AdmitRequest(request, long_prompt, TimePoint()));
  ASSERT_FALSE(policy
                   .AdmitRequest({2, 1, request.work, /*has_alternative=*/true},
                                 {.prefill = 2}, TimePoint())
                   .ok());
  EXPECT_OK(policy.AdmitRequest(request, long_prompt, TimePoint()));
  ASSERT_FALSE(policy.AdmitRequest(request, {.prefill = 2}, TimePoint()).ok());

  EXPECT_FALSE(policy.AdmitRequest(request, long_prompt, TimePoint()).ok());
}

TEST(AdmissionPolicyTest, LongPromptOfHeavyTenantDoesNotBlockSmallTenant) {
  AdmissionPolicy policy = MakeOverloadedPolicy();
  const ResourcePressure pressure{.prefill = 0.3, .backlog = 1.1};

  EXPECT_FALSE(
      policy.AdmitRequest({1, 1, kRequestWork}, pressure, TimePoint()).ok());
  EXPECT_OK(policy.AdmitRequest({2, 1, kRequestWork}, pressure, TimePoint()));
}

TEST(AdmissionPolicyTest, OnlyBurstsAndSmallTenantsPassSustainableDecodeCost) {
  const ResourcePressure pressure{.decode = 0.7, .sustained_decode = 1.1};
  EXPECT_OK(AdmissionPolicy().AdmitRequest({1, 1, kRequestWork}, pressure,
                                           TimePoint()));

  AdmissionPolicy policy = MakeOverloadedPolicy();

  EXPECT_THAT(policy.AdmitRequest({1, 1, kRequestWork}, pressure, TimePoint()),
              HasError(absl::StatusCode::kResourceExhausted, "decode"));
  EXPECT_OK(policy.AdmitRequest({2, 1, kRequestWork}, pressure, TimePoint()));
}

TEST(AdmissionPolicyTest, SlowdownUnderOverloadDoesNotBlockSmallTenant) {
  AdmissionPolicy policy = MakeOverloadedPolicy();
  const AdmissionPolicy::Request request{2, 1, kRequestWork};

  EXPECT_OK(policy.AdmitRequest(request, {.decode = 1.1}, TimePoint()));
  EXPECT_FALSE(policy.AdmitRequest(request, {.decode = 1.2}, TimePoint()).ok());
  EXPECT_FALSE(
      policy.AdmitRequest(request, {.kv_memory = 1.01}, TimePoint()).ok());
}

TEST(AdmissionPolicyTest, LimitsBacklogOfManyTenantsWithoutLead) {
  AdmissionPolicy policy;
  for (int tenant = 0; tenant < 100; ++tenant) {
    policy
        .AdmitRequest({tenant, 1, kRequestWork},
                      {.prefill = 2.0 * (tenant % 2)}, TimePoint())
        .IgnoreError();
  }
  const AdmissionPolicy::Request request{100, 1, kRequestWork};

  EXPECT_FALSE(
      policy.AdmitRequest(request, {.backlog = 0.5}, TimePoint()).ok());
  EXPECT_OK(policy.AdmitRequest(request, {.backlog = 0.1}, TimePoint()));
}

TEST(AdmissionPolicyTest, LearnsOfOverloadFromGateway) {
  AdmissionPolicy policy;
  AdmissionPolicy::Request request{1, 1, kRequestWork};
  EXPECT_OK(policy.AdmitRequest(request, {.backlog = 1}, TimePoint()));
  EXPECT_OK(policy.AdmitRequest(request, {.backlog = 1}, TimePoint()));

  request.gateway_refused_fraction = 0.5;

  EXPECT_FALSE(policy.AdmitRequest(request, {.backlog = 1}, TimePoint()).ok());
}

TEST(AdmissionPolicyTest, OverloadEndsWhileIdle) {
  AdmissionPolicy policy = MakeOverloadedPolicy();

  EXPECT_OK(policy.AdmitRequest({1, 1, kRequestWork}, {1, 1, 1, 2},
                                TimePoint(std::chrono::minutes(2))));
}

TEST(AdmissionPolicyTest, LimitsReplaysOfOneTenantBeyondItsAllowance) {
  AdmissionPolicy policy;
  const auto admit_replay = [&](int64_t tenant, double delay_s, double now_s) {
    return policy
        .AdmitReplay({tenant, 1, kRequestWork}, std::chrono::seconds(1),
                     FromSeconds(delay_s), TimePoint(FromSeconds(now_s)))
        .ok();
  };
  for (int index = 0; index < 6; ++index) EXPECT_TRUE(admit_replay(1, 4, 0));

  EXPECT_FALSE(admit_replay(1, 0.5, 0));
  EXPECT_TRUE(admit_replay(2, 4, 0));
  EXPECT_TRUE(admit_replay(1, 0.2, 0));
  EXPECT_TRUE(admit_replay(1, 4, 15));
}

TEST(AdmissionPolicyTest, RefusesNothingBelowCapacity) {
  std::vector<QueueTenant> tenants = {{85}, {5}};

  SimulateQueue(tenants);

  EXPECT_EQ(tenants[0].refused_count + tenants[1].refused_count, 0);
}

TEST(AdmissionPolicyTest, ProtectsSmallTenantFromFlood) {
  std::vector<QueueTenant> tenants = {{1000}, {10}};

  SimulateQueue(tenants);

  EXPECT_LE(tenants[1].refused_count, 3);
  EXPECT_GT(tenants[0].admitted_count + tenants[1].admitted_count,
            0.99 * 60 * kCapacity);
}

TEST(AdmissionPolicyTest, SharesByWeightRegardlessOfOfferedRate) {
  std::vector<QueueTenant> tenants = {{1000, /*weight=*/1},
                                      {200, /*weight=*/3}};

  SimulateQueue(tenants);

  EXPECT_NEAR(1.0 * tenants[1].admitted_count / tenants[0].admitted_count, 3,
              0.4);
}

TEST(AdmissionPolicyTest, RefusesFewBurstyArrivalsBelowCapacity) {
  std::vector<SimulatedTenant> tenants = MakeZipfTenants(0.75);

  SimulateOrchestrator({}, tenants);

  EXPECT_GE(GetAdmittedFraction(tenants), 0.995);
}

TEST(AdmissionPolicyTest, KeepsThroughputAndMarginUnderOverloadByManyTenants) {
  for (const double load : {2, 5}) {
    std::vector<SimulatedTenant> tenants = MakeZipfTenants(load);

    SimulateOrchestrator({.measured_s = 300}, tenants);

    EXPECT_GE(SumOverTenants(tenants, &SimulatedTenant::admitted_count),
              0.95 * 300 * kSimulatedCapacity);
    EXPECT_LE(SumOverTenants(tenants, &SimulatedTenant::tight_count),
              0.01 * 300 * kSimulatedCapacity);
    EXPECT_GT(tenants.front().admitted_count, 0);
  }
}

struct Competition {
  const char* name;
  SimulatedTenant first;
  SimulatedTenant second;
  int max_stream_count = 2000;
};

class AdmissionFairnessTest : public testing::TestWithParam<Competition> {};

TEST_P(AdmissionFairnessTest, SharesWorkByWeightAndAdmitsSmallTenants) {
  const Competition& competition = GetParam();
  std::vector<SimulatedTenant> tenants = MakeZipfTenants(0.2);
  tenants.insert(tenants.end(), {competition.first, competition.second});

  SimulateOrchestrator({.max_stream_count = competition.max_stream_count},
                       tenants);

  const SimulatedTenant& first = tenants[kSmallTenantCount];
  const SimulatedTenant& second = tenants.back();
  EXPECT_NEAR((second.expert_call_count / second.weight) /
                  (first.expert_call_count / first.weight),
              1, 0.2);
  EXPECT_GE(GetAdmittedFraction(std::span(tenants).first(kSmallTenantCount)),
            0.99);
}

INSTANTIATE_TEST_SUITE_P(
    Competitions, AdmissionFairnessTest,
    testing::Values(
        Competition{"Weight3", {1.5}, {.load = 1.5, .weight = 3}},
        Competition{"Weight10", {1.5}, {.load = 1.5, .weight = 10}},
        Competition{"UnequalRates", {10}, {.load = 1.5, .weight = 3}},
        Competition{"MildOverload", {0.5}, {0.5}},
        Competition{"FullKvMemory", {1.5}, {.load = 1.5, .weight = 3}, 100},
        Competition{"UnequalPrompts",
                    {.load = 1.5, .mean_prompt_length = 4000},
                    {.load = 10, .mean_prompt_length = 30}},
        Competition{
            "UnusedMaxTokens",
            {.load = 1.5, .mean_prompt_length = 500},
            {.load = 1.5, .mean_prompt_length = 500, .max_tokens = 2000}}),
    [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace moeserve
