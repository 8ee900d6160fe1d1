#include "gateway/api/output_item_id.h"

#include "absl/strings/escaping.h"
#include "absl/strings/numbers.h"
#include "boost/json.hpp"
#include "fmt/format.h"

namespace moeserve {
namespace {

constexpr std::string_view kMessageIdPrefix = "msg_";
constexpr std::string_view kCallIdPrefix = "fc_";
constexpr std::string_view kTrailerIdPrefix = "rs_";

}  // namespace

std::string MakeCallItemId(std::string_view request_id, int call_index) {
  return fmt::format("{}{}_{}", kCallIdPrefix, request_id, call_index);
}

std::optional<std::pair<std::string_view, int>> ParseCallItemId(
    std::string_view id) {
  if (!id.starts_with(kCallIdPrefix)) return std::nullopt;
  id.remove_prefix(kCallIdPrefix.size());
  const size_t separator_index = id.rfind('_');
  int call_index = 0;
  if (separator_index == std::string_view::npos ||
      !absl::SimpleAtoi(std::string(id.substr(separator_index + 1)),
                        &call_index) ||
      call_index < 0) {
    return std::nullopt;
  }
  return std::pair(id.substr(0, separator_index), call_index);
}

std::string MakeMessageId(std::string_view request_id) {
  return fmt::format("{}{}", kMessageIdPrefix, request_id);
}

std::string AppendTextToId(std::string_view id, std::string_view text) {
  return fmt::format("{}.{}", id,
                     absl::WebSafeBase64Escape(
                         boost::json::serialize(boost::json::string(text))));
}

std::string MakeTrailerId(std::string_view message_id, std::string_view text) {
  return fmt::format("{}{}", kTrailerIdPrefix,
                     AppendTextToId(message_id, text));
}

std::optional<std::string> ExtractTextFromId(std::string_view id) {
  const size_t separator_index = id.find('.');
  std::string quoted_text;
  if (separator_index == std::string_view::npos ||
      !absl::WebSafeBase64Unescape(std::string(id.substr(separator_index + 1)),
                                   &quoted_text) ||
      !quoted_text.starts_with('"')) {
    return std::nullopt;
  }
  boost::system::error_code error;
  const boost::json::value text = boost::json::parse(quoted_text, error);
  if (error) return std::nullopt;
  return std::string(text.get_string());
}

std::string_view ExtractRequestId(std::string_view message_id) {
  if (!message_id.starts_with(kMessageIdPrefix)) return "";
  return message_id.substr(kMessageIdPrefix.size());
}

bool IsTrailerId(std::string_view id) {
  return id.starts_with(kTrailerIdPrefix);
}

bool IsTrailerIdOf(std::string_view id, std::string_view message_id) {
  return id.starts_with(fmt::format("{}{}.", kTrailerIdPrefix, message_id));
}

bool MayBeTrailerOf(std::string_view id, std::string_view answer_id) {
  if (!answer_id.starts_with(MakeMessageId("resp-"))) return IsTrailerId(id);
  return IsTrailerIdOf(id, answer_id.substr(0, answer_id.find('.')));
}

}  // namespace moeserve
