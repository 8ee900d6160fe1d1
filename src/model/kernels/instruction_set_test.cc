#include "model/kernels/instruction_set.h"

#include <cstdlib>
#include <string>
#include <vector>

#include "gmock/gmock.h"
#include "gtest/gtest.h"
#include "model/kernels/instruction_set_testing.h"

namespace moeserve {
namespace {

constexpr char kVariable[] = "MOESERVE_INSTRUCTION_SET";

TEST(InstructionSetTest, DispatchesToEachSelectedSet) {
  std::vector<std::string> used;

  ForEachInstructionSet([&] { used.push_back(GetInstructionSet()); });

  EXPECT_EQ(used, GetSupportedInstructionSets());
  EXPECT_EQ(used.back(), "portable");
}

TEST(InstructionSetTest, AppliesEnvironmentVariable) {
  ForEachInstructionSet([] {
    const std::string original = GetInstructionSet();
    setenv(kVariable, "", /*replace=*/1);
    EXPECT_TRUE(SelectInstructionSetFromEnvironment().ok());
    EXPECT_EQ(GetInstructionSet(), original);

    setenv(kVariable, "Portable", /*replace=*/1);
    EXPECT_TRUE(SelectInstructionSetFromEnvironment().ok());
    EXPECT_EQ(GetInstructionSet(), "portable");
  });
  unsetenv(kVariable);
}

TEST(InstructionSetTest, RejectsUnknownName) {
  EXPECT_THAT(
      SelectInstructionSet("mmx").ToString(),
      testing::ContainsRegex(
          "MOESERVE_INSTRUCTION_SET must be one of .*portable.*got 'mmx'"));
}

}  // namespace
}  // namespace moeserve
