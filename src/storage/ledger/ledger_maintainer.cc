#include "storage/ledger/ledger_maintainer.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/status_macros.h"
#include "storage/ledger/maintenance.h"
#include "storage/ledger/retention_store.h"

namespace moeserve {
namespace {

constexpr Duration kMaintenanceInterval = std::chrono::seconds(2);
// With more gateways, each skips its turn if another has just had one, because
// every run rewrites the rollups of all active tenants.
constexpr int kMaxUnpacedGatewayCount = 8;

absl::StatusOr<bool> IsMaintenanceRecent(postgres::Connection& connection) {
  ASSIGN_OR_RETURN(
      const postgres::Result result,
      connection.Execute("SELECT observed_at BETWEEN now() - interval '0.5 s' "
                         "AND now() FROM maintenance_clock"));
  return result.GetRow(0).ReadBool();
}

}  // namespace

LedgerMaintainer::LedgerMaintainer(boost::asio::io_context& event_loop,
                                   LedgerConnector& connector,
                                   const LedgerOptions& options,
                                   LeaseId lease_id, Spool& spool,
                                   SpoolReplayer replayer, RequestOwner& owner,
                                   OrphanSweeper::ActivityCheck is_active)
    : options_(options),
      owner_(owner),
      replayer_(std::move(replayer)),
      worker_(event_loop, GetWorkerOptions(connector)),
      sweeper_(event_loop, worker_, lease_id, options.lease_duration / 2,
               std::move(is_active)),
      adopter_(worker_, options.timeout, replayer_, lease_id, spool) {}

// A restore ends all connections, and may bring back requests whose spool
// records the ledger did not recognize.
postgres::Worker::Options LedgerMaintainer::GetWorkerOptions(
    LedgerConnector& connector) {
  auto options =
      connector.GetWorkerOptions("maintenance", 2 * options_.timeout);
  options.prepare_connection = [this, prepare = options.prepare_connection](
                                   postgres::Connection& connection) {
    replayer_.ForgetReplayedFiles();
    return prepare(connection);
  };
  return options;
}

void LedgerMaintainer::Tick(TimePoint now, int gateway_count) {
  if (now >= maintenance_time_)
    Maintain(has_caught_up_ && gateway_count > kMaxUnpacedGatewayCount);
  adopter_.ReplayRecords();
}

// Moves them to a file of their own, so that they fill no spool slots.
void LedgerMaintainer::SaveUnknownRecords() {
  if (owner_.unknown_records().empty()) return;
  worker_.Submit<size_t>(
      [this, records = owner_.unknown_records()](
          auto& /*connection*/) -> absl::StatusOr<size_t> {
        RETURN_IF_ERROR(replayer_.AddFile(records));
        return records.size();
      },
      [this](const absl::StatusOr<size_t>& record_count) {
        owner_.ReleaseUnknownRecords(record_count.value_or(0));
      });
}

void LedgerMaintainer::Maintain(bool can_skip) {
  maintenance_time_ = TimePoint::max();
  SaveUnknownRecords();
  worker_.Submit<bool>(
      [this](auto& connection) -> absl::StatusOr<bool> {
        RETURN_IF_ERROR(replayer_.ReplayFiles(&connection));
        return true;
      },
      [this, can_skip](const absl::StatusOr<bool>&) { StartRun(can_skip); });
}

void LedgerMaintainer::StartRun(bool can_skip) {
  using Policy = std::optional<RetentionPolicy>;  // Absent to skip the run.
  worker_.Submit<Policy>(
      [this, can_skip](auto& connection) -> absl::StatusOr<Policy> {
        if (can_skip) {
          ASSIGN_OR_RETURN(const bool is_recent,
                           IsMaintenanceRecent(connection));
          if (is_recent) return Policy();
        }
        ASSIGN_OR_RETURN(const std::string warning,
                         DescribeUnconfirmedClock(connection));
        if (std::exchange(clock_warning_, warning) != warning &&
            !warning.empty())
          spdlog::warn("{}", warning);
        return ResolveRetentionFlags(connection, options_);
      },
      [this](const absl::StatusOr<Policy>& policy) {
        has_caught_up_ = policy.ok();
        has_more_work_ = false;
        if (!policy.ok() || !*policy) return EndRun();
        RunStep(0, **policy);
      });
}

// Each step is a job with its own timeout, so one that fails stops no other.
void LedgerMaintainer::RunStep(size_t index, const RetentionPolicy& policy) {
  if (index == kMaintenanceSteps.size()) return EndRun();
  worker_.Submit<bool>(
      [this, index, policy](auto& connection) {
        return RunMaintenanceStep(connection, kMaintenanceSteps[index],
                                  options_.lease_duration, policy);
      },
      [this, index, policy](const absl::StatusOr<bool>& has_more_work) {
        has_caught_up_ &= !has_more_work.value_or(true);
        has_more_work_ |= has_more_work.value_or(false);
        RunStep(index + 1, policy);
      });
}

void LedgerMaintainer::EndRun() {
  maintenance_time_ = Clock::now();
  if (!has_more_work_) maintenance_time_ += kMaintenanceInterval;
}

}  // namespace moeserve
