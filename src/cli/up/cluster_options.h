#ifndef MOESERVE_CLI_UP_CLUSTER_OPTIONS_H_
#define MOESERVE_CLI_UP_CLUSTER_OPTIONS_H_

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"

namespace moeserve {

struct RoleOptions {
  int count = 1;
  // Arguments for each process. They replace those with the same name.
  std::vector<std::string> flags;
};

struct WorkerNetworkOptions {
  int core_count = 0;  // Of each worker; 0 means no such network.
  Duration round_trip_time{};
  Duration packet_cost{};  // In CPU time of the sending machine.
  int mtu = 1500;
};

// The flags of `moeserve up`.
struct ClusterOptions {
  std::filesystem::path data_directory;
  std::filesystem::path model_directory;  // Empty means model/ in the above.
  std::optional<std::string> preset;
  std::optional<uint64_t> seed;
  int port = 8000;  // Of the first gateway; 0 picks free ports.
  int tenant_count = 4;
  int ledger_replica_count = 1;
  std::optional<int> block_size;
  RoleOptions gateways;
  RoleOptions orchestrators;
  RoleOptions expert_hosts;
  RoleOptions controllers;
  // Orchestrator N and expert host N are one machine. Their counts are equal.
  bool has_workers = false;
  WorkerNetworkOptions worker_network;
  bool should_autoscale = false;  // The workers.
  double worker_start_seconds = 0;
  bool is_restart_disabled = false;
  // A row never changes cores, which saves a third of the CPU time on `tiny`.
  // Off by default, because larger models need the batches and the latency of
  // many threads. See journal/design/polling-event-loops.md.
  bool is_single_threaded = false;
  // For a machine whose cores other programs use too.
  bool is_pinning_disabled = false;
  bool should_run_demo = false;
};

}  // namespace moeserve

#endif  // MOESERVE_CLI_UP_CLUSTER_OPTIONS_H_
