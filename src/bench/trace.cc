#include "bench/trace.h"

#include <fmt/format.h>

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "base/json/json_fields.h"
#include "base/status_macros.h"

namespace moeserve::bench {

namespace {

constexpr double kMaxArrivalSeconds = 7 * 86400;
constexpr double kMaxReadDelayMs = 3600e3;
constexpr int kMaxCount = 1'000'000;

absl::Status CheckRange(const char* name, double value, double min,
                        double max) {
  if (value >= min && value <= max) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("{} must be in [{}, {}]; got {}", name, min, max, value));
}

absl::StatusOr<TraceRequest> ParseRequest(std::string_view line) {
  ASSIGN_OR_RETURN(const json::value root, ParseJson(line));
  TraceRequest request;
  RETURN_IF_ERROR(ReadRequiredField(root, "arrival_s", request.arrival_s));
  RETURN_IF_ERROR(ReadRequiredField(root, "tenant", request.tenant));
  RETURN_IF_ERROR(ReadRequiredField(root, "prompt", request.prompt));
  RETURN_IF_ERROR(ReadRequiredField(root, "max_tokens", request.max_tokens));
  RETURN_IF_ERROR(ReadOptionalField(root, "temperature", request.temperature));
  RETURN_IF_ERROR(ReadOptionalField(root, "seed", request.seed));
  RETURN_IF_ERROR(ReadOptionalField(root, "cancel_after_tokens",
                                    request.cancel_after_tokens));
  RETURN_IF_ERROR(
      ReadOptionalField(root, "read_delay_ms", request.read_delay_ms));
  RETURN_IF_ERROR(ReadOptionalField(root, "open_ended", request.is_open_ended));
  RETURN_IF_ERROR(
      ReadOptionalField(root, "conversation", request.conversation));
  RETURN_IF_ERROR(ReadOptionalField(root, "structured", request.is_structured));
  if (request.is_open_ended && request.conversation >= 0) {
    return absl::InvalidArgumentError(fmt::format(
        "conversation must be omitted if open_ended is true; got {}",
        request.conversation));
  }
  RETURN_IF_ERROR(
      CheckRange("arrival_s", request.arrival_s, 0, kMaxArrivalSeconds));
  RETURN_IF_ERROR(CheckRange("tenant", request.tenant, 0, kMaxCount));
  RETURN_IF_ERROR(CheckRange("max_tokens", request.max_tokens, 1, kMaxCount));
  RETURN_IF_ERROR(
      CheckRange("read_delay_ms", request.read_delay_ms, 0, kMaxReadDelayMs));
  return request;
}

void SortByArrival(Trace& trace) {
  std::stable_sort(trace.begin(), trace.end(),
                   [](const TraceRequest& left, const TraceRequest& right) {
                     return left.arrival_s < right.arrival_s;
                   });
}

}  // namespace

void TraceRequest::PrependTurn(const TraceRequest& previous_turn,
                               std::span<const TokenId> output) {
  prompt.insert(prompt.begin(), output.begin(), output.end());
  prompt.insert(prompt.begin(), previous_turn.prompt.begin(),
                previous_turn.prompt.end());
  reusable_token_count = output.empty()
                             ? previous_turn.reusable_token_count
                             : previous_turn.prompt.size() + output.size() - 1;
}

absl::StatusOr<Trace> ParseTrace(std::string_view text) {
  const absl::string_view lines =
      absl::StripPrefix({text.data(), text.size()}, "\xEF\xBB\xBF");
  Trace trace;
  int line_number = 0;
  for (const absl::string_view line : absl::StrSplit(lines, '\n')) {
    ++line_number;
    if (absl::StripAsciiWhitespace(line).empty()) continue;
    auto request = ParseRequest({line.data(), line.size()});
    if (!request.ok()) {
      return absl::InvalidArgumentError(absl::StrCat(
          "trace line ", line_number, ": ", request.status().message()));
    }
    trace.push_back(*std::move(request));
  }
  SortByArrival(trace);
  return trace;
}

std::string FormatTrace(const Trace& trace) {
  std::string text;
  for (const TraceRequest& request : trace) {
    text += fmt::format(
        R"({{"arrival_s":{},"tenant":{},"prompt":[{}],"max_tokens":{},)"
        R"("temperature":{},"seed":{})",
        request.arrival_s, request.tenant, fmt::join(request.prompt, ","),
        request.max_tokens, request.temperature, request.seed);
    if (request.cancel_after_tokens >= 0) {
      text += fmt::format(R"(,"cancel_after_tokens":{})",
                          request.cancel_after_tokens);
    }
    if (request.read_delay_ms > 0) {
      text += fmt::format(R"(,"read_delay_ms":{})", request.read_delay_ms);
    }
    if (request.is_open_ended) text += R"(,"open_ended":true)";
    if (request.is_structured) text += R"(,"structured":true)";
    if (request.conversation >= 0) {
      text += fmt::format(R"(,"conversation":{})", request.conversation);
    }
    text += "}\n";
  }
  return text;
}

void MergeTraces(Trace& trace, Trace addition, double offset_s) {
  for (TraceRequest& request : addition) {
    request.arrival_s += offset_s;
    trace.push_back(std::move(request));
  }
  SortByArrival(trace);
}

}  // namespace moeserve::bench
