#include "storage/ledger/orphan_sweeper.h"

#include <utility>

#include "base/status_macros.h"

namespace moeserve {
namespace {

absl::StatusOr<std::vector<Ownership>> ReadRunningOwnerships(
    LeaseId lease_id, postgres::Connection& connection) {
  ASSIGN_OR_RETURN(const postgres::Result result,
                   connection.Execute("SELECT id, epoch FROM streams WHERE "
                                      "lease_id = $1 AND ended_at IS NULL",
                                      postgres::Parameters().Add(lease_id)));
  std::vector<Ownership> ownerships;
  for (int index = 0; index < result.GetRowCount(); ++index) {
    postgres::RowReader row = result.GetRow(index);
    ownerships.push_back({.request_id = row.ReadString(),
                          .epoch = static_cast<int>(row.ReadInteger())});
  }
  return ownerships;
}

}  // namespace

OrphanSweeper::OrphanSweeper(boost::asio::io_context& event_loop,
                             postgres::Worker& worker, LeaseId lease_id,
                             Duration interval, ActivityCheck is_active)
    : worker_(worker),
      lease_id_(lease_id),
      is_active_(std::move(is_active)),
      timer_(event_loop, interval, [this] { Sweep(); }) {}

// The check follows the read, so it cannot miss a claim that the read has seen.
void OrphanSweeper::Sweep() {
  if (std::exchange(is_sweeping_, true)) return;
  worker_.Submit<std::vector<Ownership>>(
      std::bind_front(ReadRunningOwnerships, lease_id_),
      [this](absl::StatusOr<std::vector<Ownership>> ownerships) {
        is_sweeping_ = false;
        if (!ownerships.ok()) return;
        std::erase_if(*ownerships, is_active_);
        if (!ownerships->empty()) EndOrphans(*std::move(ownerships));
      });
}

// The statement skips those that were settled since the read. After an error,
// the next sweep finds the others again.
void OrphanSweeper::EndOrphans(std::vector<Ownership> ownerships) {
  worker_.Submit<bool>(
      [lease_id = lease_id_, ownerships = std::move(ownerships)](
          postgres::Connection& connection) -> absl::StatusOr<bool> {
        postgres::Parameters parameters;
        parameters.Add(lease_id)
            .AddArray(ownerships, &Ownership::request_id)
            .AddArray(ownerships, &Ownership::epoch);
        RETURN_IF_ERROR(
            connection
                .Execute("SELECT end_orphaned_streams($1, $2, $3)", parameters)
                .status());
        return true;
      },
      [](const absl::StatusOr<bool>&) {});
}

}  // namespace moeserve
