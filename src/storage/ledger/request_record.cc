#include "storage/ledger/request_record.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <chrono>

#include "absl/strings/ascii.h"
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

bool IsValidRequestId(std::string_view id) {
  return !id.empty() && id.size() <= 64 &&
         std::ranges::all_of(id, [](char character) {
           return absl::ascii_isalnum(character) || character == '-' ||
                  character == '_';
         });
}

}  // namespace moeserve
