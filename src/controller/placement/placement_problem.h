#ifndef MOESERVE_CONTROLLER_PLACEMENT_PLACEMENT_PROBLEM_H_
#define MOESERVE_CONTROLLER_PLACEMENT_PLACEMENT_PROBLEM_H_

#include <cstdint>
#include <limits>
#include <string>
#include <vector>

#include "controller/placement/placement.h"

namespace moeserve {

inline constexpr uint64_t kNoMemoryLimit = std::numeric_limits<int64_t>::max();

struct PlacementHost {
  double GetCapacity() const { return thread_count * speed; }

  std::string address;
  std::string machine;
  int thread_count = 1;
  uint64_t memory_budget_bytes = kNoMemoryLimit;
  // Indexed by layer; empty means nothing is resident.
  std::vector<ExpertMask> resident_experts;
  double speed = 1;  // Of one thread, relative to other hosts.
  // The fraction of all calls that come from orchestrators on its machine. They
  // call other machines if they can.
  double same_machine_call_fraction = 0;
};

// What a layer's additional replicas hold.
enum class Replication {
  // All blocks, so that every token needs one host.
  kWholeLayer,
  // Only the blocks that take most calls. It saves memory, but tokens then need
  // two hosts; see journal/design/placement.md.
  kHotBlocks,
  // No additional replicas, and blocks are striped over all hosts regardless of
  // load. It gains nothing and exists to reproduce skew; see the same entry.
  kNone,
};

struct PlacementProblem {
  BlockLayout layout;
  std::vector<PlacementHost> hosts;  // Not empty.
  // The relative load of each expert of each layer. Every layer's sum is
  // positive.
  std::vector<ExpertValues> expert_loads;
  Replication replication = Replication::kWholeLayer;
  // If false, each block gets one serving replica, even if hosts then differ in
  // load.
  bool may_replicate = false;
  // If `may_replicate`, each layer's load is divided among at least this many
  // hosts, as far as they exist and have memory.
  int min_replica_count = 1;
  // Every orchestrator gets full copies of each layer on two machines other
  // than its own, as far as they exist. On a single machine, two hosts get one.
  bool needs_spares = false;
  // If `needs_spares`, each layer gets up to kLatencyChoiceCount copies, on at
  // most half of the hosts.
  bool needs_latency_choices = false;
};

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_PLACEMENT_PLACEMENT_PROBLEM_H_
