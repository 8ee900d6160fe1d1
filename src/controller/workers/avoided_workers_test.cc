#include "controller/workers/avoided_workers.h"

#include "gtest/gtest.h"

namespace moeserve {
namespace {

TEST(AvoidedWorkersTest, RequiresAMajorityOfGatewaysForTheMinimumTime) {
  Membership membership;
  AvoidedWorkers workers;
  TimePoint now;
  wire::Heartbeat orchestrator;
  orchestrator.mutable_member()->set_role(wire::ROLE_ORCHESTRATOR);
  orchestrator.mutable_member()->set_address("orchestrator:1");
  orchestrator.mutable_member()->set_machine("a");
  membership.RecordHeartbeat(orchestrator, now);
  const auto report_and_check = [&](int avoiding_count) {
    for (int index = 0; index < 2; ++index) {
      wire::Heartbeat gateway;
      gateway.mutable_member()->set_role(wire::ROLE_GATEWAY);
      gateway.mutable_member()->set_address("gateway:" +
                                            std::to_string(index + 1));
      if (index < avoiding_count) {
        gateway.mutable_gateway()->add_avoided_orchestrator_addresses(
            "orchestrator:1");
      }
      membership.RecordHeartbeat(gateway, now);
    }
    workers.Update(membership, now += AvoidedWorkers::kMinAvoidanceTime);
    return workers.Contains("a");
  };

  EXPECT_FALSE(report_and_check(2));
  EXPECT_TRUE(report_and_check(2));
  EXPECT_FALSE(report_and_check(1));
  EXPECT_FALSE(report_and_check(1));
  EXPECT_FALSE(report_and_check(2));
}

}  // namespace
}  // namespace moeserve
