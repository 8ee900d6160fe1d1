#ifndef MOESERVE_GATEWAY_BODY_BUDGET_H_
#define MOESERVE_GATEWAY_BODY_BUDGET_H_

#include <cstdint>
#include <optional>
#include <utility>

#include "gateway/api/error.h"
#include "gateway/api/response_options.h"
#include "model/generation_request.h"

namespace moeserve {

// Returns about the bytes that one prompt adds to a body without `stream`, if
// its choices have `position_count` tokens in all. It assumes short tokens.
int64_t EstimateBodySize(const GenerationRequest& request,
                         const ResponseOptions& options,
                         int64_t position_count);

// Returns the output tokens that `request` has whatever is sampled.
int64_t CountCertainPositions(const GenerationRequest& request);

// Keeps the large bodies of a gateway within the HTTP server's buffer memory,
// beyond which it would reset them after their first bytes were billed.
class BodyBudget {
 public:
  // The bytes of one body. `budget` must outlive it.
  class Reservation {
   public:
    explicit Reservation(BodyBudget& budget) : budget_(budget) {}
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation() { Release(); }

    // Replaces the reservation, or else releases it and returns false. A small
    // body needs none, so it never waits for large ones.
    bool TryReserve(int64_t byte_count);
    void Release() {
      budget_.reserved_byte_count_ -= std::exchange(byte_count_, 0);
    }

   private:
    BodyBudget& budget_;
    int64_t byte_count_ = 0;
  };

  // The rest of `buffer_byte_count` is for requests and small responses.
  explicit BodyBudget(int64_t buffer_byte_count)
      : max_byte_count_(buffer_byte_count / 16 * 15) {}

  // Returns the final error for a body that can never be sent.
  std::optional<ApiError> FindSizeError(int64_t byte_count) const;

 private:
  int64_t max_byte_count_;
  int64_t reserved_byte_count_ = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_BODY_BUDGET_H_
