#include "bench/run_totals.h"

#include <algorithm>
#include <cmath>

#include "absl/strings/ascii.h"
#include "bench/server_stats.h"

namespace moeserve::bench {

namespace {

constexpr size_t kMaxDistinctErrorCount = 50;

template <typename Element>
Element& GetOrAppend(std::vector<Element>& elements, double position) {
  const auto index = static_cast<size_t>(std::max(position, 0.0));
  if (index >= elements.size()) elements.resize(index + 1);
  return elements[index];
}

bool HasServerGaps(const RequestRecord& record) {
  return record.is_streaming && record.request.read_delay_ms == 0;
}

// Returns the length of the gap that no token ended, or 0 if there is none.
double GetOpenGapSeconds(const RequestRecord& record) {
  const std::vector<double>& times = record.token_times_s;
  return !times.empty() && std::ssize(times) < record.request.max_tokens
             ? record.end_time_s - times.back()
             : 0;
}

// Replaces each number after the first colon by N, which keeps an HTTP status.
std::string MaskNumbers(std::string_view error) {
  std::string masked;
  bool is_after_colon = false;
  for (const char character : error) {
    is_after_colon |= character == ':';
    if (!is_after_colon || !absl::ascii_isdigit(character)) {
      masked += character;
    } else if (!masked.ends_with('N')) {
      masked += 'N';
    }
  }
  return masked;
}

void CountError(std::string_view error,
                std::map<std::string, int64_t>& counts) {
  const std::string key = MaskNumbers(error);
  ++counts[counts.size() < kMaxDistinctErrorCount || counts.contains(key)
               ? key
               : "other"];
}

void AddMeasuredRequest(const RequestRecord& record, Verdict verdict,
                        RequestTotals& totals) {
  const int64_t token_count = record.GetOutputTokenCount();
  ++totals.request_count;
  ++totals.verdict_counts[GetVerdictName(verdict)];
  totals.output_token_count += token_count;
  if (verdict == Verdict::kGood) totals.good_token_count += token_count;
  totals.cut_off_count += record.is_cut_off;
  if (record.is_cut_off && verdict == Verdict::kGood) {
    totals.cut_off_token_count += record.request.max_tokens - token_count;
  }
  totals.offered_prompt_token_count += std::ssize(record.request.prompt);
  if (record.http_status == 200 || !record.id.empty()) {
    ++totals.admitted_count;
    totals.admitted_prompt_token_count += std::ssize(record.request.prompt);
  }
  if (record.usage) {
    AddTotals(totals.usage, *record.usage);
    totals.reusable_token_count += record.request.reusable_token_count;
    totals.reused_token_count += std::min(record.request.reusable_token_count,
                                          record.usage->cached_tokens);
  }
  if (verdict == Verdict::kThrottled || verdict == Verdict::kOverloaded) {
    totals.refusal.Record(record.end_time_s - record.request.arrival_s);
  }
  const std::vector<double>& times = record.token_times_s;
  if (times.empty()) return;
  totals.first_token.Record(times.front() - record.request.arrival_s);
  if (!HasServerGaps(record) || token_count < 2) return;
  totals.mean_gap.Record((times.back() - times.front()) / (token_count - 1));
  for (size_t i = 1; i < times.size(); ++i) {
    totals.gap.Record(times[i] - times[i - 1]);
  }
}

void AddPhases(const RequestRecord& record,
               std::map<std::string, Histogram>& phases) {
  const std::vector<double>& times = record.token_times_s;
  if (record.outcome != Outcome::kCompleted || record.resume_count > 0 ||
      !HasServerGaps(record) || times.size() < 2) {
    return;
  }
  phases["connect"].Record(record.connect_time_s - record.send_time_s);
  phases["header"].Record(record.header_time_s - record.connect_time_s);
  phases["first_token"].Record(times[0] - record.header_time_s);
  phases["second_token"].Record(times[1] - times[0]);
  phases["other_tokens"].Record(times.back() - times[1]);
  phases["terminal_event"].Record(record.end_time_s - times.back());
}

void AddToTimeSeries(const RequestRecord& record, Verdict verdict,
                     Window window, RunTotals& totals) {
  SecondTotals& arrival = GetOrAppend(totals.seconds, record.request.arrival_s);
  ++arrival.arrival_count;
  arrival.good_count += verdict == Verdict::kGood;
  if (verdict != Verdict::kGood) ++arrival.miss_counts[GetVerdictName(verdict)];
  if (record.http_status == 200) {
    for (int second = static_cast<int>(std::ceil(record.send_time_s));
         second < record.end_time_s; ++second) {
      ++GetOrAppend(totals.seconds, second).stream_count;
    }
  }
  const auto add_tokens = [&](double time_s, int64_t count) {
    GetOrAppend(totals.seconds, time_s).token_count += count;
    if (!window.Contains(time_s)) return;
    totals.window_token_count += count;
    if (verdict == Verdict::kGood) totals.window_good_token_count += count;
  };
  const std::vector<double>& times = record.token_times_s;
  for (size_t i = 0; i < times.size(); ++i) {
    add_tokens(times[i], 1);
    if (i > 0 && HasServerGaps(record)) {
      GetOrAppend(totals.seconds, times[i]).gap.Record(times[i] - times[i - 1]);
    }
  }
  if (HasServerGaps(record) && GetOpenGapSeconds(record) > kMaxGapSeconds) {
    GetOrAppend(totals.seconds, record.end_time_s)
        .gap.Record(GetOpenGapSeconds(record));
  }
  // Tokens that had no event of their own.
  add_tokens(record.end_time_s,
             record.GetOutputTokenCount() - std::ssize(times));
}

}  // namespace

int64_t RequestTotals::GetCount(Verdict verdict) const {
  const auto entry = verdict_counts.find(GetVerdictName(verdict));
  return entry == verdict_counts.end() ? 0 : entry->second;
}

double RequestTotals::GetGoodFraction() const {
  if (request_count == 0) return 0;
  return static_cast<double>(GetCount(Verdict::kGood) +
                             GetCount(Verdict::kUnfinished)) /
         request_count;
}

double RequestTotals::GetAdmittedGoodFraction() const {
  return Divide(GetCount(Verdict::kGood),
                request_count - GetCount(Verdict::kOverloaded));
}

RequestTotals RunTotals::SumTenants(size_t first_tenant,
                                    size_t end_tenant) const {
  RequestTotals sum;
  for (size_t i = first_tenant; i < std::min(end_tenant, tenants.size()); ++i) {
    AddTotals(sum, tenants[i].measured);
  }
  return sum;
}

std::vector<Stall> FindStalls(const RequestRecord& record, double start_time) {
  std::vector<Stall> stalls;
  if (!HasServerGaps(record)) return stalls;
  const std::vector<double>& times = record.token_times_s;
  for (int64_t index = 1; index <= std::ssize(times); ++index) {
    const double gap_s = index < std::ssize(times)
                             ? times[index] - times[index - 1]
                             : GetOpenGapSeconds(record);
    if (gap_s <= kMaxGapSeconds) continue;
    stalls.push_back({.request_id = record.id,
                      .server_address = record.server_address,
                      .start_time = start_time + times[index - 1],
                      .gap_ms = gap_s * 1e3,
                      .token_index = index,
                      .prompt_tokens = std::ssize(record.request.prompt),
                      .max_tokens = record.request.max_tokens,
                      .resume_count = record.resume_count});
  }
  return stalls;
}

void AddCheckResults(const RequestRecord& record, RunTotals& totals) {
  totals.verified_request_count += record.is_verified;
  totals.verified_token_count += record.is_verified ? record.tokens.size() : 0;
  if (record.violation.empty()) return;
  ++totals.violation_counts[GetViolationKindName(record.violation_kind)];
}

RunTotals SummarizeRecords(const std::vector<RequestRecord>& records,
                           Window window, double mean_gap_limit_s) {
  RunTotals totals;
  for (const RequestRecord& record : records) {
    const Verdict verdict = ClassifyRequest(record, mean_gap_limit_s);
    TenantTotals& tenant = GetOrAppend(totals.tenants, record.request.tenant);
    if (window.Contains(record.request.arrival_s)) {
      AddMeasuredRequest(record, verdict, tenant.measured);
      AddPhases(record, totals.phases);
    }
    if (record.usage) AddTotals(tenant.billed, *record.usage);
    tenant.unaccounted_count += record.id.empty() && (record.http_status == 0 ||
                                                      record.resume_count > 0);
    AddToTimeSeries(record, verdict, window, totals);
    totals.send_lag.Record(record.send_time_s - record.request.arrival_s);
    totals.received_token_count += record.GetOutputTokenCount();
    totals.resume_count += record.resume_count;
    if (!record.error.empty()) CountError(record.error, totals.error_counts);
    AddCheckResults(record, totals);
  }
  return totals;
}

}  // namespace moeserve::bench
