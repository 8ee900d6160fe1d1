#include "orchestrator/pair/pairing.h"

#include <fmt/format.h>

#include <map>
#include <string>

#include "gtest/gtest.h"

namespace moeserve {
namespace {

wire::ClusterTable MakeWorkerTable(int worker_count) {
  wire::ClusterTable table;
  for (int index = 0; index < worker_count; ++index) {
    for (const auto role : {wire::ROLE_ORCHESTRATOR, wire::ROLE_EXPERT_HOST}) {
      wire::Member& member = *table.add_members();
      member.set_role(role);
      member.set_machine(fmt::format("worker-{}", index));
      member.set_address(fmt::format("{}:{}", member.machine(), int{role}));
    }
  }
  return table;
}

// By the address of the orchestrator.
std::map<std::string, Pairing> FindAllPairings(
    const wire::ClusterTable& table) {
  std::map<std::string, Pairing> pairings;
  for (const wire::Member& member : table.members()) {
    if (const auto pairing = FindPairing(table, member.address()))
      pairings[member.address()] = *pairing;
  }
  return pairings;
}

TEST(PairingTest, PairsAreMutualAndDivideTheLayers) {
  for (const int worker_count : {0, 1, 2, 3, 14, 61}) {
    const auto pairings = FindAllPairings(MakeWorkerTable(worker_count));
    EXPECT_EQ(pairings.size(), worker_count / 2 * 2);
    for (const auto& [address, pairing] : pairings) {
      EXPECT_EQ(pairing.self.orchestrator, address);
      const Pairing& other = pairings.at(pairing.partner.orchestrator);
      EXPECT_EQ(other, (Pairing{pairing.partner, pairing.self}));
      EXPECT_NE(other.GetPartnerLayerParity(), pairing.GetPartnerLayerParity());
    }
  }
}

TEST(PairingTest, NewWorkerChangesFewPairs) {
  const auto old_pairings = FindAllPairings(MakeWorkerTable(100));
  int kept_count = 0;
  for (const auto& [address, pairing] : FindAllPairings(MakeWorkerTable(101)))
    kept_count +=
        old_pairings.contains(address) && old_pairings.at(address) == pairing;
  EXPECT_GE(kept_count, 80);
}

TEST(PairingTest, UnreachableWorkerChangesNoPair) {
  wire::ClusterTable table = MakeWorkerTable(10);
  const auto old_pairings = FindAllPairings(table);
  table.mutable_members(0)->set_state(wire::MEMBER_STATE_UNREACHABLE);
  table.mutable_members(1)->set_state(wire::MEMBER_STATE_UNREACHABLE);
  EXPECT_EQ(FindAllPairings(table), old_pairings);
}

TEST(PairingTest, MachineWithOneRoleHasNoPartner) {
  wire::ClusterTable table = MakeWorkerTable(2);
  table.mutable_members()->RemoveLast();
  EXPECT_TRUE(FindAllPairings(table).empty());
}

}  // namespace
}  // namespace moeserve
