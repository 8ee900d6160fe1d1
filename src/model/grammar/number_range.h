#ifndef MOESERVE_MODEL_GRAMMAR_NUMBER_RANGE_H_
#define MOESERVE_MODEL_GRAMMAR_NUMBER_RANGE_H_

#include <limits>
#include <optional>

#include "boost/json/value.hpp"
#include "model/grammar/grammar.pb.h"

namespace moeserve {

// The numeric keywords of a schema. Exclusive bounds are converted to the
// adjacent double.
struct NumberRange {
  double minimum = -std::numeric_limits<double>::infinity();
  double maximum = std::numeric_limits<double>::infinity();
  std::optional<double> multiple_of;  // Positive.
  bool is_integer = false;
};

// Returns the shortest decimal that is parsed as the finite `number`. Its
// significand is no multiple of 10, unless it is 0.
wire::DecimalValue ConvertToDecimal(const boost::json::value& number);

// Requires a `range` of integers or with `multiple_of`. Returns a NUMBER node
// whose values, parsed as doubles, are in it, or nothing if no such value fits
// the digits of a node.
std::optional<wire::GrammarNode> MakeNumberNode(const NumberRange& range);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_NUMBER_RANGE_H_
