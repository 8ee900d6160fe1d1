#ifndef MOESERVE_MODEL_GRAMMAR_SCHEMA_COMPILER_H_
#define MOESERVE_MODEL_GRAMMAR_SCHEMA_COMPILER_H_

#include "absl/status/statusor.h"
#include "boost/json/value.hpp"
#include "model/grammar/grammar_builder.h"
#include "model/grammar/schema_keywords.h"

namespace moeserve {

// Adds the values of `schema` that have one of `types`, and returns a node that
// ends in kReturn. An error names the keyword or limit, and its location.
absl::StatusOr<int> CompileSchema(const boost::json::value& schema, int types,
                                  bool is_strict, GrammarBuilder& builder);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_SCHEMA_COMPILER_H_
