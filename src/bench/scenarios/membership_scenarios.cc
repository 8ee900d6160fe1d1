#include <csignal>
#include <optional>
#include <utility>

#include "base/status_macros.h"
#include "bench/scenarios/scenarios.h"

namespace moeserve::bench {
namespace {

// Keeps admission the limit on throughput, whatever the number of nodes.
constexpr double kOfferedOverCapacity = 2;
constexpr double kTransitionSeconds = 10;
constexpr double kMembershipPhaseSeconds = 30;

// Kills one of two processes of `role` under overload, and later starts it.
absl::Status RunMembershipCase(ScenarioRunner& runner, double capacity,
                               const std::string& role,
                               const ClusterSpec& spec) {
  const auto get_next_window = [&](Window previous, double seconds) {
    return Window{previous.end_s, previous.end_s + runner.Scale(seconds)};
  };
  const Window initial = runner.GetWindow(kMembershipPhaseSeconds);
  const Window shrinking = get_next_window(initial, kTransitionSeconds);
  const Window reduced = get_next_window(shrinking, kMembershipPhaseSeconds);
  const Window growing = get_next_window(reduced, kTransitionSeconds);
  const Window restored = get_next_window(growing, kMembershipPhaseSeconds);
  Case changing{
      .name = role,
      .cluster = spec,
      .trace = runner.GenerateSteadyTrace(
          runner.options().workload, kOfferedOverCapacity * capacity, restored),
      .window = {initial.start_s, restored.end_s},
      .snapshot_interval_s = runner.Scale(1)};
  ScenarioCluster* cluster = nullptr;
  changing.prepare = [&](ScenarioCluster& started_cluster) {
    cluster = &started_cluster;
    return absl::OkStatus();
  };
  bool is_killed = false;
  std::optional<absl::Status> start_status;
  changing.on_snapshot = [&](const ServerSnapshot& snapshot) {
    if (snapshot.time_s >= shrinking.start_s &&
        !std::exchange(is_killed, true)) {
      cluster->StopNode(role, SIGKILL);
    }
    if (snapshot.time_s >= growing.start_s && !start_status) {
      start_status = cluster->StartNode(role).status();
    }
  };
  changing.inspect = [&](const Deployment& /*deployment*/) {
    return start_status.value_or(absl::OkStatus());
  };
  ASSIGN_OR_RETURN(const CaseResult result,
                   runner.RunCase(std::move(changing)));

  const auto report_phase = [&](const std::string& name, Window window) {
    RequestTotals totals = result.Summarize(window).SumTenants();
    runner.AddFigure(
        role + ", " + name,
        json::object{
            {"admitted_tokens_per_s",
             totals.output_token_count / window.GetSeconds()},
            {"good_fraction_of_admitted", totals.GetAdmittedGoodFraction()},
            {"verdicts", json::value_from(totals.verdict_counts)}});
    return totals;
  };
  const RequestTotals initial_totals = report_phase("two nodes", initial);
  report_phase("10 s from the kill", shrinking);
  const RequestTotals reduced_totals = report_phase("one node", reduced);
  report_phase("10 s from the start", growing);
  const RequestTotals restored_totals =
      report_phase("two nodes again", restored);
  runner.ExpectAtLeast(role + ": good fraction of admitted, one node",
                       reduced_totals.GetAdmittedGoodFraction(),
                       kMinGoodFraction);
  runner.ExpectAtLeast(role + ": good fraction of admitted, two nodes again",
                       restored_totals.GetAdmittedGoodFraction(),
                       kMinGoodFraction);
  runner.ExpectAtLeast(role + ": restored goodput over initial throughput",
                       Divide(restored_totals.good_token_count,
                              initial_totals.output_token_count),
                       0.9);
  return absl::OkStatus();
}

}  // namespace

absl::Status RunMembership(ScenarioRunner& runner) {
  ASSIGN_OR_RETURN(const double capacity, runner.GetCapacity({}));
  const std::map<std::string, ClusterSpec> specs_by_role = {
      {"expert-host", ClusterSpec::WithHosts(2)},
      {"orchestrator", {.flags = {"--orchestrators=2"}}}};
  for (const auto& [role, spec] : specs_by_role) {
    if (!runner.IsSelected(role)) continue;
    RETURN_IF_ERROR(RunMembershipCase(runner, capacity, role, spec));
  }
  return absl::OkStatus();
}

}  // namespace moeserve::bench
