#include "base/supervisor/child_process.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <csignal>

#include "base/status_testing.h"
#include "base/supervisor/server_directory.h"
#include "base/temporary_directory_testing.h"

namespace moeserve {
namespace {

using absl::StatusCode;

TEST(ChildProcessTest, ReportsTheExitCodeAndTheEndOfTheLog) {
  const TemporaryDirectory directory;
  for (const bool has_descendants : {false, true}) {
    ASSERT_OK_AND_ASSIGN(
        const auto process,
        ChildProcess::Start(
            {.command = {"/bin/sh", "-c", "echo pid $$ >&2; exit 7"},
             .log_file = directory.path() / "sh.log",
             .has_descendants = has_descendants}));
    EXPECT_EQ(process->WaitForExit(), 7);
    EXPECT_THAT(process->DescribeExit(),
                HasError(StatusCode::kInternal,
                         "pid " + std::to_string(process->pid())));
  }
}

TEST(ChildProcessTest, ReportsAMissingProgram) {
  const TemporaryDirectory directory;
  ASSERT_OK_AND_ASSIGN(
      const auto process,
      ChildProcess::Start({{"/absent"}, directory.path() / "absent.log"}));
  EXPECT_THAT(process->DescribeExit(),
              HasError(StatusCode::kInternal, "cannot run /absent"));
}

TEST(ChildProcessTest, KillsOrphanedDescendantsInOtherSessions) {
  const TemporaryDirectory directory;
  ASSERT_OK_AND_ASSIGN(std::optional<File> lock,
                       LockDirectory(directory.path()));
  ASSERT_OK_AND_ASSIGN(
      const auto process,
      ChildProcess::Start(
          {.command = {"/bin/sh", "-c", "setsid sleep 600 & kill -9 $$"},
           .log_file = directory.path() / "sh.log",
           .descriptor = lock->descriptor(),
           .has_descendants = true}));
  lock.reset();

  EXPECT_EQ(process->WaitForExit(), 128 + SIGKILL);
  EXPECT_OK(LockDirectory(directory.path()));  // A survivor would hold it.
}

TEST(ChildProcessTest, KeepsALockThatTheProgramHasClosed) {
  const TemporaryDirectory directory;
  ASSERT_OK_AND_ASSIGN(const File file, File::Open(directory.path(), O_RDONLY));
  const std::filesystem::path fifo = directory.path() / "fifo";
  ASSERT_EQ(mkfifo(fifo.c_str(), 0600), 0);
  ASSERT_OK_AND_ASSIGN(std::optional<File> lock,
                       LockDirectory(directory.path()));
  ASSERT_OK_AND_ASSIGN(
      auto process,
      ChildProcess::Start(
          {.command = {"/bin/sh", "-c", "exec 3<&-; cat \"$0\"", fifo},
           .log_file = directory.path() / "sh.log",
           .descriptor = lock->descriptor(),
           .has_descendants = true}));
  lock.reset();
  // Blocks until `cat` runs.
  ASSERT_OK_AND_ASSIGN(const File writer, File::Open(fifo, O_WRONLY));

  EXPECT_NE(flock(file.descriptor(), LOCK_EX | LOCK_NB), 0);
  process.reset();
  EXPECT_EQ(flock(file.descriptor(), LOCK_EX | LOCK_NB), 0);
}

}  // namespace
}  // namespace moeserve
