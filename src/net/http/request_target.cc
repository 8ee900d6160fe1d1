#include "net/http/request_target.h"

#include <boost/url/parse.hpp>
#include <utility>

#include "absl/strings/str_split.h"

namespace moeserve {

absl::StatusOr<RequestTarget> RequestTarget::Parse(std::string_view target) {
  // RFC 9112 section 3.2: the origin form, or the absolute form of a proxy.
  const auto url = target.starts_with('/')
                       ? boost::urls::parse_origin_form(target)
                       : boost::urls::parse_absolute_uri(target);
  if (!url) {
    return absl::InvalidArgumentError("malformed request target: " +
                                      url.error().message());
  }
  RequestTarget result;
  for (std::string segment : url->segments()) {
    if (!segment.empty()) result.segments.push_back(std::move(segment));
  }
  for (const auto& parameter : url->params()) {
    // Boost.URL reports an empty parameter for "?" and for a trailing "&".
    if (parameter.key.empty() && !parameter.has_value) continue;
    result.parameters.emplace(parameter.key, parameter.value);
  }
  return result;
}

std::optional<std::vector<std::string>> RequestTarget::Match(
    std::string_view pattern) const {
  std::vector<std::string> arguments;
  auto segment = segments.begin();
  for (const absl::string_view expected :
       absl::StrSplit(absl::string_view(pattern.data(), pattern.size()), '/',
                      absl::SkipEmpty())) {
    if (segment == segments.end()) return std::nullopt;
    if (expected == "*") {
      arguments.push_back(*segment);
    } else if (expected != *segment) {
      return std::nullopt;
    }
    ++segment;
  }
  if (segment != segments.end()) return std::nullopt;
  return arguments;
}

std::string RequestTarget::GetParameter(const std::string& name) const {
  const auto entry = parameters.find(name);
  return entry == parameters.end() ? "" : entry->second;
}

}  // namespace moeserve
