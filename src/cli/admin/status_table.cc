#include "cli/admin/status_table.h"

#include <google/protobuf/util/json_util.h>
#include <spdlog/fmt/fmt.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <vector>

#include "absl/strings/str_join.h"
#include "base/json/report.h"
#include "protocol/cluster/status.pb.h"

namespace moeserve {
namespace {

using Row = std::vector<std::string>;

std::string FormatBytes(uint64_t byte_count) {
  return fmt::format("{:.1f} MB", byte_count / 1e6);
}

std::string DescribeLoad(const wire::NodeStatus& node) {
  if (node.uptime_seconds() == 0) return "unknown";
  if (node.has_gateway()) {
    return fmt::format("{} streams", node.gateway().stream_count());
  }
  if (node.has_orchestrator()) {
    return fmt::format("{} sessions, {} KV",
                       node.orchestrator().session_count(),
                       FormatBytes(node.orchestrator().kv_bytes()));
  }
  return FormatBytes(node.expert_host().resident_bytes()) + " resident";
}

std::string DescribeRelease(const wire::NodeStatus& node) {
  return node.release().empty() ? "unknown" : node.release();
}

std::string FormatNodes(const wire::ClusterStatus& status) {
  std::vector<Row> rows;
  for (const wire::NodeStatus& node : status.controllers()) {
    rows.push_back({node.role(), node.address(), node.machine(), node.state(),
                    DescribeRelease(node), "-", "-", "-"});
  }
  for (const wire::LostController& controller : status.lost_controllers()) {
    rows.push_back({"controller", controller.address(),
                    controller.machine().empty() ? "-" : controller.machine(),
                    "unreachable", "unknown", "-", "-", "-"});
  }
  for (const wire::NodeStatus& node : status.nodes()) {
    rows.push_back({node.role(), node.address(), node.machine(), node.state(),
                    DescribeRelease(node), std::to_string(node.thread_count()),
                    node.has_gateway()
                        ? "-"
                        : fmt::format("{:.0f}%", 100 * node.utilization()),
                    DescribeLoad(node)});
  }
  std::ranges::sort(rows);
  rows.insert(rows.begin(), {"ROLE", "ADDRESS", "MACHINE", "STATE", "RELEASE",
                             "THREADS", "BUSY", "LOAD"});
  return FormatColumns(rows);
}

std::string FormatWorkers(const wire::CapacityStatus& capacity) {
  if (capacity.workers().empty()) return "";
  std::vector<Row> rows{{"WORKER", "STATE", "ERROR"}};
  for (const wire::WorkerStatus& worker : capacity.workers()) {
    rows.push_back({worker.machine(), worker.state(), worker.error()});
  }
  return FormatColumns(rows) + "\n";
}

std::string FormatLedger(const wire::LedgerStatus& ledger) {
  // Without --ledger-monitors, the JSON has an object with empty fields.
  if (ledger.members().empty() && ledger.reason().empty()) return "";
  std::vector<Row> rows = {Row{"LEDGER MEMBER", "STATE", "ETCD"}};
  for (const wire::LedgerMemberStatus& member : ledger.members()) {
    rows.push_back({member.name(), member.state(),
                    member.is_etcd_reachable() ? "reachable" : "unreachable"});
  }
  if (!ledger.primary().empty()) return FormatColumns(rows) + "\n";
  return fmt::format(
      "{}The ledger has no primary: {}. See docs/replication.md.\n\n",
      FormatColumns(rows), ledger.reason());
}

Row DescribeLayer(const wire::ClusterStatus& status, int layer) {
  const auto& rates = status.layers(layer).expert_calls_per_second();
  int block_count = 0;
  int warm_block_count = 0;
  uint64_t resident_bytes = 0;
  std::map<std::string, bool> hosts;  // Whether each takes calls.
  for (const wire::BlockStatus& block : status.blocks()) {
    if (block.layer() != layer) continue;
    ++block_count;
    warm_block_count += block.resident_bytes() > 0;
    resident_bytes += block.resident_bytes();
    for (const wire::ReplicaStatus& replica : block.replicas()) {
      hosts[replica.host()] |= replica.share() > 0;
    }
  }
  std::vector<std::string> names;
  for (const bool is_serving : {true, false}) {
    for (const auto& [host, takes_calls] : hosts) {
      if (takes_calls != is_serving) continue;
      names.push_back(is_serving ? host : "(" + host + ")");
    }
  }
  return {
      std::to_string(layer),
      fmt::format("{:.0f}", std::accumulate(rates.begin(), rates.end(), 0.0)),
      fmt::format("{}/{}", warm_block_count, block_count),
      FormatBytes(resident_bytes), absl::StrJoin(names, " ")};
}

}  // namespace

absl::StatusOr<std::string> FormatStatusTable(const std::string& status_json) {
  wire::ClusterStatus status;
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = true;
  if (const auto result = google::protobuf::util::JsonStringToMessage(
          status_json, &status, options);
      !result.ok()) {
    return absl::InvalidArgumentError("status is invalid: " +
                                      result.ToString());
  }
  const wire::ControllerStatus& controller = status.controller();
  const std::string summary = FormatColumns(
      {{"Model", fmt::format("{}, {} layers of {} experts, block size {}",
                             status.model(), status.layer_count(),
                             status.expert_count(), status.block_size())},
       {"Controller",
        fmt::format("{} ({}), epoch {}, table {}", controller.address(),
                    controller.is_leader() ? "leader" : "standby; no leader",
                    controller.table_version().epoch(),
                    controller.table_version().number())},
       {"Resident",
        fmt::format("{}, {:.2f} copies of the experts",
                    FormatBytes(status.resident_bytes()),
                    status.resident_bytes() /
                        std::max<double>(status.model_expert_bytes(), 1))},
       {"Needed", fmt::format("expert hosts: {}, orchestrators: {}",
                              status.needed_expert_host_count(),
                              status.needed_orchestrator_count())}});
  std::vector<Row> layers{
      {"LAYER", "CALLS/S", "WARM BLOCKS", "RESIDENT", "HOSTS (SPARE COPIES)"}};
  for (int layer = 0; layer < status.layers_size(); ++layer) {
    layers.push_back(DescribeLayer(status, layer));
  }
  return summary + "\n" + FormatLedger(status.ledger()) +
         FormatWorkers(status.capacity()) + FormatNodes(status) + "\n" +
         FormatColumns(layers);
}

}  // namespace moeserve
