#include "storage/ledger/spool_change_log.h"

#include <map>
#include <random>

#include "gtest/gtest.h"

namespace moeserve {
namespace {

TEST(SpoolChangeLogTest, ReplicaEqualsTheSpoolAfterAnySequenceOfChanges) {
  std::mt19937 random(1);
  SpoolChangeLog change_log;
  std::map<uint32_t, EncodedSpoolRecord> spool;
  std::map<uint32_t, EncodedSpoolRecord> replica;
  for (int step = 0; step < 20000; ++step) {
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
      change_log.ResetReplica();
    } else {
      const bool should_include_writes = action == 8;
      for (const SpoolChange& change :
           change_log.TakeChanges(should_include_writes)) {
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
    ASSERT_EQ(change_log.IsReplicaEmpty(), replica.empty()) << step;
  }
}

}  // namespace
}  // namespace moeserve
