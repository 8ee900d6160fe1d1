#ifndef MOESERVE_MODEL_GRAMMAR_OUTPUT_BOUNDS_H_
#define MOESERVE_MODEL_GRAMMAR_OUTPUT_BOUNDS_H_

#include <limits>

namespace moeserve {

// Limits of a model's constrained output beyond those of the schema.
struct OutputBounds {
  static constexpr int kUnbounded = std::numeric_limits<int>::max();

  // Beyond the fewest that the schema requires.
  int max_extra_character_count = kUnbounded;  // Of a string.
  int max_extra_element_count = kUnbounded;    // Also of tool calls.
  int closing_size = 0;                        // As in wire::Grammar.
};

// Seeded weights close a string only by chance.
inline constexpr OutputBounds kSeededOutputBounds = {
    .max_extra_character_count = 32,
    .max_extra_element_count = 3,
    .closing_size = 512};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_OUTPUT_BOUNDS_H_
