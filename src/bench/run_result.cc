#include "bench/run_result.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "base/status_macros.h"

namespace moeserve::bench {

namespace {

constexpr size_t kMaxListedViolationCount = 10;
constexpr size_t kMaxListedStallCount = 10'000;

template <typename Function>
void ForEachUsageField(Function function) {
  boost::mp11::mp_for_each<
      boost::describe::describe_members<Usage, boost::describe::mod_public>>(
      function);
}

// Totals only grow, so the smallest reading is the earliest one, and the
// largest the latest.
void MergeReadings(std::vector<Usage>& merged, const std::vector<Usage>& other,
                   bool keeps_largest) {
  merged.resize(std::min(merged.size(), other.size()));
  for (size_t tenant = 0; tenant < merged.size(); ++tenant) {
    ForEachUsageField([&](auto field) {
      int64_t& value = merged[tenant].*field.pointer;
      const int64_t other_value = other[tenant].*field.pointer;
      if ((other_value > value) == keeps_largest) value = other_value;
    });
  }
}

template <typename Element>
void Append(std::vector<Element>& elements,
            const std::vector<Element>& addition) {
  elements.insert(elements.end(), addition.begin(), addition.end());
}

}  // namespace

void ListViolation(const RequestRecord& record, RunResult& result) {
  if (record.violation.empty() ||
      result.violations.size() >= kMaxListedViolationCount) {
    return;
  }
  result.violations.push_back(fmt::format(
      "request {} of tenant {} with seed {}: {}", record.id,
      record.request.tenant, record.request.seed, record.violation));
}

void ListStalls(const RequestRecord& record, RunResult& result) {
  if (result.stalls.size() >= kMaxListedStallCount) return;
  Append(result.stalls, FindStalls(record, result.settings.start_time));
}

std::string FormatRunResult(const RunResult& result) {
  return json::serialize(json::value_from(result)) + "\n";
}

absl::StatusOr<RunResult> ParseRunResult(std::string_view text) {
  ASSIGN_OR_RETURN(const json::value root, ParseJson(text));
  return ConvertJson<RunResult>(root, "the result file");
}

absl::StatusOr<RunResult> MergeRunResults(std::vector<RunResult> shards) {
  std::sort(shards.begin(), shards.end(),
            [](const RunResult& left, const RunResult& right) {
              return left.shard_indexes < right.shard_indexes;
            });
  RunResult merged = std::move(shards.front());  // Has the server's figures.
  const json::value settings = json::value_from(merged.settings);
  for (size_t i = 1; i < shards.size(); ++i) {
    const RunResult& shard = shards[i];
    if (json::value_from(shard.settings) != settings) {
      return absl::InvalidArgumentError(
          fmt::format("shards must have equal settings; got {} and {}",
                      json::serialize(settings),
                      json::serialize(json::value_from(shard.settings))));
    }
    merged.shard_indexes.insert(merged.shard_indexes.end(),
                                shard.shard_indexes.begin(),
                                shard.shard_indexes.end());
    merged.was_stopped_early |= shard.was_stopped_early;
    AddTotals(merged.totals, shard.totals);
    merged.client_cpu_seconds += shard.client_cpu_seconds;
    Append(merged.violations, shard.violations);
    Append(merged.errors, shard.errors);
    Append(merged.check_errors, shard.check_errors);
    Append(merged.stalls, shard.stalls);
    Append(merged.unverified_streams, shard.unverified_streams);
    MergeReadings(merged.usage_before, shard.usage_before, false);
    MergeReadings(merged.usage_after, shard.usage_after, true);
    merged.executed_call_count =
        std::max(merged.executed_call_count, shard.executed_call_count);
  }
  std::vector<int> expected_indexes(merged.shard_indexes.size());
  std::iota(expected_indexes.begin(), expected_indexes.end(), 0);
  if (merged.shard_indexes != expected_indexes ||
      std::ssize(expected_indexes) != merged.settings.shard_count) {
    return absl::InvalidArgumentError(fmt::format(
        "expected each of {} shards once; got the shards {}",
        merged.settings.shard_count, fmt::join(merged.shard_indexes, ", ")));
  }
  return merged;
}

std::vector<std::string> CheckUsageTotals(const RunResult& result) {
  std::vector<std::string> violations;
  if (std::ssize(result.shard_indexes) != result.settings.shard_count) {
    return violations;
  }
  const size_t tenant_count =
      std::min({result.totals.tenants.size(), result.usage_before.size(),
                result.usage_after.size()});
  for (size_t index = 0; index < tenant_count; ++index) {
    const TenantTotals& tenant = result.totals.tenants[index];
    ForEachUsageField([&](auto field) {
      const int64_t expected = tenant.billed.*field.pointer;
      const int64_t actual = result.usage_after[index].*field.pointer -
                             result.usage_before[index].*field.pointer;
      if (actual == expected) return;
      if (actual > expected && tenant.unaccounted_count > 0) return;
      violations.push_back(
          fmt::format("tenant {}: /v1/usage {} must grow by {}; got {}", index,
                      field.name, expected, actual));
    });
  }
  return violations;
}

RunConditions EvaluateConditions(const RunResult& result) {
  RunConditions conditions;
  RequestTotals pooled;
  const auto include = [&](const RequestTotals& tenant) {
    conditions.worst_tenant_good_fraction = std::min(
        conditions.worst_tenant_good_fraction, tenant.GetGoodFraction());
  };
  for (const TenantTotals& tenant : result.totals.tenants) {
    if (tenant.measured.request_count < kMinTenantRequestCount) {
      AddTotals(pooled, tenant.measured);
    } else {
      include(tenant.measured);
    }
  }
  if (pooled.request_count > 0) include(pooled);

  const RequestTotals all = result.totals.SumTenants();
  conditions.has_enough_good_requests =
      !result.was_stopped_early && all.GetGoodFraction() >= kMinGoodFraction;
  conditions.is_p99_gap_within_limit =
      all.gap.GetPercentileMs(99) <= 2 * result.settings.gap_limit_ms;
  conditions.are_all_tenants_served =
      conditions.worst_tenant_good_fraction >= kMinTenantGoodFraction;
  // Rounding may shorten a window of exactly the minimum.
  conditions.is_long_enough =
      result.settings.window.GetSeconds() > kMinMeasuredSeconds - 1e-6 &&
      all.GetCount(Verdict::kUnfinished) == 0;
  conditions.violation_count = std::ssize(CheckUsageTotals(result));
  for (const auto& [kind, count] : result.totals.violation_counts) {
    conditions.violation_count += count;
  }
  conditions.are_checks_complete =
      result.check_errors.empty() && result.unverified_streams.empty();
  return conditions;
}

}  // namespace moeserve::bench
