#include "net/rpc/endpoint.h"

#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"

namespace moeserve {

absl::StatusOr<Endpoint> Endpoint::Parse(const std::string& text) {
  const size_t colon_index = text.rfind(':');
  uint32_t port = 0;
  if (colon_index == std::string::npos || colon_index == 0 ||
      text.find_first_of("/ ") < colon_index ||
      !absl::SimpleAtoi(text.substr(colon_index + 1), &port) ||
      port > UINT16_MAX) {
    return absl::InvalidArgumentError(absl::StrCat(
        "address must be HOST:PORT with PORT in [0, 65535]; got '", text, "'"));
  }
  std::string host = text.substr(0, colon_index);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  return Endpoint{host, static_cast<uint16_t>(port)};
}

std::string Endpoint::ToString() const {
  return absl::StrContains(host, ':') ? absl::StrCat("[", host, "]:", port)
                                      : absl::StrCat(host, ":", port);
}

}  // namespace moeserve
