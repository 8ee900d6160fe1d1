#include "storage/ledger/spool.h"

#include <sys/resource.h>

#include <bit>
#include <csignal>

#include "absl/strings/escaping.h"
#include "base/status_testing.h"
#include "base/temporary_directory_testing.h"
#include "model/checksum.h"

namespace moeserve {
namespace {

class SpoolTest : public testing::Test {
 protected:
  static SpoolRecord MakeRecord(int token_count) {
    return {.request_id = "cmpl-1",
            .lease_id = -5,
            .epoch = 2,
            .token_count = token_count};
  }

  std::filesystem::path GetFilePath() const {
    return std::filesystem::directory_iterator(directory_)->path();
  }

  // Writes the counts 1 to `token_count` to one slot of a new spool.
  std::unique_ptr<Spool> WriteCounts(int token_count) const {
    std::unique_ptr<Spool> spool = Spool::Create(directory_, 1).value();
    Spool::Slot slot = spool->AllocateSlot().value();
    for (int count = 1; count <= token_count; ++count) {
      spool->WriteRecord(slot, MakeRecord(count));
    }
    return spool;
  }

  TemporaryDirectory parent_directory_;
  const std::filesystem::path directory_ =
      parent_directory_.path() / "state" / "spool";
};

TEST_F(SpoolTest, FileIsPrivateAndDoesNotGrow) {
  using std::filesystem::perms;
  const auto spool = WriteCounts(10000);

  EXPECT_EQ(std::filesystem::status(directory_).permissions(),
            perms::owner_all);
  EXPECT_EQ(std::filesystem::status(GetFilePath()).permissions(),
            perms::owner_read | perms::owner_write);
  ASSERT_OK_AND_ASSIGN(const std::string bytes, ReadFile(GetFilePath()));
  EXPECT_EQ(bytes.size(), 2 * kSpoolRecordSize);
  EXPECT_THAT(ParseSpool(bytes).records,
              testing::ElementsAre(MakeRecord(10000)));
}

TEST_F(SpoolTest, Format1DoesNotChange) {
  const EncodedSpoolRecord encoded = EncodeSpoolRecord(
      {"cmpl-1", -5, 2, 400, RequestStatus::kFailed, "code", 7});

  const std::string fields =
      absl::HexStringToBytes(
          "fbffffffffffffff07000000000000000200000090010000") +
      "cmpl-1" + std::string(58, '\0') + '\3' + "code" + std::string(27, '\0');
  const auto checksum =
      std::bit_cast<std::array<char, 8>>(ComputeChecksum(fields));
  EXPECT_EQ(std::string(encoded.begin(), encoded.end()),
            std::string(checksum.begin(), checksum.end()) + fields);
}

TEST_F(SpoolTest, CorruptOrTruncatedRecordLeavesThePreviousOne) {
  WriteCounts(8);
  ASSERT_OK_AND_ASSIGN(const std::string bytes, ReadFile(GetFilePath()));

  for (size_t offset = kSpoolRecordSize + 1; offset < bytes.size(); ++offset) {
    std::string corrupt_bytes = bytes;
    corrupt_bytes[offset] ^= 0x10;
    for (const std::string& input : {corrupt_bytes, bytes.substr(0, offset)}) {
      const SpoolContents contents = ParseSpool(input);
      EXPECT_THAT(contents.records, testing::ElementsAre(MakeRecord(7)));
      EXPECT_EQ(contents.corrupt_record_count, 1);
    }
  }
}

TEST_F(SpoolTest, FreedSlotIsErasedAndAnEmptyFileIsDeleted) {
  ASSERT_OK_AND_ASSIGN(auto spool, Spool::Create(directory_, 1));
  Spool::Slot slot = spool->AllocateSlot().value();
  spool->WriteRecord(slot, MakeRecord(1));
  spool->WriteRecord(slot, MakeRecord(2));
  EXPECT_FALSE(spool->AllocateSlot().has_value());

  spool->FreeSlot(slot);

  EXPECT_EQ(ReadFile(GetFilePath()).value(),
            std::string(2 * kSpoolRecordSize, '\0'));
  spool.reset();
  EXPECT_TRUE(std::filesystem::is_empty(directory_));
}

// The file size limit stands for a full disk.
TEST_F(SpoolTest, CreationFailsWithoutSpaceAndLeavesNoFile) {
  rlimit original_limit = {};
  getrlimit(RLIMIT_FSIZE, &original_limit);
  const rlimit small_limit = {4096, original_limit.rlim_max};
  const auto original_handler = std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &small_limit);

  const absl::Status status = Spool::Create(directory_, 1024).status();

  setrlimit(RLIMIT_FSIZE, &original_limit);
  std::signal(SIGXFSZ, original_handler);
  EXPECT_THAT(status.ToString(),
              testing::HasSubstr("cannot allocate 262144 bytes"));
  EXPECT_TRUE(std::filesystem::is_empty(directory_));
}

// Without its blocks and with this limit, the file fails as on a broken disk.
TEST_F(SpoolTest, SurvivesFailedWritesAndRecordsAgainAfterwards) {
  ASSERT_OK_AND_ASSIGN(auto spool, Spool::Create(directory_, 1));
  Spool::Slot slot = spool->AllocateSlot().value();
  std::filesystem::resize_file(GetFilePath(), 0);
  rlimit original_limit = {};
  getrlimit(RLIMIT_FSIZE, &original_limit);
  const rlimit zero_limit = {0, original_limit.rlim_max};
  const auto original_handler = std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &zero_limit);

  spool->WriteRecord(slot, MakeRecord(1));

  setrlimit(RLIMIT_FSIZE, &original_limit);
  std::signal(SIGXFSZ, original_handler);
  EXPECT_EQ(std::filesystem::file_size(GetFilePath()), 0);
  spool->WriteRecord(slot, MakeRecord(2));
  EXPECT_THAT(ParseSpool(ReadFile(GetFilePath()).value()).records,
              testing::ElementsAre(MakeRecord(2)));
}

}  // namespace
}  // namespace moeserve
