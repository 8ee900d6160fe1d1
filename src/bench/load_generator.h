#ifndef MOESERVE_BENCH_LOAD_GENERATOR_H_
#define MOESERVE_BENCH_LOAD_GENERATOR_H_

#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "bench/request_stream.h"
#include "bench/server_selector.h"
#include "bench/service_level.h"

namespace moeserve::bench {

struct Load {
  // Open loop: each request is sent at its arrival time.
  Trace trace;
  // Closed loop: this many clients each send a request when their last ends.
  // They start evenly over the first half of the warm-up.
  int concurrency = 0;
  std::function<TraceRequest(uint64_t index)> generate_request;
};

struct LoadOptions {
  ClientOptions client;
  Routing routing = Routing::kRoundRobin;
  int thread_count = 1;
  Window window;
  double mean_gap_limit_s = 0.05;
};

// Updated several times a second.
struct LoadProgress {
  std::atomic<int64_t> active_count = 0;
  std::atomic<int64_t> active_measured_count = 0;
  std::atomic<int64_t> sent_count = 0;
  std::atomic<int64_t> token_count = 0;
  // Requests that can no longer be good, whether or not they have ended.
  std::atomic<int64_t> miss_count = 0;
  std::atomic<int64_t> measured_miss_count = 0;
};

// Sends a load from its own threads, with time zero at `start_time`. The
// methods are called from one thread.
class LoadGenerator {
 public:
  LoadGenerator(const Deployment& deployment, Load load,
                const LoadOptions& options, TimePoint start_time);
  ~LoadGenerator();

  const LoadProgress& progress() const { return progress_; }

  // Sends no request that arrives after the window. Running ones continue.
  void StopArrivals() { is_arrival_stopped_ = true; }

  // Returns true if every request that will be sent has ended.
  bool IsIdle() const;

  // Disconnects the running requests and returns the records of all that were
  // sent. Call it once.
  std::vector<RequestRecord> Finish();

  // The CPU time of this generator's threads. Valid after Finish().
  double cpu_seconds() const { return cpu_seconds_; }

 private:
  class Worker;

  const Deployment& deployment_;
  const LoadOptions options_;
  const TimePoint start_time_;
  const std::function<TraceRequest(uint64_t)> generate_request_;
  ServerSelector selector_;
  LoadProgress progress_;
  std::atomic<uint64_t> next_request_index_ = 0;
  std::atomic<bool> is_arrival_stopped_ = false;
  std::atomic<double> cpu_seconds_ = 0;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_LOAD_GENERATOR_H_
