#include "bench/simulation/cluster_simulator.h"

#include <spdlog/fmt/fmt.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>
#include <stdexcept>

#include "controller/cluster_status.h"
#include "controller/table_conversion.h"

namespace moeserve {
namespace {

constexpr double kTokensPerStreamSecond = 20;
// Uncached prompt tokens per output token. They skip the last layer.
constexpr double kPromptTokensPerToken = 3;
constexpr double kCohortsPerOrchestrator = 4;
constexpr double kStreamsPerOrchestrator = 600;  // When fully busy.

// Each layer has hot experts, experts for each topic, and a uniform remainder.
constexpr int kHotExpertCount = 5;
constexpr int kTopicExpertCount = 6;
constexpr double kHotCallFraction = 0.6;
constexpr double kTopicCallFraction = 0.38;

std::string GetSharedMachine(int index) {
  return fmt::format("worker-{}", index);
}

void CheckOk(const absl::Status& status) {
  if (!status.ok()) throw std::logic_error(status.ToString());
}

}  // namespace

ClusterSimulator::ClusterSimulator(const SimulationOptions& options)
    : options_(options),
      layout_(options_.placement.layout),
      random_(options.seed),
      controllers_(options.controller_count) {
  for (int index = 0; index < options.controller_count; ++index) {
    RestartController(index);
  }
  GrantLease(0, 1);
  for (const auto& [role, count] :
       {std::pair(wire::ROLE_EXPERT_HOST, options.host_count),
        std::pair(wire::ROLE_ORCHESTRATOR, options.orchestrator_count),
        std::pair(wire::ROLE_GATEWAY, options.gateway_count)}) {
    for (int index = 0; index < count; ++index) AddNode(role);
  }
}

std::string ClusterSimulator::AddNode(wire::Role role) {
  const std::string machine =
      fmt::format("{}-{:03}", GetRoleName(role), nodes_.size());
  std::string address = machine + ":7000";
  SimulatedNode& node = nodes_[address];
  wire::Member& member = *node.heartbeat.mutable_member();
  member.set_address(address);
  member.set_role(role);
  member.set_machine(options_.has_shared_machines
                         ? GetSharedMachine(nodes_.size() % options_.host_count)
                         : machine);
  member.set_thread_count(options_.host.thread_count);
  if (role == wire::ROLE_EXPERT_HOST) {
    SimulatedHostOptions host_options = options_.host;
    host_options.call_seconds /=
        options_.host_speeds[nodes_.size() % options_.host_speeds.size()];
    node.host.emplace(layout_, host_options);
  } else if (role == wire::ROLE_GATEWAY) {
    for (int index = 0; index < options_.tenant_count; ++index) {
      auto& tenant = *node.heartbeat.mutable_gateway()->add_tenants();
      tenant.set_name(fmt::format("tenant-{}", index));
      tenant.set_accepted_requests_total(100'000);
      tenant.set_completion_tokens_total(20'000'000);
      tenant.set_expert_calls_total(7'000'000'000);
    }
  } else if (first_orchestrator_ == nullptr) {
    first_orchestrator_ = &node;
  }
  return address;
}

void ClusterSimulator::KillNode(const std::string& address) {
  nodes_.at(address).is_alive = false;
  CutOffNode(address);
}

void ClusterSimulator::CutOffNode(const std::string& address) {
  nodes_.at(address).is_cut_off = true;
  for (const auto& controller : controllers_) {
    controller->HandleDisconnect(address, now_);
  }
}

void ClusterSimulator::DrainNode(const std::string& address) {
  nodes_.at(address).heartbeat.mutable_member()->set_state(
      wire::MEMBER_STATE_DRAINING);
}

void ClusterSimulator::RestartController(int index) {
  controllers_[index] = std::make_unique<ControlPlane>(options_.placement);
}

void ClusterSimulator::GrantLease(int index, uint64_t epoch) {
  controllers_[index]->StartLeading(epoch, now_);
}

void ClusterSimulator::Run(Duration duration, const Traffic& traffic) {
  run_loads_.clear();
  const std::vector<ExpertValues> probabilities =
      MakeExpertProbabilities(traffic.topic_count);
  for (const TimePoint end = now_ + duration; now_ < end;) {
    now_ += kStep;
    const Placement placement = GetRoutedPlacement();
    for (int layer = 0; layer < placement.size(); ++layer) {
      CallLayer(layer, placement[layer], probabilities[layer], traffic);
    }
    UpdateReports(traffic);
    for (const auto& controller : controllers_) ExchangeMessages(*controller);
    if (!placement.empty() && GetRoutedPlacement() != placement) {
      ++stats_.placement_change_count;
    }
  }
}

std::vector<ExpertValues> ClusterSimulator::MakeExpertProbabilities(
    int topic_count) const {
  std::vector<ExpertValues> layers(layout_.layer_count);
  for (int layer = 0; layer < layout_.layer_count; ++layer) {
    std::mt19937_64 random(options_.seed * 1000 + layer);
    std::vector<int> experts(layout_.expert_count);
    std::iota(experts.begin(), experts.end(), 0);
    for (const int expert : experts) {
      layers[layer][expert] =
          (1 - kHotCallFraction - kTopicCallFraction) / experts.size();
    }
    std::ranges::shuffle(experts, random);
    for (int index = 0; index < kHotExpertCount; ++index) {
      layers[layer][experts[index]] += kHotCallFraction / kHotExpertCount;
    }
    for (int topic = 0; topic < topic_count; ++topic) {
      std::shuffle(experts.begin() + kHotExpertCount, experts.end(), random);
      for (int index = 0; index < kTopicExpertCount; ++index) {
        layers[layer][experts[kHotExpertCount + index]] +=
            kTopicCallFraction / (kTopicExpertCount * topic_count);
      }
    }
  }
  return layers;
}

void ClusterSimulator::CallLayer(int layer,
                                 const LayerReplicas& listed_replicas,
                                 const ExpertValues& probabilities,
                                 const Traffic& traffic) {
  if (traffic.stream_count == 0) return;
  LayerReplicas replicas = listed_replicas;
  std::erase_if(replicas, [this](const Replica& replica) {
    return !nodes_.at(replica.host).is_alive;
  });
  if (std::ranges::count(replicas, layout_.GetLayerMask(), &Replica::experts) ==
          0 &&
      replicas.size() < listed_replicas.size()) {
    const wire::ClusterTable& table = *first_orchestrator_->table;
    for (const int index : GetFallbackHosts(table, layer)) {
      const std::string& address = table.members(index).address();
      if (!nodes_.at(address).is_alive) continue;
      replicas.push_back({address, layout_.GetLayerMask(), 1});
      break;
    }
  }

  if (options_.has_shared_machines) {
    std::map<std::string, double> shares;  // By host.
    for (int index = 0; index < options_.host_count; ++index) {
      const std::string machine = GetSharedMachine(index);
      const LayerReplicas selected = SelectReplicas(replicas, machine);
      for (const Replica& replica : selected) {
        shares[replica.host] += replica.weight / SumWeights(selected)[0];
        stats_.same_machine_route_count +=
            nodes_.at(replica.host).heartbeat.member().machine() == machine;
      }
    }
    for (Replica& replica : replicas) replica.weight = shares[replica.host];
  }
  replicas = SelectReplicas(std::move(replicas), /*machine=*/"");

  const double step_tokens = kTokensPerStreamSecond * ToSeconds(kStep);
  const bool is_last_layer = layer == layout_.layer_count - 1;
  const double call_count = traffic.stream_count * step_tokens *
                            kPresetExpertsPerToken *
                            (is_last_layer ? 1 : 1 + kPromptTokensPerToken);
  const double message_count =
      step_tokens *
      std::min(traffic.stream_count,
               kCohortsPerOrchestrator * options_.orchestrator_count);
  const ExpertValues total_weights = SumWeights(replicas);
  for (const Replica& replica : replicas) {
    SimulatedHost& host = *nodes_.at(replica.host).host;
    double& host_load = run_loads_[replica.host];
    ForEachExpert(replica.experts, [&](int expert) {
      const double share = replica.weight / total_weights[expert];
      // Rounds at random, so that rare experts get occasional calls.
      const auto count = static_cast<uint64_t>(
          call_count * probabilities[expert] * share +
          std::uniform_real_distribution<double>()(random_));
      if (count == 0) return;
      stats_.call_count += count;
      host_load +=
          count + kWeightStreamingRowCount *
                      std::clamp<double>(message_count * share, 1, count);
      if (!host.CallExpert(layer, expert, count, message_count * share, now_)) {
        stats_.cold_call_count += count;
      }
    });
  }
}

LayerReplicas ClusterSimulator::SelectReplicas(
    LayerReplicas replicas, const std::string& machine) const {
  const auto is_on_machine = [&](const Replica& replica) {
    return nodes_.at(replica.host).heartbeat.member().machine() == machine;
  };
  if (!std::ranges::all_of(replicas, is_on_machine))
    std::erase_if(replicas, is_on_machine);
  const ExpertMask unserved =
      layout_.GetLayerMask() & ~GetServedExperts(replicas);
  const auto spare = std::ranges::find_if(replicas, &Replica::is_spare);
  if (unserved != 0 && spare != replicas.end())
    *spare = {spare->host, unserved, 1};
  std::erase_if(replicas, std::mem_fn(&Replica::is_spare));
  return replicas;
}

void ClusterSimulator::UpdateReports(const Traffic& traffic) {
  const double seconds = ToSeconds(kStep);
  const double streams = traffic.stream_count / options_.orchestrator_count;
  const double token_count = kTokensPerStreamSecond * seconds * streams;
  for (auto& [address, node] : nodes_) {
    if (!node.is_alive) continue;
    wire::Heartbeat& heartbeat = node.heartbeat;
    heartbeat.set_uptime_seconds(heartbeat.uptime_seconds() + seconds);
    if (node.host) {
      node.host->FinishStep(kStep, now_);
      *heartbeat.mutable_expert_host() = node.host->report();
    } else if (heartbeat.member().role() == wire::ROLE_ORCHESTRATOR) {
      wire::OrchestratorReport& report = *heartbeat.mutable_orchestrator();
      report.set_session_count(std::ceil(streams));
      report.set_busy_seconds_total(
          report.busy_seconds_total() +
          seconds * std::min(streams / kStreamsPerOrchestrator, 1.0));
      report.set_generated_tokens_total(report.generated_tokens_total() +
                                        token_count);
      report.set_stalled_tokens_total(report.stalled_tokens_total() +
                                      token_count *
                                          traffic.stalled_token_fraction);
      report.clear_reachable_hosts();
      if (node.table == nullptr) continue;
      for (const wire::Member& member : node.table->members()) {
        if (member.state() == wire::MEMBER_STATE_UNREACHABLE &&
            nodes_.at(member.address()).is_alive) {
          report.add_reachable_hosts(member.address());
        }
      }
    }
  }
}

void ClusterSimulator::ExchangeMessages(ControlPlane& controller) {
  const bool is_measured = &controller == controllers_[0].get();
  std::vector<std::string> payloads;
  for (const auto& [address, node] : nodes_) {
    if (!node.is_cut_off)
      payloads.push_back(node.heartbeat.SerializeAsString());
  }
  const TimePoint start_time = Clock::now();
  for (const std::string& payload : payloads) {
    wire::Heartbeat heartbeat;
    heartbeat.ParseFromString(payload);
    CheckOk(controller.HandleHeartbeat(heartbeat, now_).status());
    if (is_measured) stats_.heartbeat_bytes += payload.size();
  }
  const TimePoint update_time = Clock::now();
  const std::vector<OutgoingMessage> messages = controller.Update(now_);
  if (is_measured) {
    const TimePoint end_time = Clock::now();
    stats_.controller_time += end_time - start_time;
    stats_.max_update_time =
        std::max(stats_.max_update_time, end_time - update_time);
  }
  for (const OutgoingMessage& outgoing : messages) {
    DeliverMessage(controller, outgoing);
  }
}

void ClusterSimulator::DeliverMessage(ControlPlane& controller,
                                      const OutgoingMessage& outgoing) {
  const wire::ControllerMessage& message = outgoing.message;
  stats_.controller_sent_bytes +=
      message.ByteSizeLong() * outgoing.addresses.size();
  const auto table = std::make_shared<wire::ClusterTable>(message.table());
  if (message.has_table()) CheckOk(ValidateTable(*table));
  for (const std::string& address : outgoing.addresses) {
    SimulatedNode& node = nodes_.at(address);
    wire::Heartbeat& heartbeat = node.heartbeat;
    heartbeat.set_highest_epoch(
        std::max(heartbeat.highest_epoch(), message.leader_epoch()));
    if (message.has_table_request()) {
      CheckOk(controller.HandleTable(address, *node.table, now_));
    } else if (message.leader_epoch() < heartbeat.highest_epoch()) {
      continue;
    } else if (message.has_table()) {
      node.table = table;
      *heartbeat.mutable_table_version() = table->version();
    } else if (message.has_directive()) {
      node.host->ApplyDirective(message.directive(), now_);
    } else if (message.has_drain_complete()) {
      KillNode(address);
    }
  }
}

Placement ClusterSimulator::GetRoutedPlacement() const {
  if (first_orchestrator_->table == nullptr) return {};
  return ExtractPlacement(layout_, *first_orchestrator_->table);
}

double ClusterSimulator::GetImbalance(bool only_used_hosts) const {
  double total = 0;
  double maximum = 0;
  for (const auto& [address, load] : run_loads_) {
    total += load;
    maximum = std::max(maximum, load);
  }
  const int host_count =
      only_used_hosts ? CountServingHosts()
                      : std::ranges::count_if(nodes_, [](const auto& entry) {
                          return entry.second.host && entry.second.is_alive;
                        });
  return maximum * host_count / total;
}

int ClusterSimulator::CountServingHosts() const {
  std::set<std::string> hosts;
  for (const LayerReplicas& replicas : GetRoutedPlacement()) {
    for (const Replica& replica : replicas) {
      if (!replica.is_spare()) hosts.insert(replica.host);
    }
  }
  return hosts.size();
}

double ClusterSimulator::GetResidentCopies() const {
  double bytes = 0;
  for (const auto& [address, node] : nodes_) {
    if (node.host && node.is_alive)
      bytes += node.host->report().resident_bytes();
  }
  return bytes / layout_.GetModelBytes();
}

double ClusterSimulator::GetResidentCopySeconds() const {
  double byte_seconds = 0;
  for (const auto& [address, node] : nodes_) {
    byte_seconds += node.heartbeat.expert_host().resident_byte_seconds_total();
  }
  return byte_seconds / layout_.GetModelBytes();
}

int ClusterSimulator::CountRepeatedLoads() const {
  int count = 0;
  for (const auto& [address, node] : nodes_) {
    if (node.host) count += node.host->repeated_load_count();
  }
  return count;
}

}  // namespace moeserve
