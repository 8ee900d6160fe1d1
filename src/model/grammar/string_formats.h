#ifndef MOESERVE_MODEL_GRAMMAR_STRING_FORMATS_H_
#define MOESERVE_MODEL_GRAMMAR_STRING_FORMATS_H_

#include <string>
#include <string_view>

#include "model/grammar/output_bounds.h"

namespace moeserve {

// The strings of a value of the keyword `format`.
struct StringFormat {
  std::string pattern;  // Without anchors.
  int max_length = OutputBounds::kUnbounded;
  // Unless empty, the pattern with which a generated value starts. It excludes
  // rare values whose start a model writes in another notation.
  std::string prefix_pattern;
  bool is_prefix_only_default = false;  // The keyword `pattern` replaces it.
};

// Returns null if the format is unknown.
const StringFormat* FindStringFormat(std::string_view name);

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_STRING_FORMATS_H_
