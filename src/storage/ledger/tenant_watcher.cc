#include "storage/ledger/tenant_watcher.h"

#include <ctime>

#include "base/status_macros.h"
#include "storage/ledger/schema.h"
#include "storage/ledger/tenant_store.h"

namespace moeserve {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(250);
constexpr Duration kClockSampleInterval = std::chrono::seconds(1);

// Writes are rare, so their connection is not kept against max_connections.
postgres::Worker::Options GetWriteWorkerOptions(const LedgerOptions& options) {
  auto worker_options = GetWorkerOptions(options.url, "admin", options.timeout);
  worker_options.idle_timeout = std::chrono::seconds(10);
  return worker_options;
}

wire::OwnerReply EncodeSnapshot(const TenantWatcher::Snapshot& snapshot) {
  wire::OwnerReply reply;
  reply.set_tenant_version(snapshot.version);
  const auto& key_hashes = snapshot.tenants->key_hashes();
  for (size_t index = 0; index < key_hashes.size(); ++index) {
    const Tenant& tenant = snapshot.tenants->tenants()[index];
    wire::RelayedTenant& message = *reply.add_tenants();
    message.set_id(tenant.id);
    message.set_name(tenant.name);
    message.set_max_streams(tenant.max_streams);
    message.set_expert_calls_per_second(tenant.expert_calls_per_second);
    message.set_weight(tenant.weight);
    message.set_is_suspended(tenant.is_suspended);
    message.set_monthly_expert_calls(tenant.monthly_expert_calls);
    message.set_is_cap_reached(tenant.is_cap_reached);
    message.set_is_deleted(tenant.is_deleted);
    for (const std::string& key_hash : key_hashes[index])
      message.add_key_hashes(key_hash);
  }
  return reply;
}

TenantWatcher::Snapshot DecodeSnapshot(const wire::OwnerReply& reply) {
  auto tenants = std::make_shared<TenantDirectory>();
  for (const wire::RelayedTenant& message : reply.tenants()) {
    tenants->SetTenant(
        {.id = message.id(),
         .name = message.name(),
         .max_streams = message.max_streams(),
         .expert_calls_per_second = message.expert_calls_per_second(),
         .weight = message.weight(),
         .is_suspended = message.is_suspended(),
         .monthly_expert_calls = message.has_monthly_expert_calls()
                                     ? message.monthly_expert_calls()
                                     : kUnlimited,
         .is_cap_reached = message.is_cap_reached(),
         .is_deleted = message.is_deleted()},
        {message.key_hashes().begin(), message.key_hashes().end()});
  }
  return {reply.tenant_version(), std::move(tenants)};
}

}  // namespace

absl::StatusOr<TenantWatcher::Snapshot> TenantWatcher::ReadSnapshot(
    postgres::Connection& connection, const Snapshot& previous) {
  std::optional<ClockSample> sample = previous.clock_sample;
  if (!sample || Clock::now() >= sample->read_time + kClockSampleInterval) {
    ASSIGN_OR_RETURN(
        const postgres::Result result,
        connection.Execute(
            "SELECT extract(epoch FROM statement_timestamp())::bigint"));
    sample = ClockSample{result.GetRow(0).ReadInteger(), Clock::now()};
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
                             const LedgerOptions& options, Snapshot snapshot,
                             std::function<void()> on_change,
                             Ledger::Relay relay)
    : timeout_(options.timeout),
      snapshot_(std::move(snapshot)),
      on_change_(std::move(on_change)),
      relay_(std::move(relay)),
      worker_(event_loop,
              GetWorkerOptions(options.url, "tenants", options.timeout)),
      write_worker_(event_loop, GetWriteWorkerOptions(options)),
      timer_(event_loop, kPollInterval, [this] { Poll(); }) {}

void TenantWatcher::Refresh(std::function<void()> on_done) {
  worker_.Submit<Snapshot>(
      [previous = snapshot_](auto& connection) {
        return ReadSnapshot(connection, previous);
      },
      [this, on_done = std::move(on_done),
       relayed_count =
           relayed_snapshot_count_](absl::StatusOr<Snapshot> snapshot) {
        // This read may be older than the relayed one.
        if (snapshot.ok() && relayed_count != relayed_snapshot_count_)
          return Refresh(on_done);
        refresh_status_ = snapshot.status();
        if (snapshot.ok()) SetSnapshot(*std::move(snapshot));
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
  if (is_polling_ || !refresh_status_.ok()) RelayPoll();
  if (std::exchange(is_polling_, true)) return;
  Refresh([this] { is_polling_ = false; });
}

void TenantWatcher::RelayPoll() {
  if (!relay_ || !snapshot_.tenants || std::exchange(is_relaying_, true))
    return;
  wire::OwnerCall call;
  call.set_known_tenant_version(snapshot_.version);
  relay_(call, [this, version = snapshot_.version](
                   const absl::StatusOr<wire::OwnerReply>& reply) {
    is_relaying_ = false;
    // A direct read in the meantime may be newer than this reply.
    if (!reply.ok() || !reply->has_tenant_version() ||
        version != snapshot_.version)
      return;
    ++relayed_snapshot_count_;
    SetSnapshot(DecodeSnapshot(*reply));
  });
}

// Reads the ledger again, because the copy may be older than the caller's.
void TenantWatcher::ServePoll(std::string known_version,
                              Ledger::Callback<wire::OwnerReply> callback) {
  Refresh([this, known_version = std::move(known_version),
           callback = std::move(callback)] {
    if (!refresh_status_.ok()) return callback(refresh_status_);
    callback(snapshot_.version == known_version ? wire::OwnerReply()
                                                : EncodeSnapshot(snapshot_));
  });
}

}  // namespace moeserve
