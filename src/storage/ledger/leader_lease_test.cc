#include "storage/ledger/leader_lease.h"

#include "storage/ledger/ledger_fixture_testing.h"

namespace moeserve {
namespace {

class LeaderLeaseTest : public LedgerTest {
 protected:
  struct Candidate {
    std::unique_ptr<LeaderLease> lease;
    Leadership leadership;
  };

  // Returns once `candidate` knows the leader.
  void Start(Gateway& host, const std::string& address, Duration duration,
             Candidate& candidate) {
    ASSERT_OK_AND_ASSIGN(
        candidate.lease,
        LeaderLease::Create(host.event_loop, {options_.url, address, duration},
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
