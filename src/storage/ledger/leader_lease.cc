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

  void RestartCandidacy() override {
    candidate_id_ = static_cast<int64_t>(GenerateRandomUint64());
    leadership_ = {};
  }

  void Resign(std::function<void()> on_done) override {
    on_change_ = nullptr;
    on_resigned_ = std::move(on_done);
    timer_.emplace(event_loop_, kResignTimeout, [this] { FinishResigning(); });
    worker_.Submit<Result>(
        [candidate_id = candidate_id_](Connection& connection) {
          return connection.Execute(
              "UPDATE leadership SET candidate_id = NULL WHERE candidate_id = "
              "$1",
              Parameters().Add(candidate_id));
        },
        [this](const auto& /*result*/) { FinishResigning(); });
  }

 private:
  void Compete() {
    if (std::exchange(is_competing_, true)) return;
    worker_.Submit<Leadership>(
        std::bind_front(ClaimLeadership, options_, candidate_id_),
        [this, candidate_id = candidate_id_](
            const absl::StatusOr<Leadership>& leadership) {
          is_competing_ = false;
          if (candidate_id != candidate_id_ || !leadership.ok() ||
              *leadership == leadership_) {
            return;
          }
          leadership_ = *leadership;
          if (on_change_) on_change_(leadership_);
        });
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
