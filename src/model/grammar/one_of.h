#ifndef MOESERVE_MODEL_GRAMMAR_ONE_OF_H_
#define MOESERVE_MODEL_GRAMMAR_ONE_OF_H_

#include <vector>

#include "absl/status/status.h"
#include "model/grammar/schema_keywords.h"
#include "model/grammar/work_budget.h"

namespace moeserve {

// oneOf equals anyOf if no value matches two branches. Each of `branches` lists
// its alternatives, which have neither a $ref nor branches. Returns an error
// unless those of different branches differ in type, in their enum, or in the
// enum of a property, which may then become a tag of `outer`.
absl::Status MakeDisjoint(
    const std::vector<std::vector<SchemaKeywords>>& branches,
    SchemaKeywords& outer, WorkBudget& budget);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_ONE_OF_H_
