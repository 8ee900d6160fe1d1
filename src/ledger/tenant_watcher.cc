#include "ledger/tenant_watcher.h"

#include "base/status_macros.h"
#include "ledger/schema.h"
#include "ledger/tenant_store.h"

namespace moeserve {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(250);

}  // namespace

absl::StatusOr<TenantWatcher::Snapshot> TenantWatcher::ReadSnapshot(
    postgres::Connection& connection, const Snapshot& previous) {
  // The version is read first, so a change between the reads causes a reload.
  ASSIGN_OR_RETURN(std::string version, ReadTenantVersion(connection));
  if (version == previous.version) return previous;
  ASSIGN_OR_RETURN(TenantDirectory tenants, ReadTenants(connection));
  return Snapshot{std::move(version),
                  std::make_shared<TenantDirectory>(std::move(tenants))};
}

TenantWatcher::TenantWatcher(boost::asio::io_context& event_loop,
                             const LedgerOptions& options, Snapshot snapshot,
                             std::function<void()> on_change)
    : snapshot_(std::move(snapshot)),
      on_change_(std::move(on_change)),
      worker_(event_loop,
              GetWorkerOptions(options.url, "tenants", options.timeout)),
      timer_(event_loop, kPollInterval, [this] { Poll(); }) {}

void TenantWatcher::Refresh(std::function<void()> on_done) {
  worker_.Submit<Snapshot>(
      [previous = snapshot_](auto& connection) {
        return ReadSnapshot(connection, previous);
      },
      [this, on_done = std::move(on_done)](absl::StatusOr<Snapshot> snapshot) {
        if (snapshot.ok() && snapshot->version != snapshot_.version) {
          snapshot_ = *std::move(snapshot);
          if (on_change_) on_change_();
        }
        on_done();
      });
}

void TenantWatcher::Poll() {
  if (std::exchange(is_polling_, true)) return;
  Refresh([this] { is_polling_ = false; });
}

}  // namespace moeserve
