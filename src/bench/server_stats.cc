#include "bench/server_stats.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "bench/progress.h"

namespace moeserve::bench {

namespace {

constexpr double kHotExpertFraction = 0.08;

// Returns the growth of a counter on each node that has it.
std::vector<double> GetGrowthByNode(const ServerSnapshot& first,
                                    const ServerSnapshot& last,
                                    std::string_view path) {
  std::map<std::string_view, const json::value*> earlier_nodes;
  for (const json::value& node : GetJsonArray(first.status, "/nodes")) {
    earlier_nodes[GetJsonString(node, "/address")] = &node;
  }
  std::vector<double> growths;
  for (const json::value& node : GetJsonArray(last.status, "/nodes")) {
    if (FindJson(node, path) == nullptr) continue;
    const json::value* earlier = earlier_nodes[GetJsonString(node, "/address")];
    const double value = GetJsonNumber(node, path);
    const bool is_same_process = earlier != nullptr &&
                                 GetJsonNumber(*earlier, path) <= value &&
                                 GetJsonNumber(*earlier, "/uptime_seconds") <=
                                     GetJsonNumber(node, "/uptime_seconds");
    growths.push_back(is_same_process ? value - GetJsonNumber(*earlier, path)
                                      : value);
  }
  return growths;
}

double Sum(const std::vector<double>& values) {
  return std::accumulate(values.begin(), values.end(), 0.0);
}

double GetMaxOverMean(const std::vector<double>& values) {
  if (values.empty()) return 0;
  return Divide(*std::max_element(values.begin(), values.end()) * values.size(),
                Sum(values));
}

double GetMeanThreadCount(const ServerSnapshot& snapshot,
                          std::string_view role) {
  std::vector<double> counts;
  for (const json::value& node : GetJsonArray(snapshot.status, "/nodes")) {
    if (GetJsonString(node, "/role") != role) continue;
    counts.push_back(GetJsonNumber(node, "/thread_count"));
  }
  return Divide(Sum(counts), counts.size());
}

double GetHotExpertShare(const ServerSnapshot& first,
                         const ServerSnapshot& last) {
  std::vector<double> calls = GetExpertCallCounts(last);
  const std::vector<double> earlier_calls = GetExpertCallCounts(first);
  for (size_t i = 0; i < std::min(calls.size(), earlier_calls.size()); ++i) {
    calls[i] = std::max(calls[i] - earlier_calls[i], 0.0);
  }
  const double total = Sum(calls);
  std::sort(calls.rbegin(), calls.rend());
  calls.resize(std::lround(calls.size() * kHotExpertFraction));
  return Divide(Sum(calls), total);
}

// Returns the mean layer of a phase. Its computations are their task times over
// the thread counts, and the rest of a step or call is time in queues.
json::object SummarizeLayers(const ServerSnapshot& first,
                             const ServerSnapshot& last,
                             std::string_view phase) {
  const auto get_growth = [&](std::string_view name) {
    return GetCounterGrowth(
        first, last,
        fmt::format("/orchestrator/{}_layers/{}_total", phase, name));
  };
  const double call_count = get_growth("calls");
  const auto get_mean_us = [&](std::string_view name) {
    return Divide(1e6 * get_growth(name), call_count);
  };
  const double step_us = Divide(get_mean_us("step_task_seconds"),
                                GetMeanThreadCount(last, "orchestrator"));
  const double expert_us = Divide(get_mean_us("expert_task_seconds"),
                                  GetMeanThreadCount(last, "expert-host"));
  const double network_us = get_mean_us("network_seconds");
  const double row_count = Divide(get_growth("rows"), call_count);
  return {
      {"calls_per_second", Divide(call_count, last.time_s - first.time_s)},
      {"rows", row_count},
      {"step_queue_us", get_mean_us("step_seconds") - step_us},
      {"step_compute_us", step_us},
      {"network_us", network_us},
      {"expert_queue_us", get_mean_us("call_seconds") - network_us - expert_us},
      {"expert_compute_us", expert_us},
      {"step_cpu_us_per_row",
       Divide(get_mean_us("step_task_seconds"), row_count)},
      {"expert_cpu_us_per_row",
       Divide(get_mean_us("expert_task_seconds"), row_count)}};
}

}  // namespace

ServerSnapshot TakeServerSnapshot(const Deployment& deployment, double time_s) {
  ServerSnapshot snapshot{.time_s = time_s,
                          .usage_by_role = ReadUsageByRole(
                              SelectLocalProcesses(deployment.processes))};
  if (deployment.admin_key.empty()) return snapshot;
  auto status =
      deployment.Fetch(http::verb::get, "/admin/status", deployment.admin_key);
  if (status.ok()) {
    snapshot.status = *std::move(status);
  } else {
    PrintProgress("warning: {}", status.status().ToString());
  }
  return snapshot;
}

double GetCounterGrowth(const ServerSnapshot& first, const ServerSnapshot& last,
                        std::string_view path) {
  return first.status.is_null() ? 0 : Sum(GetGrowthByNode(first, last, path));
}

std::vector<double> GetExpertCallCounts(const ServerSnapshot& snapshot) {
  std::vector<double> counts;
  for (const json::value& layer : GetJsonArray(snapshot.status, "/layers")) {
    for (int expert = 0;
         expert < GetJsonNumber(snapshot.status, "/expert_count"); ++expert) {
      counts.push_back(
          GetJsonNumber(layer, fmt::format("/expert_call_counts/{}", expert)));
    }
  }
  return counts;
}

double SumNodeField(const ServerSnapshot& snapshot, std::string_view path) {
  return Sum(GetGrowthByNode({}, snapshot, path));
}

json::object SummarizeServer(const ServerSnapshot& first,
                             const ServerSnapshot& last) {
  if (first.status.is_null() || last.status.is_null()) return {};
  const auto get_host_growth = [&](const std::string& name) {
    return GetCounterGrowth(first, last, "/expert_host/" + name + "_total");
  };
  const auto get_orchestrator_growth = [&](const std::string& name) {
    return GetCounterGrowth(first, last, "/orchestrator/" + name + "_total");
  };
  const double token_count = get_orchestrator_growth("generated_tokens");
  const double hedge_count = get_orchestrator_growth("hedges");
  const double message_count = get_orchestrator_growth("call_messages");
  json::object summary = {
      {"batch_size_per_expert", Divide(get_host_growth("expert_calls"),
                                       get_host_growth("expert_invocations"))},
      {"bytes_per_token",
       Divide(get_host_growth("received_bytes") + get_host_growth("sent_bytes"),
              token_count)},
      {"call_messages_per_token", Divide(message_count, token_count)},
      {"prefilled_tokens_per_token",
       Divide(get_orchestrator_growth("prefilled_tokens"), token_count)},
      {"layer_count", GetJsonArray(last.status, "/layers").size()},
      {"decode_layer", SummarizeLayers(first, last, "decode")},
      {"prefill_layer", SummarizeLayers(first, last, "prefill")},
      {"hot_8_percent_share", GetHotExpertShare(first, last)},
      {"hedges", hedge_count},
      {"hedge_fraction", Divide(hedge_count, message_count - hedge_count)},
      {"same_machine_calls", get_orchestrator_growth("same_machine_calls")},
      {"retries", get_orchestrator_growth("retries")},
      {"failovers", GetCounterGrowth(first, last, "/gateway/failovers_total")},
      {"busiest_host_calls_over_mean",
       GetMaxOverMean(
           GetGrowthByNode(first, last, "/expert_host/expert_calls_total"))},
      {"busiest_host_time_over_mean",
       GetMaxOverMean(
           GetGrowthByNode(first, last, "/expert_host/busy_seconds_total"))},
      {"threads_per_orchestrator", GetMeanThreadCount(last, "orchestrator")},
      {"block_size", GetJsonNumber(last.status, "/block_size")},
      {"block_loads", get_host_growth("block_loads")},
      {"resident_bytes", GetJsonNumber(last.status, "/resident_bytes")},
      {"model_expert_bytes", GetJsonNumber(last.status, "/model_expert_bytes")},
      {"resident_copies",
       Divide(GetJsonNumber(last.status, "/resident_bytes"),
              GetJsonNumber(last.status, "/model_expert_bytes"))},
      {"expert_gb_seconds", get_host_growth("resident_byte_seconds") / 1e9}};

  json::object cpu_per_token;
  json::object busy_cores;
  json::object memory;
  for (const auto& [role, usage] : last.usage_by_role) {
    if (!first.usage_by_role.contains(role)) continue;
    const double cpu_seconds =
        usage.cpu_seconds - first.usage_by_role.at(role).cpu_seconds;
    if (cpu_seconds < 0) continue;  // A process exited.
    cpu_per_token[role] = Divide(cpu_seconds * 1e6, token_count);
    busy_cores[role] = Divide(cpu_seconds, last.time_s - first.time_s);
    memory[role] = usage.resident_bytes;
  }
  summary["cpu_us_per_token"] = cpu_per_token;
  summary["busy_cores"] = busy_cores;
  summary["process_resident_bytes"] = memory;
  return summary;
}

}  // namespace moeserve::bench
