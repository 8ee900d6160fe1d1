#include "ledger_member/io/subprocess.h"

#include "gmock/gmock.h"

namespace moeserve::ledger_member {
namespace {

TEST(SubprocessTest, CommandThatHangsTimesOut) {
  EXPECT_TRUE(absl::IsDeadlineExceeded(
      RunProgram({.command = {"/bin/sleep", "600"},
                  .timeout = std::chrono::milliseconds(100)})
          .status()));
}

TEST(SubprocessTest, ShellReadsQuotedWordsUnchanged) {
  const std::string script =
      QuoteCommand({"printf", "[%s]", "a b", "", "it's $HOME"}) + "; cat";

  EXPECT_EQ(
      ReadProgramOutput({.command = {"/bin/sh", "-c", script}, .input = "end"})
          .value(),
      "[a b][][it's $HOME]end");
}

}  // namespace
}  // namespace moeserve::ledger_member
