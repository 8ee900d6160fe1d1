#include "model/inspection/integrity_check.h"

#include <fcntl.h>

#include <string>

#include "base/file.h"
#include "base/status_testing.h"
#include "base/temporary_directory_testing.h"
#include "model/model_testing.h"

namespace moeserve {
namespace {

namespace fs = std::filesystem;

void InvertBit(const fs::path& path, size_t offset) {
  ASSERT_OK_AND_ASSIGN(const File file, File::Open(path, O_RDWR));
  std::byte value{};
  ASSERT_OK(file.ReadAt(offset, {&value, 1}));
  value ^= std::byte{1};
  ASSERT_OK(file.WriteAt(offset, {&value, 1}));
}

// The parameter is a file name.
class IntegrityCheckTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    fs::copy(GetTinyModelDirectory(), directory_.path());
  }

  fs::path GetPath() const { return directory_.path() / GetParam(); }

  absl::Status CheckModel() const {
    return CheckModelIntegrity(directory_.path(), 2);
  }

  void ExpectErrorNamesFile() const {
    EXPECT_THAT(std::string(CheckModel().message()),
                testing::HasSubstr(GetPath().string()));
  }

  TemporaryDirectory directory_;
};

TEST_P(IntegrityCheckTest, DetectsInvertedBit) {
  const size_t size = fs::file_size(GetPath());
  for (const size_t offset : {size_t{0}, size_t{100}, size / 3, size - 4}) {
    SCOPED_TRACE(offset);
    InvertBit(GetPath(), offset);
    ExpectErrorNamesFile();
    InvertBit(GetPath(), offset);
  }
  EXPECT_OK(CheckModel());
}

TEST_P(IntegrityCheckTest, DetectsTruncationAndRemoval) {
  const size_t size = fs::file_size(GetPath());
  for (const size_t new_size : {size - 2, size / 2, size_t{20}, size_t{0}}) {
    SCOPED_TRACE(new_size);
    fs::resize_file(GetPath(), new_size);
    ExpectErrorNamesFile();
  }
  fs::remove(GetPath());
  ExpectErrorNamesFile();
}

INSTANTIATE_TEST_SUITE_P(AllFiles, IntegrityCheckTest,
                         testing::Values("config.json", "tokenizer.model",
                                         "dense.safetensors",
                                         "experts.safetensors"));

}  // namespace
}  // namespace moeserve
