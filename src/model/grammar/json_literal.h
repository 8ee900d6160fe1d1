#ifndef MOESERVE_MODEL_GRAMMAR_JSON_LITERAL_H_
#define MOESERVE_MODEL_GRAMMAR_JSON_LITERAL_H_

#include <string>

#include "boost/json/value.hpp"

namespace moeserve {

// Serializes `value` with the shortest decimal numbers, where Boost.JSON writes
// 1E-1. With `has_spaces`, one follows each comma and colon, as in Python.
std::string FormatJsonLiteral(const boost::json::value& value,
                              bool has_spaces = false);

// Returns a text that exactly the values share that JSON Schema calls equal,
// such as 1 and 1.0.
std::string FormatCanonicalJson(const boost::json::value& value);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_JSON_LITERAL_H_
