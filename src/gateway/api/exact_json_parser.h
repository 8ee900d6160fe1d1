#ifndef MOESERVE_GATEWAY_API_EXACT_JSON_PARSER_H_
#define MOESERVE_GATEWAY_API_EXACT_JSON_PARSER_H_

#include <cstddef>
#include <string_view>

#include "boost/json/error.hpp"
#include "boost/json/value.hpp"

namespace moeserve {

struct JsonParseResult {
  boost::json::value value;
  boost::json::error_code error;
  size_t error_offset = 0;
};

// As boost::json::parse(), which before Boost 1.83 does not round a decimal to
// the nearest double.
JsonParseResult ParseJsonExactly(std::string_view text, size_t max_depth);

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_API_EXACT_JSON_PARSER_H_
