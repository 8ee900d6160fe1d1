#ifndef MOESERVE_BENCH_SCENARIOS_REQUEST_FLOOD_H_
#define MOESERVE_BENCH_SCENARIOS_REQUEST_FLOOD_H_

#include <cstdint>
#include <map>
#include <stop_token>

#include "net/client/http_client.h"

namespace moeserve::bench {

// Keeps `connection_count` copies of `request` in flight until `stop`, and
// ignores Retry-After. Returns the number of responses with each HTTP status.
std::map<int, int64_t> FloodServer(const RemoteServer& server,
                                   ClientRequest request, int connection_count,
                                   const std::stop_token& stop);

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_SCENARIOS_REQUEST_FLOOD_H_
