#ifndef MOESERVE_GATEWAY_BODY_BUDGET_H_
#define MOESERVE_GATEWAY_BODY_BUDGET_H_

#include <cstdint>
#include <optional>
#include <utility>

#include "gateway/api/error.h"
#include "gateway/api/response_options.h"
#include "gateway/tenant_shares.h"
#include "model/generation_request.h"

namespace moeserve {

// Returns about the bytes that one prompt adds to a body without `stream`, if
// its choices have `position_count` tokens in all. It assumes short tokens.
int64_t EstimateBodySize(const GenerationRequest& request,
                         const ResponseOptions& options,
                         int64_t position_count);

// Returns the output tokens that `request` has whatever is sampled.
int64_t CountCertainPositions(const GenerationRequest& request);

// Keeps the bodies of a gateway within the HTTP server's buffer memory,
// beyond which it would reset them after their first bytes were billed.
class BodyBudget {
 public:
  // The bytes of one body. `budget` must outlive it.
  class Reservation {
   public:
    Reservation(BodyBudget& budget, TenantId tenant_id)
        : budget_(budget), tenant_id_(tenant_id) {}
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation() { Release(); }

    // Replaces the reservation, or else releases it and returns false. A tenant
    // gets more only while it holds less than what is free. A body of up to
    // 64 KiB needs none, so it never waits.
    bool TryReserve(int64_t byte_count);
    void Release() {
      if (byte_count_ > 0)
        budget_.shares_.Release(tenant_id_, std::exchange(byte_count_, 0));
    }

   private:
    BodyBudget& budget_;
    const TenantId tenant_id_;
    int64_t byte_count_ = 0;
  };

  // The rest of `buffer_byte_count` is for requests and small responses.
  explicit BodyBudget(int64_t buffer_byte_count)
      : max_byte_count_(buffer_byte_count / 16 * 15) {}

  // Returns the final error for a body that can never be sent.
  std::optional<ApiError> FindSizeError(int64_t byte_count) const;

 private:
  int64_t max_byte_count_;
  TenantShares shares_{/*free_multiple=*/1};
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_BODY_BUDGET_H_
