#include "protocol/cluster/cluster_table.h"

#include <cmath>
#include <set>

#include "base/status_testing.h"
#include "protocol/cluster/cluster_testing.h"

namespace moeserve {
namespace {

using absl::StatusCode::kInvalidArgument;
using testing::ElementsAre;

TEST(ClusterTableTest, OrdersFallbackHostsByStateAndThenByMachine) {
  TableBuilder builder(/*layer_count=*/1, /*block_size=*/4);
  const int listed = builder.AddMember(wire::ROLE_EXPERT_HOST, "a:1", "a");
  const int unreachable = builder.AddMember(wire::ROLE_EXPERT_HOST, "b:1");
  const int draining = builder.AddMember(wire::ROLE_EXPERT_HOST, "c:1");
  const int same_machine =
      builder.AddMember(wire::ROLE_EXPERT_HOST, "a:2", "a");
  const int other_machine = builder.AddMember(wire::ROLE_EXPERT_HOST, "d:1");
  builder.AddMember(wire::ROLE_GATEWAY, "e:1");
  builder.AddReplica(0, listed, 1);
  auto& members = *builder.table().mutable_members();
  members[unreachable].set_state(wire::MEMBER_STATE_UNREACHABLE);
  members[draining].set_state(wire::MEMBER_STATE_DRAINING);

  EXPECT_THAT(GetFallbackHosts(builder.table(), 0),
              ElementsAre(other_machine, same_machine, draining, unreachable));
}

TEST(ClusterTableTest, SpreadsFirstFallbacksOfLayersOverHosts) {
  TableBuilder builder(/*layer_count=*/24, /*block_size=*/4);
  for (const char* address : {"a:1", "b:1", "c:1", "d:1"}) {
    builder.AddMember(wire::ROLE_EXPERT_HOST, address);
  }

  std::set<int> first_hosts;
  for (int layer = 0; layer < 24; ++layer) {
    first_hosts.insert(GetFallbackHosts(builder.table(), layer)[0]);
  }

  EXPECT_EQ(first_hosts.size(), 4);
}

TEST(ClusterTableTest, RejectsInvalidBlockSizeHostAndWeight) {
  const auto validate = [](int block_size, int member_index, float weight) {
    TableBuilder builder(/*layer_count=*/1, block_size);
    builder.AddMember(wire::ROLE_EXPERT_HOST, "a:1");
    builder.AddMember(wire::ROLE_GATEWAY, "b:1");
    builder.AddReplica(0, member_index, weight);
    return ValidateTable(builder.table());
  };

  EXPECT_OK(validate(64, 0, 0));
  EXPECT_THAT(validate(129, 0, 1), HasError(kInvalidArgument, "block_size"));
  EXPECT_THAT(validate(4, 1, 1), HasError(kInvalidArgument, "member_index"));
  EXPECT_THAT(validate(4, 2, 1), HasError(kInvalidArgument, "member_index"));
  EXPECT_THAT(validate(4, 0, NAN), HasError(kInvalidArgument, "weight"));
}

TEST(ClusterTableTest, ExpandsExpertsToBlocksWithShortLastBlock) {
  EXPECT_EQ(ExpandToBlocks(0b1'000'010, 3, 8), 0b11'000'111);
  EXPECT_EQ(ExpandToBlocks(1, 64, 64), UINT64_MAX);
  EXPECT_EQ(ExpandToBlocks(1, 128, 128), ~ExpertMask{0});
  EXPECT_EQ(ExpandToBlocks(0, 4, 64), 0);
}

}  // namespace
}  // namespace moeserve
