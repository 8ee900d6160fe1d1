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
  int max_space_count = 64;                    // As in wire::Grammar.
  int max_digit_count = 4096;                  // As in wire::DecimalRange.
  int max_exponent = 9999;                     // As in wire::DecimalRange.
  // Whitespace is only spaces within a value. Integers, multiples, keys and the
  // values of an enum have one spelling, and objects and tuples have only what
  // their schema lists.
  bool is_minimal = false;
};

// Seeded weights close a string only by chance.
inline constexpr OutputBounds kSeededOutputBounds = {
    .max_extra_character_count = 32,
    .max_extra_element_count = 3,
    .closing_size = 512,
    .max_space_count = 1,
    .max_digit_count = 15,
    .max_exponent = 99,
    .is_minimal = true};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_GRAMMAR_OUTPUT_BOUNDS_H_
