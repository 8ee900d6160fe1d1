#include "controller/traffic_window.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace moeserve {
namespace {

constexpr double kSnapshotIntervalSeconds = 5;
// Bounds the rates of a gateway that has just connected.
constexpr double kMinWindowSeconds = 1;

bool IsSameProcess(const NodeRecord* node, const wire::Heartbeat& snapshot) {
  return node != nullptr &&
         node->heartbeat.process_id() == snapshot.process_id();
}

// Returns a function from the getter of a counter to that counter's rate.
template <typename Report>
auto MakeRateGetter(const Report& start, const Report& end, double seconds) {
  return [&start, &end, seconds](uint64_t (Report::*get_count)() const) {
    return ((end.*get_count)() - (start.*get_count)()) / seconds;
  };
}

void AddHistogramIncrease(const wire::Histogram& start,
                          const wire::Histogram& end, wire::Histogram& sum) {
  if (sum.bucket_counts().empty()) {
    *sum.mutable_upper_bounds() = end.upper_bounds();
    sum.mutable_bucket_counts()->Resize(end.bucket_counts_size(), 0);
  }
  const int bucket_count = sum.bucket_counts_size();
  if (start.bucket_counts_size() != bucket_count ||
      end.bucket_counts_size() != bucket_count) {
    return;
  }
  for (int index = 0; index < bucket_count; ++index) {
    (*sum.mutable_bucket_counts())[index] +=
        end.bucket_counts(index) - start.bucket_counts(index);
  }
  sum.set_sum(sum.sum() + end.sum() - start.sum());
}

uint64_t CountSamples(const wire::Histogram& histogram) {
  return std::reduce(histogram.bucket_counts().begin(),
                     histogram.bucket_counts().end());
}

void AddVerdictRates(const wire::VerdictReport& start,
                     const wire::VerdictReport& end, double seconds,
                     wire::TrafficSummary& sum) {
  using Report = wire::VerdictReport;
  const auto get_rate = MakeRateGetter(start, end, seconds);
  sum.set_good_per_second(sum.good_per_second() +
                          get_rate(&Report::good_total));
  sum.set_late_first_token_per_second(
      sum.late_first_token_per_second() +
      get_rate(&Report::late_first_token_total));
  sum.set_late_gaps_per_second(sum.late_gaps_per_second() +
                               get_rate(&Report::late_gaps_total));
  sum.set_failed_per_second(sum.failed_per_second() +
                            get_rate(&Report::failed_total));
}

// Adds the fields that gateways and tenants have in common.
template <typename Report, typename Summary>
void AddRequestRates(const Report& start, const Report& end, double seconds,
                     Summary& sum) {
  const auto get_rate = MakeRateGetter(start, end, seconds);
  sum.set_stream_count(sum.stream_count() + end.stream_count());
  sum.set_accepted_per_second(sum.accepted_per_second() +
                              get_rate(&Report::accepted_requests_total));
  sum.set_throttled_per_second(sum.throttled_per_second() +
                               get_rate(&Report::throttled_requests_total));
  sum.set_refused_per_second(sum.refused_per_second() +
                             get_rate(&Report::refused_requests_total));
  sum.set_denied_per_second(sum.denied_per_second() +
                            get_rate(&Report::denied_requests_total));
}

}  // namespace

void TrafficWindow::UpdateSnapshots() {
  std::erase_if(snapshots_, [this](const auto& entry) {
    return !IsSameProcess(membership_.FindNode(entry.first),
                          entry.second.window_start);
  });
  bool has_short_window = false;
  for (const auto& [address, node] : membership_.nodes()) {
    if (!node.HasRole(wire::ROLE_GATEWAY)) continue;
    if (!node.is_connected) {
      has_short_window |= node.member.state() == wire::MEMBER_STATE_ACTIVE;
      continue;
    }
    const auto [entry, is_new] = snapshots_.try_emplace(address);
    auto& [start, next_start] = entry->second;
    if (is_new) {
      start = next_start = node.heartbeat;
    } else if (node.heartbeat.uptime_seconds() - next_start.uptime_seconds() >=
               kSnapshotIntervalSeconds) {
      start = std::exchange(next_start, node.heartbeat);
      is_complete_ = true;  // Even if another gateway keeps restarting.
    }
    has_short_window |=
        node.heartbeat.uptime_seconds() - start.uptime_seconds() <
        kMinWindowSeconds;
  }
  is_complete_ |= !snapshots_.empty() && !has_short_window;
}

