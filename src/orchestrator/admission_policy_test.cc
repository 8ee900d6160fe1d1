#include "orchestrator/admission_policy.h"

#include <algorithm>
#include <random>
#include <vector>

#include "base/status_testing.h"

namespace moeserve {
namespace {

constexpr double kCapacity = 100;  // Requests per second.

struct Tenant {
  double offered_rate;
  double weight = 1;
  int admitted_count = 0;
  int refused_count = 0;
};

// Offers Poisson arrivals for 60 s to a queue that may hold 1 s of work.
void SimulateQueue(std::vector<Tenant>& tenants) {
  constexpr double kStepSeconds = 0.0005;
  AdmissionPolicy policy;
  std::mt19937 random(1);
  double backlog_seconds = 0;
  for (int step = 0; step < 60 / kStepSeconds; ++step) {
    backlog_seconds = std::max(0.0, backlog_seconds - kStepSeconds);
    for (int index = 0; index < tenants.size(); ++index) {
      Tenant& tenant = tenants[index];
      if (!std::bernoulli_distribution(tenant.offered_rate *
                                       kStepSeconds)(random)) {
        continue;
      }
      const bool is_admitted =
          policy
              .AdmitRequest({index, tenant.weight, /*work=*/1},
                            {.prefill = backlog_seconds + 1 / kCapacity},
                            TimePoint(FromSeconds(step * kStepSeconds)))
              .ok();
      ++(is_admitted ? tenant.admitted_count : tenant.refused_count);
      if (is_admitted) backlog_seconds += 1 / kCapacity;
    }
  }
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
  const ResourcePressure long_prompt{.prefill = 0.5, .backlog = 2};
  EXPECT_OK(policy.AdmitRequest({1, 1, 1}, long_prompt, TimePoint()));
  ASSERT_FALSE(policy
                   .AdmitRequest({2, 1, 1, /*has_alternative=*/true},
                                 {.prefill = 2}, TimePoint())
                   .ok());
  EXPECT_OK(policy.AdmitRequest({1, 1, 1}, long_prompt, TimePoint()));
  ASSERT_FALSE(
      policy.AdmitRequest({2, 1, 1}, {.prefill = 2}, TimePoint()).ok());

  EXPECT_FALSE(policy.AdmitRequest({3, 1, 1}, long_prompt, TimePoint()).ok());
}

TEST(AdmissionPolicyTest, RefusesNothingBelowCapacity) {
  std::vector<Tenant> tenants = {{85}, {5}};

  SimulateQueue(tenants);

  EXPECT_EQ(tenants[0].refused_count + tenants[1].refused_count, 0);
}

TEST(AdmissionPolicyTest, ProtectsSmallTenantFromFlood) {
  std::vector<Tenant> tenants = {{1000}, {10}};

  SimulateQueue(tenants);

  EXPECT_LE(tenants[1].refused_count, 3);
  EXPECT_GT(tenants[0].admitted_count + tenants[1].admitted_count,
            0.99 * 60 * kCapacity);
}

TEST(AdmissionPolicyTest, SharesByWeightRegardlessOfOfferedRate) {
  std::vector<Tenant> tenants = {{1000, /*weight=*/1}, {200, /*weight=*/3}};

  SimulateQueue(tenants);

  EXPECT_NEAR(1.0 * tenants[1].admitted_count / tenants[0].admitted_count, 3,
              0.4);
}

}  // namespace
}  // namespace moeserve
