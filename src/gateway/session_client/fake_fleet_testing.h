#ifndef MOESERVE_GATEWAY_SESSION_CLIENT_FAKE_FLEET_TESTING_H_
#define MOESERVE_GATEWAY_SESSION_CLIENT_FAKE_FLEET_TESTING_H_

#include <memory>
#include <vector>

#include "gateway/session_client/fake_orchestrator_testing.h"
#include "gateway/session_client/orchestrator_pool.h"
#include "gtest/gtest.h"
#include "net/rpc/event_loop_testing.h"

namespace moeserve {

// An OrchestratorPool and the FakeOrchestrators that it is connected to.
class FakeFleet {
 public:
  explicit FakeFleet(boost::asio::io_context& event_loop)
      : pool_(event_loop, options_) {}

  // Returns once the pool can select the new orchestrator.
  std::unique_ptr<FakeOrchestrator> AddOrchestrator() {
    auto orchestrator =
        std::make_unique<FakeOrchestrator>(pool_.event_loop(), options_);
    wire::ClusterTable table;
    wire::Member& member = *table.add_members();
    member.set_role(wire::ROLE_ORCHESTRATOR);
    member.set_address(orchestrator->GetAddress());
    pool_.SetMembers(table, "gateway:1");
    EXPECT_TRUE(RunUntil(pool_.event_loop(), [this] {
      return pool_.SelectLink({}, addresses_) != nullptr;
    }));
    addresses_.push_back(member.address());
    return orchestrator;
  }

  OrchestratorPool& pool() { return pool_; }

 private:
  const ConnectionOptions options_{.liveness_timeout = std::chrono::minutes(5)};
  OrchestratorPool pool_;
  std::vector<std::string> addresses_;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_SESSION_CLIENT_FAKE_FLEET_TESTING_H_