std::vector<TrafficWindow::Interval> TrafficWindow::ListIntervals() const {
  std::vector<Interval> intervals;
  for (const auto& [address, snapshots] : snapshots_) {
    const NodeRecord* node = membership_.FindNode(address);
    const wire::Heartbeat& start = snapshots.window_start;
    if (!IsSameProcess(node, start) || !node->is_connected) continue;
    intervals.push_back(
        {start, node->heartbeat,
         std::max(kMinWindowSeconds,
                  node->heartbeat.uptime_seconds() - start.uptime_seconds())});
  }
  return intervals;
}

wire::TrafficSummary TrafficWindow::SummarizeTraffic() const {
  using Report = wire::GatewayReport;
  wire::TrafficSummary sum;
  double late_first_token_count = 0;
  for (const Interval& interval : ListIntervals()) {
    const Report& start = interval.start.gateway();
    const Report& end = interval.end.gateway();
    const double seconds = interval.seconds;
    const auto get_rate = MakeRateGetter(start, end, seconds);
    AddRequestRates(start, end, seconds, sum);
    AddVerdictRates(start.verdicts(), end.verdicts(), seconds, sum);
    sum.set_tokens_per_second(sum.tokens_per_second() +
                              get_rate(&Report::completion_tokens_total));
    AddHistogramIncrease(start.first_token_seconds(), end.first_token_seconds(),
                         *sum.mutable_first_token_seconds());
    AddHistogramIncrease(start.token_gap_seconds(), end.token_gap_seconds(),
                         *sum.mutable_token_gap_seconds());
    sum.set_generating_stream_count(sum.generating_stream_count() +
                                    end.generating_stream_count());
    late_first_token_count +=
        end.late_first_tokens_total() - start.late_first_tokens_total();
  }
  const double total_rate = sum.good_per_second() +
                            sum.late_first_token_per_second() +
                            sum.late_gaps_per_second() +
                            sum.failed_per_second() + sum.refused_per_second();
  if (total_rate > 0) sum.set_good_fraction(sum.good_per_second() / total_rate);
  if (const uint64_t count = CountSamples(sum.first_token_seconds())) {
    sum.set_late_first_token_fraction(late_first_token_count / count);
  }
  if (const uint64_t count = CountSamples(sum.token_gap_seconds())) {
    sum.set_mean_gap_seconds(sum.token_gap_seconds().sum() / count);
  }
  sum.set_is_incomplete(!is_complete_);
  return sum;
}

std::vector<wire::TenantSummary> TrafficWindow::SummarizeTenants() const {
  using Report = wire::TenantReport;
  std::map<std::string, wire::TenantSummary> sums;
  for (const auto& [name, total] : membership_.tenants().sums()) {
    if (total.stream_count() > 0) {
      sums[name].set_stream_count(total.stream_count());
    }
  }
  const Report& zero = Report::default_instance();
  for (const Interval& interval : ListIntervals()) {
    for (const auto& [name, increase] :
         membership_.tenants().SumIncreases(interval.start.member().address(),
                                            interval.start.uptime_seconds())) {
      const auto get_rate = MakeRateGetter(zero, increase, interval.seconds);
      wire::TenantSummary& sum = sums[name];
      AddRequestRates(zero, increase, interval.seconds, sum);
      sum.set_expert_calls_per_second(sum.expert_calls_per_second() +
                                      get_rate(&Report::expert_calls_total));
    }
  }
  std::vector<wire::TenantSummary> tenants;
  for (auto& [name, sum] : sums) {
    if (sum.ByteSizeLong() == 0) continue;  // All fields are zero.
    sum.set_name(name);
    tenants.push_back(std::move(sum));
  }
  return tenants;
}

}  // namespace moeserve
