#include "model/expert_store.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/vfs.h>

#include <algorithm>

#include "base/file.h"
#include "base/mapped_memory.h"
#include "base/status_testing.h"
#include "base/temporary_directory_testing.h"
#include "model/generator/generator.h"
#include "model/manifest.h"

namespace moeserve {
namespace {

using absl::StatusCode;

class ExpertStoreTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK(GenerateModel({.preset = "tiny"}, directory_.path()));
    ASSERT_OK_AND_ASSIGN(store_, ExpertStore::Open(directory_.path()));
    weights_ = {memory_.data(), store_->GetExpertByteSize()};
  }

  int CountCachedPages() const {
    const size_t size = std::filesystem::file_size(path_);
    const File file = *File::Open(path_, O_RDONLY);
    void* mapping =
        mmap(nullptr, size, PROT_READ, MAP_SHARED, file.descriptor(), 0);
    std::vector<unsigned char> flags(DivideRoundingUp(size, kOsPageSize));
    EXPECT_EQ(mincore(mapping, size, flags.data()), 0);
    munmap(mapping, size);
    return std::ranges::count_if(flags, [](auto flag) { return flag & 1; });
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.path() / kExpertsFileName;
  std::unique_ptr<ExpertStore> store_;
  MappedMemory memory_ =
      *MappedMemory::Reserve(kHugePageSize, MappedMemory::PageSize::kSmall);
  std::span<std::byte> weights_;
};

TEST_F(ExpertStoreTest, LeavesNothingInPageCache) {
  struct statfs file_system {};
  ASSERT_EQ(statfs(path_.c_str(), &file_system), 0);
  if (file_system.f_type == TMPFS_MAGIC) {
    GTEST_SKIP() << "tmpfs stores its files in the page cache";
  }
  EXPECT_EQ(CountCachedPages(), 0);

  for (int expert = 0; expert < 64; ++expert) {
    ASSERT_OK(store_->ReadExpert(3, expert, weights_));
  }

  EXPECT_EQ(CountCachedPages(), 0);
  ASSERT_OK(ReadFile(path_));
  EXPECT_GT(CountCachedPages(), 0);
}

TEST_F(ExpertStoreTest, CorruptionAffectsOnlyItsExpert) {
  ASSERT_OK_AND_ASSIGN(const File file, File::Open(path_, O_WRONLY));
  const size_t last_expert_offset =
      std::filesystem::file_size(path_) - weights_.size();
  ASSERT_OK(file.WriteAt(last_expert_offset, weights_.first(64)));

  EXPECT_THAT(store_->ReadExpert(23, 63, weights_),
              HasError(StatusCode::kDataLoss, "layer 23 expert 63 in"));
  EXPECT_OK(store_->ReadExpert(23, 62, weights_));
}

TEST_F(ExpertStoreTest, DetectsTruncationAfterOpen) {
  std::filesystem::resize_file(path_, std::filesystem::file_size(path_) - 100);

  EXPECT_THAT(store_->ReadExpert(23, 63, weights_),
              HasError(StatusCode::kDataLoss, "is truncated"));
}

TEST_F(ExpertStoreTest, KeepsItsWeightsWhenDirectoryIsRegenerated) {
  ASSERT_OK(store_->ReadExpert(0, 0, weights_));
  const std::vector<std::byte> expected(weights_.begin(), weights_.end());

  ASSERT_OK(GenerateModel({.preset = "tiny", .seed = 2}, directory_.path()));

  ASSERT_OK(store_->ReadExpert(0, 0, weights_));
  EXPECT_TRUE(std::ranges::equal(weights_, expected));
}

TEST_F(ExpertStoreTest, ReadsReplacedFileOnlyIfItRepairsTheFailedExpert) {
  std::filesystem::resize_file(path_, std::filesystem::file_size(path_) - 100);
  ASSERT_OK(GenerateModel({.preset = "tiny", .seed = 2}, directory_.path()));
  EXPECT_FALSE(store_->ReadExpert(23, 63, weights_).ok());
  EXPECT_OK(store_->ReadExpert(0, 0, weights_));

  ASSERT_OK(GenerateModel({.preset = "tiny"}, directory_.path()));
  EXPECT_OK(store_->ReadExpert(23, 63, weights_));

  std::filesystem::remove(path_);
  EXPECT_OK(store_->ReadExpert(23, 63, weights_));
}

TEST_F(ExpertStoreTest, RejectsInvalidArguments) {
  EXPECT_THAT(store_->ReadExpert(24, 0, weights_),
              HasError(StatusCode::kInvalidArgument, "got 24 and 0"));
  EXPECT_THAT(store_->ReadExpert(0, -1, weights_),
              HasError(StatusCode::kInvalidArgument, "got 0 and -1"));
  EXPECT_THAT(store_->ReadExpert(0, 0, {}),
              HasError(StatusCode::kInvalidArgument, "16384 bytes; got 0"));
  EXPECT_THAT(store_->ReadExpert(0, 0, {weights_.data() + 64, weights_.size()}),
              HasError(StatusCode::kInvalidArgument, "aligned to 4096"));
}

}  // namespace
}  // namespace moeserve
