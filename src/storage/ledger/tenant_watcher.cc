#include "storage/ledger/tenant_watcher.h"

#include <ctime>

#include "base/status_macros.h"
#include "storage/ledger/owner_call.h"
#include "storage/ledger/tenant_store.h"

namespace moeserve {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(250);
constexpr Duration kClockSampleInterval = std::chrono::seconds(1);
// Bounds the reads that a flood of invalid keys causes.
constexpr Duration kWaiterRefreshInterval = std::chrono::milliseconds(25);
// While direct reads fail, a waiter has only the time of a relayed one.
constexpr Duration kRelayedWaiterTimeout = std::chrono::seconds(1);

// Writes are rare, so their connection is not kept against max_connections.
postgres::Worker::Options GetWriteWorkerOptions(LedgerConnector& connector,
                                                Duration timeout) {
  auto worker_options = connector.GetWorkerOptions("admin", timeout);
  worker_options.idle_timeout = std::chrono::seconds(10);
  worker_options.should_wait_for_server = false;  // See Write().
  return worker_options;
}

}  // namespace

absl::StatusOr<TenantWatcher::Snapshot> TenantWatcher::ReadSnapshot(
    postgres::Connection& connection, const Snapshot& previous) {
  std::optional<ClockSample> sample = previous.clock_sample;
  if (!sample || Clock::now() >= sample->read_time + kClockSampleInterval) {
    constexpr const char* kStatement = R"(
      SELECT extract(epoch FROM statement_timestamp())::bigint, count(*)
      FROM leases WHERE renewed_at > now() - interval '5 s')";
    ASSIGN_OR_RETURN(const postgres::Result result,
                     connection.Execute(kStatement));
    postgres::RowReader row = result.GetRow(0);
    sample = ClockSample{.ledger_time = row.ReadInteger(),
                         .read_time = Clock::now(),
                         .gateway_count = static_cast<int>(row.ReadInteger())};
  }
  // The version is read first, so a change between the reads causes a reload.
  ASSIGN_OR_RETURN(std::string version, ReadTenantVersion(connection));
  if (version == previous.version)
    return Snapshot{std::move(version), previous.tenants, sample};
  ASSIGN_OR_RETURN(
      TenantDirectory tenants,
      previous.tenants
          ? RefreshTenants(connection, previous.version, *previous.tenants)
          : ReadTenants(connection));
  return Snapshot{std::move(version),
                  std::make_shared<TenantDirectory>(std::move(tenants)),
                  sample};
}

TenantWatcher::TenantWatcher(boost::asio::io_context& event_loop,
                             LedgerConnector& connector, Duration timeout,
                             Snapshot snapshot, std::function<void()> on_change,
                             OwnerChannel& channel)
    : timeout_(timeout),
      snapshot_(std::move(snapshot)),
      on_change_(std::move(on_change)),
      channel_(channel),
      waiter_pacer_(event_loop, [this] { RefreshForWaiters(); }),
      worker_(event_loop, connector.GetWorkerOptions("tenants", timeout)),
      write_worker_(event_loop, GetWriteWorkerOptions(connector, timeout)),
      timer_(event_loop, kPollInterval, [this] { Poll(); }) {
  waiter_pacer_.set_interval(kWaiterRefreshInterval);
}

void TenantWatcher::WaitForCurrentTenants(
    std::function<void(absl::Status)> callback) {
  waiters_.push_back({Clock::now(), std::move(callback)});
  RefreshForWaiters();
}

void TenantWatcher::RefreshForWaiters() {
  if (waiters_.empty() || is_refreshing_for_waiters_ || !refresh_status_.ok() ||
      !waiter_pacer_.TryStartCommit()) {
    return;
  }
  is_refreshing_for_waiters_ = true;
  Refresh([this] {
    is_refreshing_for_waiters_ = false;
    RefreshForWaiters();
  });
}

void TenantWatcher::FinishWaiters(TimePoint time, const absl::Status& status) {
  while (!waiters_.empty() && waiters_.front().start_time <= time) {
    const Waiter waiter = std::move(waiters_.front());
    waiters_.pop_front();
    waiter.callback(status);
  }
}

void TenantWatcher::Refresh(std::function<void()> on_done) {
  worker_.Submit<Snapshot>(
      [previous = snapshot_](auto& connection) {
        return ReadSnapshot(connection, previous);
      },
      [this, on_done = std::move(on_done), start_time = Clock::now(),
       relayed_count =
           relayed_snapshot_count_](absl::StatusOr<Snapshot> snapshot) {
        // This read may be older than the relayed one.
        if (snapshot.ok() && relayed_count != relayed_snapshot_count_)
          return Refresh(on_done);
        refresh_status_ = snapshot.status();
        if (snapshot.ok()) {
          SetSnapshot(*std::move(snapshot));
          FinishWaiters(start_time, absl::OkStatus());
        }
        on_done();
      });
}

void TenantWatcher::SetSnapshot(Snapshot snapshot) {
  if (snapshot.clock_sample) snapshot_.clock_sample = snapshot.clock_sample;
  if (snapshot.version == snapshot_.version) return;
  snapshot_.version = std::move(snapshot.version);
  snapshot_.tenants = std::move(snapshot.tenants);
  if (on_change_) on_change_();
}

int64_t TenantWatcher::GetClockSkewSeconds() const {
  const std::optional<ClockSample>& sample = snapshot_.clock_sample;
  if (!sample) return 0;
  const auto age = std::chrono::round<std::chrono::seconds>(Clock::now() -
                                                            sample->read_time);
  return std::time(nullptr) - sample->ledger_time - age.count();
}

void TenantWatcher::Poll() {
  FinishWaiters(
      Clock::now() - (refresh_status_.ok() ? timeout_ : kRelayedWaiterTimeout),
      absl::UnavailableError("the ledger is unavailable"));
  if (is_polling_ || !refresh_status_.ok()) RelayPoll();
  if (std::exchange(is_polling_, true)) return;
  Refresh([this] { is_polling_ = false; });
}

void TenantWatcher::RelayPoll() {
  if (!snapshot_.tenants || std::exchange(is_relaying_, true)) return;
  const auto call =
      std::make_shared<wire::OwnerCall>(MakeTenantPoll(snapshot_.version));
  channel_.Call(
      call, [this, version = snapshot_.version, start_time = Clock::now()](
                const absl::StatusOr<wire::OwnerReply>& reply) {
        is_relaying_ = false;
        // A direct read in the meantime may be newer than this reply.
        if (!reply.ok() || version != snapshot_.version) return;
        if (reply->has_tenant_version()) {
          ++relayed_snapshot_count_;
          SetSnapshot({reply->tenant_version(),
                       std::make_shared<TenantDirectory>(
                           DecodeTenants(*reply, *snapshot_.tenants))});
        }
        FinishWaiters(start_time, absl::OkStatus());
      });
}

}  // namespace moeserve
