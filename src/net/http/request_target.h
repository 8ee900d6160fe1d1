#ifndef MOESERVE_NET_HTTP_REQUEST_TARGET_H_
#define MOESERVE_NET_HTTP_REQUEST_TARGET_H_

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"

namespace moeserve {

// The percent-decoded path and query of a request.
struct RequestTarget {
  static absl::StatusOr<RequestTarget> Parse(std::string_view target);

  // Compares the path with a pattern such as "/v1/requests/*/cancel". On a
  // match, returns the segments in the positions of "*".
  std::optional<std::vector<std::string>> Match(std::string_view pattern) const;

  // Returns the first value of the query parameter `name`, or "".
  std::string GetParameter(const std::string& name) const;

  std::vector<std::string> segments;  // None is empty.
  std::map<std::string, std::string> parameters;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_HTTP_REQUEST_TARGET_H_
