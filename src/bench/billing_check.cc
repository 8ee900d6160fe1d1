#include "bench/billing_check.h"

#include <fmt/format.h>

#include <thread>

#include "base/parallel_tasks.h"
#include "base/status_macros.h"
#include "bench/progress.h"
#include "bench/response_parser.h"
#include "model/generation_request.h"

namespace moeserve::bench {

namespace {

constexpr int kConnectionCount = 32;
constexpr std::chrono::milliseconds kUsagePollInterval(200);

// Runs `fetch` for each index below `count`, and stops at the first error.
absl::Status FetchInParallel(size_t count,
                             const std::function<absl::Status(int)>& fetch) {
  if (count == 0) return absl::OkStatus();
  TaskPool pool(kConnectionCount, "fetch");
  return RunTasks(pool, static_cast<int>(count), fetch);
}

// A dead gateway bills only its last checkpoint.
bool MayBillCheckpoint(const RequestRecord& record) {
  return record.outcome == Outcome::kDisconnected ||
         record.outcome == Outcome::kError;
}

// A request can fail before a slow gateway has reported its deliveries: when
// that gateway's lease expires, or when a resume that superseded it ends first.
bool IsAwaitingSettlement(const RequestRecord& record,
                          const json::value& state) {
  const json::value* is_final = FindJson(state, "/usage_is_final");
  if (!record.usage || MayBillCheckpoint(record) ||
      (is_final != nullptr && *is_final == true)) {
    return false;
  }
  return GetJsonString(state, "/error/code") == "gateway_lost" ||
         record.usage->completion_tokens < std::ssize(record.tokens);
}

// Returns IsAwaitingSettlement().
absl::StatusOr<bool> FetchRequestUsage(const Deployment& deployment,
                                       TimePoint deadline,
                                       RequestRecord& record) {
  for (;; std::this_thread::sleep_for(kUsagePollInterval)) {
    const auto state =
        deployment.Fetch(http::verb::get, "/v1/requests/" + record.id,
                         deployment.tenants[record.request.tenant].api_key);
    if (absl::IsNotFound(state.status())) {
      record.AddViolation(ViolationKind::kLostRequest,
                          "the request was accepted, but is not recorded");
      return false;
    }
    if (state.ok() && GetJsonString(*state, "/status") != "running") {
      const json::value* usage = FindJson(*state, "/usage");
      if (usage != nullptr) record.usage = ParseUsage(*usage);
      return IsAwaitingSettlement(record, *state);
    }
    if (Clock::now() < deadline) continue;
    RETURN_IF_ERROR(state.status());
    record.AddViolation(ViolationKind::kLostRequest,
                        "the request is still running");
    return false;
  }
}

struct UnsettledRequest {
  RequestRecord* record = nullptr;
  bool is_awaiting_settlement = false;
  std::optional<Usage> first_usage;
  TimePoint first_read_time;
  TimePoint last_read_time;
};

void ReportLateBill(const UnsettledRequest& request, bool is_allowed) {
  RequestRecord& record = *request.record;
  const std::string description = fmt::format(
      "the request ended before its gateway had settled it, with {} of the {} "
      "tokens read; {:.1f} s later it had {}",
      request.first_usage.value_or(Usage()).completion_tokens,
      record.tokens.size(),
      ToSeconds(request.last_read_time - request.first_read_time),
      record.usage.value_or(Usage()).completion_tokens);
  PrintProgress("late bill of {}: {}", record.id, description);
  if (!is_allowed) record.AddViolation(ViolationKind::kWrongBill, description);
}

}  // namespace

void CheckUsage(BillingRates rates, RequestRecord& record) {
  if (record.id.empty()) return;
  if (!record.usage)
    return record.AddViolation(ViolationKind::kWrongBill,
                               "the request has no usage");
  const auto check_range = [&](const char* name, int64_t value, int64_t min,
                               int64_t max) {
    if (value >= min && value <= max) return;
    record.AddViolation(
        ViolationKind::kWrongBill,
        min == max
            ? fmt::format("usage.{} must be {}; got {}", name, min, value)
            : fmt::format("usage.{} must be in [{}, {}]; got {}", name, min,
                          max, value));
  };
  const Usage& usage = *record.usage;
  const int64_t prompt_length = std::ssize(record.request.prompt);
  const int64_t read_count = std::ssize(record.tokens);
  // A terminal event fixes the count. Without one, more tokens may have been
  // in flight.
  const bool has_terminal_event = record.outcome == Outcome::kCompleted ||
                                  record.outcome == Outcome::kError;
  check_range("completion_tokens", usage.completion_tokens,
              MayBillCheckpoint(record) ? 0 : read_count,
              has_terminal_event ? read_count : record.request.max_tokens);
  if (usage.completion_tokens > 0) {
    check_range("prompt_tokens", usage.prompt_tokens, prompt_length,
                prompt_length);
  }
  check_range("cached_tokens", usage.cached_tokens, 0, prompt_length - 1);
  const int64_t expected_calls = rates.CountCalls(
      prompt_length, usage.cached_tokens, usage.completion_tokens);
  check_range("expert_calls", usage.expert_calls, expected_calls,
              expected_calls);
}

absl::Status FetchMissingUsage(const Deployment& deployment,
                               std::vector<RequestRecord>& records,
                               TimePoint deadline, bool allows_late_bills) {
  std::vector<UnsettledRequest> unsettled;
  for (RequestRecord& record : records) {
    if (!record.id.empty() && record.outcome != Outcome::kCompleted) {
      unsettled.push_back({&record});
    }
  }
  // In rounds, so that a lost gateway's requests delay no other's first read.
  for (bool is_reread = false;; is_reread = true) {
    RETURN_IF_ERROR(
        FetchInParallel(unsettled.size(), [&](int index) -> absl::Status {
          if (Clock::now() >= deadline) {
            if (is_reread) return absl::OkStatus();
            return absl::DeadlineExceededError(fmt::format(
                "--check-timeout expired after {} of {} unfinished requests",
                index, unsettled.size()));
          }
          UnsettledRequest& request = unsettled[index];
          ASSIGN_OR_RETURN(
              request.is_awaiting_settlement,
              FetchRequestUsage(deployment, deadline, *request.record));
          request.last_read_time = Clock::now();
          if (!is_reread) {
            request.first_read_time = request.last_read_time;
            request.first_usage = request.record->usage;
          }
          return absl::OkStatus();
        }));
    const bool is_last_round = Clock::now() >= deadline;
    std::erase_if(unsettled, [&](const UnsettledRequest& request) {
      if (request.is_awaiting_settlement && !is_last_round) return false;
      if (is_reread || request.is_awaiting_settlement)
        ReportLateBill(request, allows_late_bills);
      return true;
    });
    if (unsettled.empty()) return absl::OkStatus();
    std::this_thread::sleep_for(kUsagePollInterval);
  }
}

absl::StatusOr<std::vector<Usage>> FetchTenantUsage(
    const Deployment& deployment, int tenant_count, TimePoint deadline) {
  std::vector<Usage> totals(tenant_count);
  RETURN_IF_ERROR(FetchInParallel(tenant_count, [&](int tenant) {
    for (;; std::this_thread::sleep_for(kUsagePollInterval)) {
      const auto usage = deployment.Fetch(http::verb::get, "/v1/usage",
                                          deployment.tenants[tenant].api_key);
      if (usage.ok()) totals[tenant] = ParseUsage(*usage);
      if (usage.ok() || Clock::now() >= deadline) return usage.status();
    }
  }));
  return totals;
}

}  // namespace moeserve::bench
