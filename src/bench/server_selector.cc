#include "bench/server_selector.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace moeserve::bench {

namespace {

// The bound on a server's requests, relative to the mean.
constexpr double kMaxRelativeLoad = 1.25;

}  // namespace

int ServerSelector::AcquireServer(int tenant) {
  const std::lock_guard lock(mutex_);
  const int index = SelectServer(tenant);
  ++active_counts_[index];
  return index;
}

void ServerSelector::ReleaseServer(int server_index) {
  const std::lock_guard lock(mutex_);
  --active_counts_[server_index];
}

int ServerSelector::SelectServer(int tenant) {
  const int server_count = static_cast<int>(active_counts_.size());
  if (routing_ == Routing::kRoundRobin) {
    return next_index_ = (next_index_ + 1) % server_count;
  }
  if (routing_ == Routing::kLeastLoaded) {
    return std::min_element(active_counts_.begin(), active_counts_.end()) -
           active_counts_.begin();
  }
  const int total_count =
      std::accumulate(active_counts_.begin(), active_counts_.end(), 1);
  const double bound = std::ceil(kMaxRelativeLoad * total_count / server_count);
  int index = tenant % server_count;
  while (active_counts_[index] >= bound) index = (index + 1) % server_count;
  return index;
}

}  // namespace moeserve::bench
