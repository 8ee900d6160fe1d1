#ifndef MOESERVE_GATEWAY_API_RESPONSE_OPTIONS_H_
#define MOESERVE_GATEWAY_API_RESPONSE_OPTIONS_H_

#include <cstdint>
#include <optional>

namespace moeserve {

// The parameters that affect the format of a response, but not its tokens.
struct ResponseOptions {
  friend bool operator==(const ResponseOptions&,
                         const ResponseOptions&) = default;

  // The bit assignment is stored in the ledger and must not change.
  int32_t ToBits() const {
    return is_chat | stream << 1 | include_usage << 2 | return_token_ids << 3 |
           is_responses_api << 4 | echo << 5 |
           (prompt_logprob_count.value_or(-1) + 1) << 6;
  }
  static ResponseOptions FromBits(int32_t bits) {
    const int count = (bits >> 6 & 31) - 1;
    return {(bits & 1) != 0,
            (bits & 2) != 0,
            (bits & 4) != 0,
            (bits & 8) != 0,
            (bits & 16) != 0,
            (bits & 32) != 0,
            count < 0 ? std::nullopt : std::optional(count)};
  }

  bool is_chat = false;
  bool stream = false;
  bool include_usage = false;
  bool return_token_ids = false;
  bool is_responses_api = false;  // Implies `is_chat`.
  bool echo = false;              // Excludes `is_chat`.
  // The alternatives in `prompt_logprobs`, if that field is requested.
  std::optional<int> prompt_logprob_count;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_API_RESPONSE_OPTIONS_H_
