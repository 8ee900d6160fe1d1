#ifndef MOESERVE_MODEL_KERNELS_INSTRUCTION_SET_TESTING_H_
#define MOESERVE_MODEL_KERNELS_INSTRUCTION_SET_TESTING_H_

#include <string>

#include "absl/functional/function_ref.h"
#include "gtest/gtest.h"
#include "model/kernels/instruction_set.h"

namespace moeserve {

// Runs `test` with each supported instruction set, then restores the selection.
inline void ForEachInstructionSet(absl::FunctionRef<void()> test) {
  const std::string original = GetInstructionSet();
  for (const std::string& name : GetSupportedInstructionSets()) {
    SCOPED_TRACE("instruction set " + name);
    EXPECT_TRUE(SelectInstructionSet(name).ok());
    test();
  }
  EXPECT_TRUE(SelectInstructionSet(original).ok());
}

}  // namespace moeserve

#endif  // MOESERVE_MODEL_KERNELS_INSTRUCTION_SET_TESTING_H_
