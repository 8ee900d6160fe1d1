#include "storage/ledger/leader_lease.h"

#include <optional>

#include "base/crypto.h"
#include "base/status_macros.h"
#include "net/rpc/periodic_timer.h"
#include "storage/ledger/schema.h"
#include "storage/postgres/worker.h"

namespace moeserve {
namespace {

using postgres::Connection;
using postgres::Parameters;
using postgres::Result;

constexpr int kRenewalsPerDuration = 6;
constexpr Duration kTimeout = std::chrono::seconds(5);
constexpr Duration kResignTimeout = std::chrono::seconds(1);

absl::StatusOr<Leadership> ClaimLeadership(const LeaderLeaseOptions& options,
                                           int64_t candidate_id,
                                           Connection& connection) {
  constexpr const char* kStatement = R"(
    SELECT epoch, address, candidate_id = $1
    FROM claim_leadership($1, $2, $3 * interval '1 s', $4))";
  Parameters parameters;
  parameters.Add(candidate_id)
      .Add(options.address)
      .Add(ToSeconds(options.duration))
      .Add(static_cast<int64_t>(options.model_fingerprint));
  ASSIGN_OR_RETURN(const Result result,
                   connection.Execute(kStatement, parameters));
  postgres::RowReader row = result.GetRow(0);
  return Leadership{.epoch = row.ReadInteger(),
                    .leader_address = row.ReadString(),
                    .is_leader = row.ReadBool()};
}

// Returns whether another running candidate reaches more than `node_count`.
absl::StatusOr<bool> ReportNodeCount(const LeaderLeaseOptions& options,
                                     int node_count, Connection& connection) {
  constexpr const char* kStatement = R"(
    WITH report AS (
      INSERT INTO controller_reports VALUES ($1, $2, $3, now())
      ON CONFLICT (model_fingerprint, address)
        DO UPDATE SET node_count = $3, reported_at = now())
    SELECT EXISTS (
      SELECT FROM controller_reports
      WHERE model_fingerprint = $1 AND address <> $2 AND node_count > $3
        AND abs(extract(epoch FROM now() - reported_at)) < $4::float8))";
  Parameters parameters;
  parameters.Add(static_cast<int64_t>(options.model_fingerprint))
      .Add(options.address)
      .Add(node_count)
      .Add(ToSeconds(options.duration));
  ASSIGN_OR_RETURN(const Result result,
                   connection.Execute(kStatement, parameters));
  return result.GetRow(0).ReadBool();
}

absl::StatusOr<Result> ReleaseLeadership(int64_t candidate_id,
                                         Connection& connection) {
  return connection.Execute(
      "UPDATE leadership SET candidate_id = NULL WHERE candidate_id = $1",
      Parameters().Add(candidate_id));
}

struct ElectionResult {
  Leadership leadership;
  bool has_better_candidate = false;
};

absl::StatusOr<ElectionResult> RunElection(const LeaderLeaseOptions& options,
                                           int64_t candidate_id, int node_count,
                                           bool may_resign,
                                           Connection& connection) {
  ElectionResult result;
  ASSIGN_OR_RETURN(result.has_better_candidate,
                   ReportNodeCount(options, node_count, connection));
  if (result.has_better_candidate && may_resign) {
    RETURN_IF_ERROR(ReleaseLeadership(candidate_id, connection).status());
  } else {
    ASSIGN_OR_RETURN(result.leadership,
                     ClaimLeadership(options, candidate_id, connection));
  }
  return result;
}

class PostgresLeaderLease : public LeaderLease {
 public:
  PostgresLeaderLease(boost::asio::io_context& event_loop,
                      const LeaderLeaseOptions& options,
                      std::function<void(const Leadership&)> on_change)
      : event_loop_(event_loop),
        options_(options),
        on_change_(std::move(on_change)),
        worker_(event_loop, GetWorkerOptions(options.url, "leader", kTimeout)),
        timer_(std::in_place, event_loop,
               options.duration / kRenewalsPerDuration, [this] { Compete(); }) {
    Compete();
  }

  bool IsHeld(TimePoint now) const override {
    return leadership_.is_leader && now < deadline_;
  }

  void RestartCandidacy() override {
    candidate_id_ = static_cast<int64_t>(GenerateRandomUint64());
    leadership_ = {};
  }

  void Resign(std::function<void()> on_done) override {
    on_change_ = nullptr;
    on_resigned_ = std::move(on_done);
    timer_.emplace(event_loop_, kResignTimeout, [this] { FinishResigning(); });
    worker_.Submit<Result>(
        [candidate_id = candidate_id_,
         options = options_](Connection& connection) -> absl::StatusOr<Result> {
          RETURN_IF_ERROR(ReportNodeCount(options, 0, connection).status());
          return ReleaseLeadership(candidate_id, connection);
        },
        [this](const auto& /*result*/) { FinishResigning(); });
  }

 private:
  void Compete() {
    if (std::exchange(is_competing_, true)) return;
    const TimePoint send_time = Clock::now();
    const bool may_resign = resign_time_ && send_time >= *resign_time_;
    if (may_resign) deadline_ = send_time;
    worker_.Submit<ElectionResult>(
        std::bind_front(RunElection, options_, candidate_id_,
                        options_.get_node_count(), may_resign),
        [this, send_time, candidate_id = candidate_id_](
            const absl::StatusOr<ElectionResult>& result) {
          is_competing_ = false;
          if (candidate_id == candidate_id_ && result.ok()) {
            HandleResult(*result, send_time);
          }
        });
  }

  void HandleResult(const ElectionResult& result, TimePoint send_time) {
    deadline_ = send_time + options_.duration;
    if (!result.has_better_candidate) {
      resign_time_.reset();
    } else if (!resign_time_) {
      resign_time_ = Clock::now() + options_.duration;
    }
    if (result.leadership == leadership_) return;
    leadership_ = result.leadership;
    if (on_change_) on_change_(leadership_);
  }

  void FinishResigning() {
    timer_.reset();
    if (on_resigned_) std::exchange(on_resigned_, nullptr)();
  }

  boost::asio::io_context& event_loop_;
  const LeaderLeaseOptions options_;
  int64_t candidate_id_ = static_cast<int64_t>(GenerateRandomUint64());
  std::function<void(const Leadership&)> on_change_;
  std::function<void()> on_resigned_;
  Leadership leadership_;
  TimePoint deadline_;  // Of the lease, if this candidate leads.
  std::optional<TimePoint> resign_time_;  // Set while another is better.
  bool is_competing_ = false;
  postgres::Worker worker_;
  std::optional<PeriodicTimer> timer_;
};

}  // namespace

absl::StatusOr<std::unique_ptr<LeaderLease>> LeaderLease::Create(
    boost::asio::io_context& event_loop, const LeaderLeaseOptions& options,
    std::function<void(const Leadership&)> on_change) {
  const absl::Status status = OpenLedger(options.url).status();
  if (!status.ok() && !absl::IsUnavailable(status)) return status;
  return std::make_unique<PostgresLeaderLease>(event_loop, options,
                                               std::move(on_change));
}

}  // namespace moeserve
