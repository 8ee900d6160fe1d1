#include "storage/ledger/spool_change_log.h"

#include <array>
#include <map>
#include <random>

#include "gtest/gtest.h"

namespace moeserve {
namespace {

TEST(SpoolChangeLogTest, ReplicasEqualTheSpoolAfterAnySequenceOfChanges) {
  std::mt19937 random(1);
  SpoolChangeLog change_log;
  std::map<uint32_t, EncodedSpoolRecord> spool;
  std::array<std::map<uint32_t, EncodedSpoolRecord>, kSpoolReplicaCount>
      replicas;
  for (int step = 0; step < 40000; ++step) {
    const size_t replica_index = random() % replicas.size();
    auto& replica = replicas[replica_index];
    const uint32_t slot_index = random() % 4;
    const uint32_t action = random() % 10;
    if (action < 3) {
      spool[slot_index] = EncodeSpoolRecord({.token_count = step});
      change_log.RecordWrite(slot_index, spool[slot_index]);
    } else if (action < 7) {
      spool.erase(slot_index);
      change_log.RecordErasure(slot_index);
    } else if (action == 7) {
      replica.clear();
      change_log.ResetReplica(replica_index);
    } else {
      const bool should_include_writes = action == 8;
      for (const SpoolChange& change :
           change_log.TakeChanges(replica_index, should_include_writes)) {
        if (change.record) {
          ASSERT_TRUE(should_include_writes);
          replica[change.slot_index] = *change.record;
        } else {
          ASSERT_EQ(replica.erase(change.slot_index), 1);
        }
      }
      for (const auto& [index, record] : replica)
        ASSERT_TRUE(spool.contains(index));
      ASSERT_TRUE(!should_include_writes || replica == spool) << step;
    }
    for (size_t index = 0; index < replicas.size(); ++index)
      ASSERT_EQ(change_log.IsReplicaEmpty(index), replicas[index].empty());
  }
}

}  // namespace
}  // namespace moeserve
