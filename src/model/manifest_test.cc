#include "model/manifest.h"

#include <string>

#include "absl/strings/str_replace.h"
#include "base/file.h"
#include "base/status_testing.h"
#include "base/temporary_directory_testing.h"
#include "model/config_file.h"
#include "model/generator/presets.h"

namespace moeserve {
namespace {

using absl::StatusCode;

ModelManifest MakeManifest() {
  return {.config = *GetPresetConfig("large"),
          .origin = "a \"quoted\" origin",
          .tokenizer_checksum = 1,
          .dense_header_checksum = 2,
          .experts_header_checksum = ~uint64_t{0}};
}

absl::StatusOr<ModelManifest> ParseEdited(const std::string& old_text,
                                          const std::string& new_text) {
  std::string text = SerializeManifest(MakeManifest());
  EXPECT_GT(absl::StrReplaceAll({{old_text, new_text}}, &text), 0) << old_text;
  return ParseManifest(text);
}

uint64_t GetFingerprint(const ModelManifest& manifest) {
  return ParseManifest(SerializeManifest(manifest))->config.fingerprint;
}

TEST(ManifestTest, RoundTrips) {
  const std::string text = SerializeManifest(MakeManifest());

  ASSERT_OK_AND_ASSIGN(const ModelManifest manifest, ParseManifest(text));

  EXPECT_EQ(SerializeManifest(manifest), text);
  EXPECT_EQ(manifest.config.name, "moe-large");
  EXPECT_EQ(manifest.config.kv_head_count, 2);
  EXPECT_EQ(manifest.config.norm_epsilon, 1e-5F);
}

TEST(ManifestTest, FingerprintCoversEveryFile) {
  for (const auto member : {&ModelManifest::tokenizer_checksum,
                            &ModelManifest::dense_header_checksum,
                            &ModelManifest::experts_header_checksum}) {
    ModelManifest manifest = MakeManifest();
    ++(manifest.*member);
    EXPECT_NE(GetFingerprint(manifest), GetFingerprint(MakeManifest()));
  }
}

TEST(ManifestTest, FingerprintIgnoresNameAndFormatting) {
  const std::pair<std::string, std::string> edits[] = {
      {"\n", "\r\n"},
      {"moe-large", "renamed"},
      {": 10000,", ": 10000.0,"},
      {"{", "{\"sliding_window\": null,"}};
  for (const auto& [old_text, new_text] : edits) {
    ASSERT_OK_AND_ASSIGN(const auto manifest, ParseEdited(old_text, new_text));
    EXPECT_EQ(manifest.config.fingerprint, GetFingerprint(MakeManifest()));
  }
}

TEST(ManifestTest, DetectsChangedValue) {
  EXPECT_THAT(ParseEdited(": 10000,", ": 10001,"),
              HasError(StatusCode::kDataLoss, "corrupt"));
}

TEST(ManifestTest, NamesInvalidFieldAndValue) {
  struct Case {
    std::string old_text, new_text, message;
  };
  const Case cases[] = {
      {"version\": 1", "version\": 9",
       "format_version must be in [1, 2]; got 9"},
      {"tok\": 4", "tok\": 2", "num_experts_per_tok must be 4; got 2"},
      {"experts\": 64", "experts\": 129", "must be in [1, 128]; got 129"},
      {": 1024", ": 1000", "hidden_size must be a multiple of 64; got 1000"},
      {": 1024", ": \"x\"", "hidden_size is invalid"},
      {"hidden_size", "other", "hidden_size is missing"},
      {"dim\": 128", "dim\": 96", "head_dim must be 32, 64 or 128; got 96"},
      {"heads\": 2", "heads\": 3", "must be a multiple of 3; got 8"},
      {"eos_token_id\": 2", "eos_token_id\": 8192", "less than 8192"},
      {": 10000,", ": 0,", "rope_theta must be in"},
      {"ffffffffffffffff", "xyz", "hexadecimal digits; got xyz"},
      {"moe-large", "", "name must not be empty"},
      {"}", "", "invalid JSON"}};
  for (const auto& [old_text, new_text, message] : cases) {
    EXPECT_THAT(ParseEdited(old_text, new_text),
                HasError(StatusCode::kInvalidArgument, message));
  }
}

TEST(ManifestTest, LoadsFileWithByteOrderMark) {
  const TemporaryDirectory directory;
  ASSERT_OK(
      WriteFileAtomically(directory.path() / kConfigFileName,
                          "\xef\xbb\xbf" + SerializeManifest(MakeManifest())));

  ASSERT_OK_AND_ASSIGN(const auto config, LoadModelConfig(directory.path()));

  EXPECT_EQ(config.name, "moe-large");
}

TEST(ManifestTest, ReportsMissingModel) {
  const TemporaryDirectory directory;

  EXPECT_THAT(LoadModelConfig(directory.path()),
              HasError(StatusCode::kNotFound, "moeserve model generate"));
}

}  // namespace
}  // namespace moeserve
