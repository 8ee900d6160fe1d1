#ifndef MOESERVE_MODEL_GRAMMAR_SCHEMA_COMPILER_H_
#define MOESERVE_MODEL_GRAMMAR_SCHEMA_COMPILER_H_

#include <set>
#include <string>

#include "absl/status/statusor.h"
#include "boost/json/value.hpp"
#include "model/grammar/grammar_builder.h"
#include "model/grammar/schema_keywords.h"

namespace moeserve {

struct CompiledSchema {
  int node = 0;                            // Ends in kReturn.
  std::set<std::string> ignored_keywords;  // As JSON pointers.
};

// Adds the values of `schema` that have one of `types`. An error names the
// keyword or limit, and its location.
absl::StatusOr<CompiledSchema> CompileSchema(const boost::json::value& schema,
                                             int types, bool is_strict,
                                             GrammarBuilder& builder);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_SCHEMA_COMPILER_H_
