#include "storage/postgres/worker.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <boost/asio/post.hpp>

#include "base/crypto.h"
#include "base/status_macros.h"

namespace moeserve::postgres {
namespace {

constexpr size_t kMaxQueuedJobs = 1024;
// Of a job that the server rejects, or that does not wait for the server.
constexpr int kMaxAttempts = 2;
constexpr Duration kReconnectDelay = std::chrono::milliseconds(100);
// Far above the time of a commit, and below that of a failover.
constexpr Duration kStallDuration = std::chrono::milliseconds(500);

absl::Status TerminatePredecessors(Connection& connection) {
  const std::string predecessors =
      " FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND"
      " application_name = current_setting('application_name')";
  RETURN_IF_ERROR(connection.ExecuteScript(
      "SELECT pg_terminate_backend(pid, 2000)" + predecessors));
  ASSIGN_OR_RETURN(const Result survivors,
                   connection.Execute("SELECT pid" + predecessors));
  if (survivors.GetRowCount() == 0) return absl::OkStatus();
  return absl::UnavailableError(
      "PostgreSQL: the previous connection has not terminated");
}

}  // namespace

Worker::Worker(boost::asio::io_context& event_loop, Options options)
    : event_loop_(event_loop),
      options_(std::move(options)),
      application_name_(
          fmt::format("moeserve-{}-{}", options_.name, GenerateRandomHex(8))),
      thread_([this](const std::stop_token& token) { RunJobs(token); }) {}

void Worker::Post(std::function<void()> callback) {
  boost::asio::post(event_loop_, [lifetime = std::weak_ptr(lifetime_),
                                  callback = std::move(callback)] {
    if (!lifetime.expired()) callback();
  });
}

Duration Worker::GetTimeout() const {
  const bool can_fail_over =
      options_.watcher && options_.watcher->HasRespondingHost();
  return (can_fail_over ? 2 : 1) * options_.timeout;
}

void Worker::Enqueue(Job job) {
  const std::lock_guard lock(mutex_);
  if (jobs_.size() >= kMaxQueuedJobs) {
    Post(std::bind_front(std::move(job.on_done),
                         absl::UnavailableError("the ledger queue is full")));
    return;
  }
  jobs_.push_back(std::move(job));
  job_added_.notify_one();
}

void Worker::RunJobs(const std::stop_token& stop_token) {
  const auto has_job = [this] { return !jobs_.empty(); };
  while (true) {
    std::unique_lock lock(mutex_);
    if (connection_ && options_.idle_timeout &&
        !job_added_.wait_for(lock, stop_token, *options_.idle_timeout,
                             has_job)) {
      lock.unlock();
      if (!connection_->HasRunningAttempt()) connection_.reset();
      continue;
    }
    job_added_.wait(lock, stop_token, has_job);
    if (stop_token.stop_requested()) return;
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    std::stable_partition(jobs_.begin(), jobs_.end(), [&job](const Job& other) {
      return other.fairness_key != job.fairness_key;
    });
    lock.unlock();

    const absl::Status status = RunAttempts(job, stop_token);
    if (!stop_token.stop_requested()) LogStateChange(status);
    Post(std::bind_front(std::exchange(job.on_done, nullptr), status));
  }
}

absl::Status Worker::RunAttempts(const Job& job,
                                 const std::stop_token& stop_token) {
  absl::Status status =
      absl::UnavailableError("PostgreSQL: no reply before the deadline");
  int rejection_count = 0;
  for (int attempt_count = 1;
       Clock::now() < job.submission_time + GetTimeout() &&
       !stop_token.stop_requested();
       ++attempt_count) {
    const TimePoint start_time = Clock::now();
    status = RunJob(job, stop_token);
    if (!absl::IsUnavailable(status)) {
      first_failure_time_.reset();
      break;
    }
    // After a period without jobs, the failure may be that of another outage.
    if (!first_failure_time_ ||
        start_time > last_failure_time_ + options_.timeout)
      first_failure_time_ = start_time;
    last_failure_time_ = Clock::now();
    rejection_count += IsStatementError(status) ? 1 : 0;
    if (attempt_count < kMaxAttempts) continue;
    if (!options_.should_wait_for_server || rejection_count >= kMaxAttempts ||
        last_failure_time_ >= *first_failure_time_ + GetTimeout()) {
      break;
    }
    std::this_thread::sleep_for(kReconnectDelay);
  }
  return status;
}

absl::Status Worker::RunJob(const Job& job, const std::stop_token& stop_token) {
  if (!connection_) RETURN_IF_ERROR(Connect(stop_token));
  connection_->set_deadline(job.submission_time + GetTimeout());
  absl::Status status = job.run(*connection_);
  if (absl::IsUnavailable(status)) connection_.reset();
  return status;
}

absl::StatusOr<Connection> Worker::OpenConnection(
    const std::stop_token& stop_token) {
  if (!options_.watcher ||
      (!first_failure_time_ && options_.watcher->GetTimeline() == 0))
    return Connection::Open(options_.url, application_name_, stop_token);
  ASSIGN_OR_RETURN(ConnectionSettings primary,
                   options_.watcher->WaitForPrimary(stop_token));
  return Connection::Open(std::move(primary), application_name_, stop_token);
}

absl::Status Worker::Connect(const std::stop_token& stop_token) {
  ASSIGN_OR_RETURN(Connection connection, OpenConnection(stop_token));
  connection.set_deadline(Clock::now() + options_.timeout);
  if (options_.watcher) {
    ASSIGN_OR_RETURN(const int64_t timeline, connection.ReadTimeline());
    connection.set_staleness_check([this, timeline](Duration silence_duration) {
      if (silence_duration >= kStallDuration) options_.watcher->Activate();
      return options_.watcher->GetTimeline() > timeline;
    });
  }
  RETURN_IF_ERROR(TerminatePredecessors(connection));
  RETURN_IF_ERROR(options_.prepare_connection(connection));
  connection.RequireReplicatedReads();
  connection_ = std::move(connection);
  return absl::OkStatus();
}

void Worker::LogStateChange(const absl::Status& status) {
  const bool is_failing = !connection_.has_value();
  if (std::exchange(is_failing_, is_failing) == is_failing) return;
  if (is_failing) {
    spdlog::warn("ledger connection {} failed: {}", options_.name,
                 std::string(status.message()));
  } else {
    spdlog::info("ledger connection {} recovered", options_.name);
  }
}

}  // namespace moeserve::postgres
