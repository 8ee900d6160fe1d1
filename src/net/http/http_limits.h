#ifndef MOESERVE_NET_HTTP_HTTP_LIMITS_H_
#define MOESERVE_NET_HTTP_HTTP_LIMITS_H_

#include <cstddef>

#include "base/clock.h"

namespace moeserve {

struct HttpLimits {
  // Of the request line and the headers together, and of a trailer.
  size_t max_header_bytes = size_t{16} << 10;
  size_t max_body_bytes = size_t{2} << 20;
  // Incomplete requests and unsent responses of all connections.
  size_t max_buffered_bytes = size_t{256} << 20;
  size_t max_connection_count = 19000;
  // Without a byte of the next request.
  Duration idle_timeout = std::chrono::seconds(75);
  // From the first byte of a request to its last.
  Duration request_timeout = std::chrono::seconds(15);
  // Without an acknowledgement while response bytes are outstanding.
  Duration send_timeout = std::chrono::seconds(60);
};

}  // namespace moeserve

#endif  // MOESERVE_NET_HTTP_HTTP_LIMITS_H_
