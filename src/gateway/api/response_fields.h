#ifndef MOESERVE_GATEWAY_API_RESPONSE_FIELDS_H_
#define MOESERVE_GATEWAY_API_RESPONSE_FIELDS_H_

#include <cstdint>
#include <string>

namespace moeserve {

// The fields that every chunk of a request repeats, also after a resume.
struct ResponseHeader {
  std::string id;
  int64_t created = 0;  // Unix seconds.
  std::string model;
  // Empty, or a JSON object of the parameters that /v1/responses repeats.
  std::string echoed_fields;
  uint64_t model_fingerprint = 0;
};

struct TokenUsage {
  int64_t prompt_tokens = 0;
  int64_t cached_tokens = 0;
  int64_t completion_tokens = 0;
  int64_t expert_calls = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_API_RESPONSE_FIELDS_H_
