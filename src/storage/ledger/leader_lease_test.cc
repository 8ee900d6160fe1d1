#include "storage/ledger/leader_lease.h"

#include "storage/ledger/ledger_fixture_testing.h"

namespace moeserve {
namespace {

class LeaderLeaseTest : public LedgerTest {
 protected:
  struct Candidate {
    std::unique_ptr<LeaderLease> lease;
    Leadership leadership;
    int node_count = 0;
  };

  // Returns once `candidate` knows the leader.
  void Start(Gateway& host, const std::string& address, Duration duration,
             Candidate& candidate) {
    ASSERT_OK_AND_ASSIGN(
        candidate.lease,
        LeaderLease::Create(
            host.event_loop,
            {.url = options_.url,
             .address = address,
             .duration = duration,
             .get_node_count = [&] { return candidate.node_count; }},
            [&](const Leadership& leadership) {
              candidate.leadership = leadership;
            }));
    ASSERT_TRUE(RunUntil([&] { return candidate.leadership.epoch > 0; }));
  }
};

TEST_F(LeaderLeaseTest, AStandbySucceedsAFrozenLeaderWhichThenStepsDown) {
  Gateway& first_host = AddGateway();
  Candidate first;
  Candidate second;
  Start(first_host, "a:1", std::chrono::seconds(3), first);
  Start(AddGateway(), "b:1", std::chrono::seconds(3), second);
  ASSERT_TRUE(first.leadership.is_leader);
  EXPECT_EQ(second.leadership,
            (Leadership{first.leadership.epoch, "a:1", false}));

  first_host.is_frozen = true;
  ASSERT_TRUE(RunUntil([&] { return second.leadership.is_leader; }));
  EXPECT_GT(second.leadership.epoch, first.leadership.epoch);

  first_host.is_frozen = false;
  ASSERT_TRUE(RunUntil([&] { return !first.leadership.is_leader; }));
  EXPECT_EQ(first.leadership.leader_address, "b:1");
}

TEST_F(LeaderLeaseTest, AFrozenLeaderKnowsThatItsLeaseHasExpired) {
  Gateway& first_host = AddGateway();
  Candidate first;
  Candidate second;
  Start(first_host, "a:1", std::chrono::seconds(3), first);
  Start(AddGateway(), "b:1", std::chrono::seconds(3), second);
  ASSERT_TRUE(RunUntil([&] { return first.lease->IsHeld(Clock::now()); }));
  EXPECT_FALSE(second.lease->IsHeld(Clock::now()));

  first_host.is_frozen = true;
  ASSERT_TRUE(RunUntil([&] { return second.leadership.is_leader; }));

  EXPECT_TRUE(first.leadership.is_leader);
  EXPECT_FALSE(first.lease->IsHeld(Clock::now()));
}

TEST_F(LeaderLeaseTest, TheCandidateThatReachesMoreNodesLeadsWhileItRuns) {
  Candidate first{.node_count = 4};
  Candidate second{.node_count = 4};
  Start(AddGateway(), "a:1", std::chrono::seconds(3), first);
  Start(AddGateway(), "b:1", std::chrono::seconds(3), second);

  first.node_count = 3;
  ASSERT_TRUE(RunUntil([&] {
    return second.leadership.is_leader && !first.leadership.is_leader;
  }));

  second.lease.reset();
  EXPECT_TRUE(RunUntil([&] { return first.lease->IsHeld(Clock::now()); }));
}

TEST_F(LeaderLeaseTest, ARestartedCandidacyLeadsWithANewEpoch) {
  Candidate candidate;
  Start(AddGateway(), "a:1", std::chrono::seconds(3), candidate);
  const int64_t first_epoch = candidate.leadership.epoch;

  candidate.lease->RestartCandidacy();

  ASSERT_TRUE(
      RunUntil([&] { return candidate.leadership.epoch > first_epoch; }));
  EXPECT_TRUE(candidate.leadership.is_leader);
}

TEST_F(LeaderLeaseTest, ARestartOrAResignationNeedsNoExpiry) {
  constexpr Duration kDuration = std::chrono::hours(1);
  Gateway& host = AddGateway();
  Candidate first;
  Candidate restarted;
  Candidate successor;
  Start(host, "a:1", kDuration, first);
  first.lease.reset();

  Start(host, "a:1", kDuration, restarted);
  EXPECT_TRUE(restarted.leadership.is_leader);
  EXPECT_GT(restarted.leadership.epoch, first.leadership.epoch);

  restarted.lease->Resign([] {});
  ASSERT_TRUE(RunUntil([&] {
    return QueryInteger("SELECT count(candidate_id) FROM leadership") == 0;
  }));
  Start(host, "b:1", kDuration, successor);
  EXPECT_TRUE(successor.leadership.is_leader);
}

}  // namespace
}  // namespace moeserve
