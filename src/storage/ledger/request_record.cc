#include "storage/ledger/request_record.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/json/value.hpp>
#include <chrono>

#include "absl/strings/ascii.h"
#include "absl/time/time.h"
#include "base/crypto.h"

namespace moeserve {

std::string_view GetStatusName(RequestStatus status) {
  constexpr std::array kNames = {"running", "completed", "cancelled", "failed"};
  return kNames[static_cast<int>(status)];
}

RequestStatus ParseStatusName(std::string_view name) {
  for (const RequestStatus status :
       {RequestStatus::kCompleted, RequestStatus::kCancelled,
        RequestStatus::kFailed}) {
    if (name == GetStatusName(status)) return status;
  }
  return RequestStatus::kRunning;
}

Usage& Usage::operator+=(const Usage& other) {
  requests += other.requests;
  prompt_tokens += other.prompt_tokens;
  cached_tokens += other.cached_tokens;
  completion_tokens += other.completion_tokens;
  expert_calls += other.expert_calls;
  return *this;
}

std::string GenerateRequestId(std::string_view prefix) {
  const auto time = std::chrono::duration_cast<std::chrono::milliseconds>(
      std::chrono::system_clock::now().time_since_epoch());
  return fmt::format("{}{:012x}{}", prefix, time.count(),
                     GenerateRandomHex(10));
}

std::string FormatUnixTime(int64_t unix_time) {
  return absl::FormatTime("%FT%TZ", absl::FromUnixSeconds(unix_time),
                          absl::UTCTimeZone());
}

boost::json::object BuildRequestRow(const RequestRecord& record) {
  const auto convert_text = [](const std::string& text) {
    return text.empty() ? boost::json::value() : boost::json::value(text);
  };
  return {{"id", record.id},
          {"created_at", FormatUnixTime(record.created_time)},
          {"key_id", convert_text(record.key_id)},
          {"status", GetStatusName(record.status)},
          {"prompt_tokens", record.usage.prompt_tokens},
          {"cached_tokens", record.usage.cached_tokens},
          {"completion_tokens", record.usage.completion_tokens},
          {"expert_calls", record.usage.expert_calls},
          {"error_code", convert_text(record.error.code)}};
}

std::string RequestPage::FormatRetentionWarning() const {
  return fmt::format(
      "requests created before {} are past retention and may be missing; "
      "usage totals still include them",
      FormatUnixTime(deleted_before.value()));
}

bool IsValidRequestId(std::string_view id) {
  return !id.empty() && id.size() <= 64 &&
         std::ranges::all_of(id, [](char character) {
           return absl::ascii_isalnum(character) || character == '-' ||
                  character == '_';
         });
}

}  // namespace moeserve
