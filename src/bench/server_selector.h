#ifndef MOESERVE_BENCH_SERVER_SELECTOR_H_
#define MOESERVE_BENCH_SERVER_SELECTOR_H_

#include <mutex>
#include <vector>

namespace moeserve::bench {

enum class Routing {
  kRoundRobin,
  kLeastLoaded,
  // A tenant's own server, or the next ones while it is above a load bound.
  // This lets independent servers reuse their prefix caches.
  kTenant,
};

// Spreads requests over servers, as a load balancer would. Thread-safe.
class ServerSelector {
 public:
  ServerSelector(int server_count, Routing routing)
      : routing_(routing), active_counts_(server_count) {}

  // Returns a server index, which the caller passes to ReleaseServer() later.
  int AcquireServer(int tenant);
  void ReleaseServer(int server_index);

 private:
  int SelectServer(int tenant);

  const Routing routing_;
  std::mutex mutex_;
  std::vector<int> active_counts_;
  int next_index_ = 0;
};

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_SERVER_SELECTOR_H_
