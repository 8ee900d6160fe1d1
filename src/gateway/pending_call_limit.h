#ifndef MOESERVE_GATEWAY_PENDING_CALL_LIMIT_H_
#define MOESERVE_GATEWAY_PENDING_CALL_LIMIT_H_

#include <memory>
#include <utility>

#include "absl/strings/str_cat.h"
#include "gateway/router.h"
#include "gateway/tenant_shares.h"

namespace moeserve {

// Divides `capacity` calls in progress among the tenants. Copies share it.
class PendingCallLimit {
 public:
  PendingCallLimit(int capacity, const char* description)
      : capacity_(capacity), description_(description) {}

  Router::Handler LimitHandler(Router::Handler handler) const {
    return [*this, handler = std::move(handler)](HttpCall& call) {
      const TenantId tenant_id = call.tenant.id;
      if (!shares_->CanAcquire(tenant_id, capacity_)) {
        return absl::ResourceExhaustedError(
            absl::StrCat("the tenant has its share of the gateway's limit of ",
                         capacity_, " ", description_, " in progress"));
      }
      // The count falls when the last holder releases the exchange.
      shares_->Acquire(tenant_id, 1);
      call.exchange = std::shared_ptr<HttpExchange>(
          call.exchange.get(),
          [exchange = call.exchange, shares = shares_,
           tenant_id](HttpExchange*) { shares->Release(tenant_id, 1); });
      return handler(call);
    };
  }

 private:
  // A single tenant gets a quarter of the capacity.
  static constexpr double kFreeCallMultiple = 1.0 / 3;

  int capacity_;
  const char* description_;
  std::shared_ptr<TenantShares> shares_ =
      std::make_shared<TenantShares>(kFreeCallMultiple);
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_PENDING_CALL_LIMIT_H_
