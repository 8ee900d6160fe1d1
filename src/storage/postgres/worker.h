#ifndef MOESERVE_STORAGE_POSTGRES_WORKER_H_
#define MOESERVE_STORAGE_POSTGRES_WORKER_H_

#include <boost/asio/io_context.hpp>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>

#include "absl/status/statusor.h"
#include "storage/postgres/connection.h"
#include "storage/postgres/primary_watcher.h"

namespace moeserve::postgres {

// Runs the jobs of one event loop in order, on its own thread and connection.
// A new connection first terminates the server process of the previous one, so
// a statement that timed out can never take effect after a later job. Jobs
// read only replicated commits; see Connection::RequireReplicatedReads().
class Worker {
 public:
  struct Options {
    std::string url;
    std::string name;  // For logs and pg_stat_activity.
    Duration timeout;  // Of a job, from its submission.
    // Runs on the worker's thread for each new connection.
    std::function<absl::Status(Connection&)> prepare_connection;
    // If set, the connection closes after this long without a job.
    std::optional<Duration> idle_timeout;
    // In the first GetTimeout() of an outage, jobs wait for the server to
    // return.
    bool should_wait_for_server = false;
    // If set, replaces a connection whose host is no longer the primary.
    std::shared_ptr<PrimaryWatcher> watcher;
  };

  Worker(boost::asio::io_context& event_loop, Options options);

  // Runs `job` on the worker's thread and then `callback` on the loop, unless
  // the worker is destroyed first. A job that fails with Unavailable runs
  // again on a new connection, so it must be idempotent. Jobs with
  // different `fairness_key`s run round-robin instead of in order.
  // `queue_duration`, which the job has spent in another queue, counts toward
  // its timeout.
  template <typename Value>
  void Submit(std::function<absl::StatusOr<Value>(Connection&)> job,
              std::function<void(absl::StatusOr<Value>)> callback,
              int64_t fairness_key = 0, Duration queue_duration = {}) {
    auto result = std::make_shared<absl::StatusOr<Value>>();
    Enqueue({.run =
                 [result, job = std::move(job)](Connection& connection) {
                   *result = job(connection);
                   return result->status();
                 },
             .on_done =
                 [result, callback = std::move(callback)](absl::Status status) {
                   if (!status.ok()) *result = std::move(status);
                   callback(std::move(*result));
                 },
             .fairness_key = fairness_key,
             .submission_time = Clock::now() - queue_duration});
  }

  // Returns `timeout`, or twice that while the watcher reaches a host: a
  // failover then probably ends the outage. Thread-safe.
  Duration GetTimeout() const;

  // Runs `callback` on the loop, unless the worker is destroyed first.
  void Post(std::function<void()> callback);

  boost::asio::io_context& event_loop() const { return event_loop_; }

 private:
  struct Job {
    std::function<absl::Status(Connection&)> run;
    std::function<void(absl::Status)> on_done;
    int64_t fairness_key = 0;
    TimePoint submission_time;
  };

  void Enqueue(Job job);
  void RunJobs(const std::stop_token& stop_token);
  absl::Status RunAttempts(const Job& job, const std::stop_token& stop_token);
  absl::Status RunJob(const Job& job, const std::stop_token& stop_token);
  absl::StatusOr<Connection> OpenConnection(const std::stop_token& stop_token);
  absl::Status Connect(const std::stop_token& stop_token);
  void LogStateChange(const absl::Status& status);

  boost::asio::io_context& event_loop_;
  const Options options_;
  const std::string application_name_;
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
  std::mutex mutex_;
  std::condition_variable_any job_added_;
  std::deque<Job> jobs_;
  std::optional<Connection> connection_;
  // Of the attempts that have failed since the last success.
  std::optional<TimePoint> first_failure_time_;
  TimePoint last_failure_time_;
  bool is_failing_ = false;
  std::jthread thread_;
};

}  // namespace moeserve::postgres

#endif  // MOESERVE_STORAGE_POSTGRES_WORKER_H_
