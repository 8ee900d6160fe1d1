#ifndef MOESERVE_CONTROLLER_OWNER_CALL_SERVER_H_
#define MOESERVE_CONTROLLER_OWNER_CALL_SERVER_H_

#include <optional>
#include <string>
#include <utility>

#include "net/rpc/connection.h"
#include "storage/ledger/row_lock_filter.h"
#include "storage/postgres/worker.h"

namespace moeserve {

// Executes the polls of tenants that orchestrators forward for gateways that
// are cut off. It has a connection to PostgreSQL only while such calls arrive.
class OwnerCallServer {
 public:
  OwnerCallServer(boost::asio::io_context& event_loop, std::string ledger_url)
      : event_loop_(event_loop), ledger_url_(std::move(ledger_url)) {}

  // Requires a frame of type kOwnerCall.
  absl::Status HandleCall(Connection& connection, const Frame& frame);

 private:
  boost::asio::io_context& event_loop_;
  const std::string ledger_url_;
  RowLockFilter lock_filter_;               // For the thread of `worker_`.
  std::optional<postgres::Worker> worker_;  // Its thread starts on demand.
};

}  // namespace moeserve

#endif  // MOESERVE_CONTROLLER_OWNER_CALL_SERVER_H_
