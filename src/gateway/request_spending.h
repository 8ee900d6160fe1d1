#ifndef MOESERVE_GATEWAY_REQUEST_SPENDING_H_
#define MOESERVE_GATEWAY_REQUEST_SPENDING_H_

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "gateway/request_content.h"
#include "gateway/request_context.h"

namespace moeserve {

// One request's part of MonthlySpending. Its runners on this gateway share it,
// so that a takeover neither drops a position nor counts it twice.
class RequestSpending {
 public:
  // Returns the instance of the request, which it creates if there is none.
  static std::shared_ptr<RequestSpending> AcquireInstance(
      RequestContext& context, TenantId tenant_id,
      const ResponseHeader& header);

  RequestSpending(RequestContext& context, TenantId tenant_id,
                  const ResponseHeader& header);
  RequestSpending(const RequestSpending&) = delete;
  RequestSpending& operator=(const RequestSpending&) = delete;
  // Withdraws the calls if the last owner here was superseded, because a later
  // takeover counts them again.
  ~RequestSpending();

  // `billed_call_count` is the part that the ledger's usage already has.
  void SetOwner(int epoch, int64_t billed_call_count);

  // These do nothing unless `epoch` is that of the last SetOwner().
  // `call_count` is the bill of all positions that were delivered so far.
  void RaiseCallCount(int epoch, int64_t call_count);
  void MarkSuperseded(int epoch);
  void MarkSettled(int epoch);

 private:
  void MarkRunning();

  RequestContext& context_;
  const TenantId tenant_id_;
  const std::string request_id_;
  const int64_t created_time_;
  std::optional<int> owner_epoch_;
  bool is_running_ = false;
  bool is_settled_ = false;
  int64_t call_count_;
  int64_t added_call_count_ = 0;  // The part that this instance has added.
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_REQUEST_SPENDING_H_
