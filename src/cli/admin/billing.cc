#include "cli/admin/billing.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json.hpp>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "absl/time/civil_time.h"
#include "absl/time/time.h"

namespace moeserve {
namespace {

using Amount = __int128;  // Millionths of the currency unit.

constexpr int64_t kMillion = 1'000'000;
constexpr size_t kDecimalCount = 6;
// Smaller numbers are more likely a year or a date such as 20270131.
constexpr int64_t kMinUnixTime = 100'000'000;
// The end of the year 9999. Larger numbers are more likely milliseconds.
constexpr int64_t kMaxUnixTime = 253'402'300'799;

int64_t GetUnixTime(absl::CivilSecond time) {
  return time - absl::CivilSecond(1970);
}

// A credit is rounded like the charge that it cancels.
Amount ComputeAmount(int64_t call_count, int64_t price_millionths) {
  const Amount half = (call_count < 0 ? -kMillion : kMillion) / 2;
  return (Amount{call_count} * price_millionths + half) / kMillion;
}

boost::json::object BuildRow(const std::string& name, const PeriodUsage& usage,
                             std::optional<Amount> amount) {
  boost::json::object row = {{"tenant", name},
                             {"requests", usage.requests},
                             {"prompt_tokens", usage.prompt_tokens},
                             {"cached_tokens", usage.cached_tokens},
                             {"completion_tokens", usage.completion_tokens},
                             {"expert_calls", usage.expert_calls}};
  if (amount.has_value()) {
    const Amount magnitude = std::max(*amount, -*amount);
    row["amount"] = fmt::format("{}{}.{:06}", *amount < 0 ? "-" : "",
                                magnitude / kMillion, magnitude % kMillion);
  }
  row["adjustment_expert_calls"] = usage.adjustment_expert_calls;
  row["period_status"] = usage.GetStatusName();
  return row;
}

}  // namespace

absl::StatusOr<int64_t> ParsePrice(const std::string& text) {
  auto [whole, fraction] = std::pair<std::string, std::string>(
      absl::StrSplit(text, absl::MaxSplits('.', 1)));
  const std::string digits = whole + fraction;
  int64_t price = 0;
  if (!digits.empty() && std::ranges::all_of(digits, absl::ascii_isdigit) &&
      fraction.size() <= kDecimalCount &&
      absl::SimpleAtoi(
          digits + std::string(kDecimalCount - fraction.size(), '0'), &price)) {
    return price;
  }
  return absl::InvalidArgumentError(fmt::format(
      "must be a number such as 0.25, with at most {} decimals; got \"{}\"",
      kDecimalCount, text));
}

absl::StatusOr<int64_t> ParseUnixTime(const std::string& text) {
  int64_t seconds = 0;
  if (absl::SimpleAtoi(text, &seconds) &&
      (seconds == 0 || (seconds >= kMinUnixTime && seconds <= kMaxUnixTime))) {
    return seconds;
  }
  // %Y would read 27-01-31 as a date in the year 27.
  for (const char* format : {"%E4Y-%m-%d", "%E4Y-%m-%d%ET%H:%M:%E*S%Ez",
                             "%E4Y-%m-%d %H:%M:%E*S%Ez"}) {
    absl::Time time;
    if (absl::ParseTime(format, text, &time, nullptr)) {
      return absl::ToUnixSeconds(time);
    }
  }
  return absl::InvalidArgumentError(
      fmt::format("must be Unix seconds, a UTC date such as 2027-01-31, or a "
                  "time such as 2027-01-31T09:00:00+01:00; got \"{}\"",
                  text));
}

absl::StatusOr<Period> ParseMonth(const std::string& text) {
  absl::Time time;
  if (!absl::ParseTime("%E4Y-%m", text, &time, nullptr) ||
      time == absl::InfiniteFuture() || time == absl::InfinitePast()) {
    return absl::InvalidArgumentError(
        fmt::format("must be a month such as 2027-01; got \"{}\"", text));
  }
  const absl::CivilMonth month = absl::ToCivilMonth(time, absl::UTCTimeZone());
  return Period{GetUnixTime(month), GetUnixTime(month + 1)};
}

boost::json::array BuildUsageRows(const std::vector<TenantUsage>& tenants,
                                  std::optional<int64_t> price_millionths,
                                  bool should_add_total) {
  boost::json::array rows;
  PeriodUsage total{.is_final = !tenants.empty()};
  std::optional<Amount> total_amount;
  for (const auto& [name, usage] : tenants) {
    std::optional<Amount> amount;
    if (price_millionths.has_value()) {
      amount = ComputeAmount(usage.expert_calls, *price_millionths);
      total_amount = total_amount.value_or(0) + *amount;
    }
    rows.push_back(BuildRow(name, usage, amount));
    total += usage;
    total.adjustment_expert_calls += usage.adjustment_expert_calls;
    total.is_final = total.is_final && usage.is_final;
  }
  if (should_add_total)
    rows.push_back(BuildRow("(total)", total, total_amount));
  return rows;
}

}  // namespace moeserve
