#include "base/file.h"

#include <fcntl.h>

#include <array>

#include "base/status_testing.h"
#include "base/temporary_directory_testing.h"

namespace moeserve {
namespace {

TEST(FileTest, ReplacesContentsAndMode) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.path() / "file";
  ASSERT_OK(WriteFileAtomically(path, "first version"));

  ASSERT_OK(WriteFileAtomically(path, "second", 0600));

  ASSERT_OK_AND_ASSIGN(const std::string contents, ReadFile(path));
  EXPECT_EQ(contents, "second");
  EXPECT_EQ(std::filesystem::status(path).permissions(),
            std::filesystem::perms(0600));
}

TEST(FileTest, ReportsTruncation) {
  const TemporaryDirectory directory;
  ASSERT_OK(WriteFileAtomically(directory.path() / "file", "abc"));
  ASSERT_OK_AND_ASSIGN(const File file,
                       File::Open(directory.path() / "file", O_RDONLY));
  std::array<std::byte, 8> destination;

  EXPECT_THAT(file.ReadAt(0, destination),
              HasError(absl::StatusCode::kDataLoss, "truncated at byte 3"));
}

TEST(FileTest, NamesMissingFile) {
  EXPECT_THAT(ReadFile("/nonexistent/file"),
              HasError(absl::StatusCode::kNotFound, "/nonexistent/file"));
}

}  // namespace
}  // namespace moeserve
