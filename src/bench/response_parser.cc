#include "bench/response_parser.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace moeserve::bench {

namespace {

constexpr std::string_view kDataField = "data:";
constexpr size_t kMaxQuotedLength = 200;

int64_t GetCount(const json::value& root, std::string_view path) {
  return static_cast<int64_t>(
      std::clamp(GetJsonNumber(root, path), -1e18, 1e18));
}

std::string_view Trim(std::string_view text) {
  while (text.starts_with(' ')) text.remove_prefix(1);
  while (text.ends_with('\r')) text.remove_suffix(1);
  return text;
}

}  // namespace

Usage ParseUsage(const json::value& usage) {
  const char* cached_path = FindJson(usage, "/cached_tokens") != nullptr
                                ? "/cached_tokens"
                                : "/prompt_tokens_details/cached_tokens";
  const bool is_total = FindJson(usage, "/requests") != nullptr;
  return {.requests = is_total ? GetCount(usage, "/requests") : 1,
          .prompt_tokens = GetCount(usage, "/prompt_tokens"),
          .cached_tokens = GetCount(usage, cached_path),
          .completion_tokens = GetCount(usage, "/completion_tokens"),
          .expert_calls = GetCount(usage, "/expert_calls")};
}

void ResponseParser::ConsumeEvents(std::string& text, double now_s) {
  size_t start = 0;
  for (size_t end = 0; (end = text.find('\n', start)) != std::string::npos;
       start = end + 1) {
    const std::string_view line(text.data() + start, end - start);
    if (line.starts_with(kDataField)) {
      ParseEvent(Trim(line.substr(kDataField.size())), now_s);
    }
  }
  text.erase(0, start);
}

void ResponseParser::ParseResponse(int http_status, std::string_view body,
                                   double now_s) {
  const absl::StatusOr<json::value> response = ParseJson(body);
  const json::value* choice =
      response.ok() ? FindJson(*response, "/choices/0") : nullptr;
  if (http_status != 200 || choice == nullptr) {
    record_.outcome = http_status == 429   ? Outcome::kThrottled
                      : http_status == 503 ? Outcome::kOverloaded
                                           : Outcome::kError;
    const std::string_view message =
        response.ok() ? GetJsonString(*response, "/error/message") : "";
    record_.error = fmt::format(
        "status {}: {}", http_status,
        (message.empty() ? body : message).substr(0, kMaxQuotedLength));
    return;
  }
  AppendTokens(*choice, now_s);
  has_finish_reason_ = FindJson(*choice, "/finish_reason") != nullptr;
  if (const json::value* usage = FindJson(*response, "/usage")) {
    record_.usage = ParseUsage(*usage);
  }
  Complete();
}

void ResponseParser::ParseEvent(std::string_view data, double now_s) {
  if (record_.outcome == Outcome::kCancelled) return;
  if (record_.outcome != Outcome::kPending) {
    if (is_strict_ && data != "[DONE]") {
      record_.AddViolation("an event follows the terminal event");
    }
    return;
  }
  if (data == "[DONE]") return Complete();

  // A token's chunk fits these buffers, so parsing it allocates nothing.
  std::array<unsigned char, 4096> storage;
  json::monotonic_resource resource(storage.data(), storage.size());
  json::error_code error;
  const json::value chunk = json::parse(data, error, &resource);
  if (error || !chunk.is_object()) {
    record_.outcome = Outcome::kError;
    record_.error = fmt::format("an event is not a JSON object: {}",
                                data.substr(0, kMaxQuotedLength));
    if (is_strict_) record_.AddViolation(record_.error);
    return;
  }
  ParseChunk(chunk, now_s);
  const int cancel_count = record_.request.cancel_after_tokens;
  if (record_.outcome == Outcome::kPending && cancel_count >= 0 &&
      cancel_count < record_.request.max_tokens &&
      std::ssize(record_.token_times_s) >= cancel_count) {
    record_.outcome = Outcome::kCancelled;
  }
}

void ResponseParser::ParseChunk(const json::value& chunk, double now_s) {
  if (const json::value* error = FindJson(chunk, "/error")) {
    record_.outcome = Outcome::kError;
    record_.error = json::serialize(*error).substr(0, kMaxQuotedLength);
    return;
  }
  if (const json::value* usage = FindJson(chunk, "/usage")) {
    record_.usage = ParseUsage(*usage);
  }
  const json::value* choice = FindJson(chunk, "/choices/0");
  if (choice == nullptr) return;
  const bool is_last = FindJson(*choice, "/finish_reason") != nullptr;
  has_finish_reason_ |= is_last;

  if (!is_strict_) {
    const bool has_text = !GetJsonString(*choice, "/text").empty() ||
                          !GetJsonString(*choice, "/delta/content").empty();
    if (has_text || !(is_last || FindJson(*choice, "/delta/role") != nullptr)) {
      record_.token_times_s.push_back(now_s);
    }
    return;
  }
  if (GetJsonString(chunk, "/id") != record_.id) {
    record_.AddViolation(
        fmt::format("a chunk has the id \"{}\"", GetJsonString(chunk, "/id")));
  }
  const int64_t expected_position = std::ssize(record_.tokens);
  AppendTokens(*choice, now_s);
  const int64_t token_count = std::ssize(record_.tokens) - expected_position;
  const bool has_position = FindJson(chunk, "/position") != nullptr;
  if (token_count != (has_position ? 1 : 0)) {
    record_.AddViolation(fmt::format("a chunk {} a position has {} token ids",
                                     has_position ? "with" : "without",
                                     token_count));
  } else if (has_position &&
             GetCount(chunk, "/position") != expected_position) {
    record_.AddViolation(
        GetCount(chunk, "/position") > expected_position
            ? ViolationKind::kGap
            : ViolationKind::kDuplicate,
        fmt::format("expected position {}; got {}", expected_position,
                    GetCount(chunk, "/position")));
  }
}

void ResponseParser::AppendTokens(const json::value& choice, double now_s) {
  for (const json::value& token : GetJsonArray(choice, "/token_ids")) {
    record_.tokens.push_back(static_cast<TokenId>(GetCount(token, "")));
    record_.token_times_s.push_back(now_s);
  }
  for (const json::value& logprob :
       GetJsonArray(choice, "/logprobs/token_logprobs")) {
    record_.logprobs.push_back(static_cast<float>(GetJsonNumber(logprob, "")));
  }
  for (const json::value& entry : GetJsonArray(choice, "/logprobs/content")) {
    record_.logprobs.push_back(
        static_cast<float>(GetJsonNumber(entry, "/logprob")));
  }
}

void ResponseParser::Complete() {
  record_.outcome = Outcome::kCompleted;
  if (!is_strict_) return;
  if (!has_finish_reason_) {
    record_.AddViolation("the response has no finish_reason");
  }
  // Requests set ignore_eos, and a stop string matches at `max_tokens`.
  if (std::ssize(record_.tokens) != record_.request.max_tokens) {
    record_.AddViolation(fmt::format("expected {} tokens; got {}",
                                     record_.request.max_tokens,
                                     record_.tokens.size()));
  }
}

}  // namespace moeserve::bench
