#include "model/generator/generator.h"

#include <cmath>
#include <thread>
#include <vector>

#include "base/file.h"
#include "base/status_testing.h"
#include "base/temporary_directory_testing.h"
#include "model/config_file.h"
#include "model/inspection/integrity_check.h"
#include "model/manifest.h"

namespace moeserve {
namespace {

namespace fs = std::filesystem;
using absl::StatusCode;

class GeneratorTest : public testing::Test {
 protected:
  uint64_t GetFingerprint() const {
    return LoadModelConfig(path_).value().fingerprint;
  }

  uint64_t GenerateFingerprint(const GeneratorOptions& options) const {
    EXPECT_OK(GenerateModel(options, path_));
    return GetFingerprint();
  }

  TemporaryDirectory directory_;
  fs::path path_ = directory_.path() / "parent" / "model";
};

TEST_F(GeneratorTest, OutputIsIndependentOfThreadCount) {
  EXPECT_EQ(GenerateFingerprint({.preset = "tiny", .thread_count = 1}),
            GenerateFingerprint({.preset = "tiny", .thread_count = 7}));
}

TEST_F(GeneratorTest, SeedAndLocalityChangeWeights) {
  const uint64_t fingerprint = GenerateFingerprint({.preset = "tiny"});

  EXPECT_NE(GenerateFingerprint({.preset = "tiny", .seed = 2}), fingerprint);
  EXPECT_NE(GenerateFingerprint({.preset = "tiny", .locality = 0.5}),
            fingerprint);
}

TEST_F(GeneratorTest, KeepsOnlyModelWithSameOptions) {
  const uint64_t fingerprint = GenerateFingerprint({.preset = "tiny"});
  const fs::path link = directory_.path() / "link";
  fs::create_hard_link(path_ / kExpertsFileName, link);

  ASSERT_OK(GenerateModelIfAbsent({.preset = "Tiny"}, path_));
  EXPECT_TRUE(fs::equivalent(link, path_ / kExpertsFileName));

  ASSERT_OK(GenerateModelIfAbsent({.preset = "tiny", .seed = 2}, path_));
  EXPECT_NE(GetFingerprint(), fingerprint);
}

TEST_F(GeneratorTest, SerializesConcurrentCalls) {
  std::vector<std::jthread> threads(3);
  for (uint64_t seed = 0; seed < threads.size(); ++seed) {
    threads[seed] = std::jthread([this, seed] {
      EXPECT_OK(GenerateModel({.preset = "tiny", .seed = seed}, path_));
    });
  }
  threads.clear();

  EXPECT_OK(CheckModelIntegrity(path_, 2));
}

TEST_F(GeneratorTest, InterruptedGenerationLeavesNoModel) {
  const uint64_t fingerprint = GenerateFingerprint({.preset = "tiny"});
  // Fails the generation after it has replaced the dense weights.
  const fs::path temporary_path = path_ / "experts.safetensors.tmp";
  fs::create_directory(temporary_path);

  EXPECT_FALSE(GenerateModel({.preset = "tiny", .seed = 2}, path_).ok());
  EXPECT_THAT(LoadModelConfig(path_), HasError(StatusCode::kNotFound, ""));

  fs::remove(temporary_path);
  ASSERT_OK(WriteFileAtomically(temporary_path, "partial contents"));
  ASSERT_OK(GenerateModelIfAbsent({.preset = "tiny"}, path_));
  EXPECT_EQ(GetFingerprint(), fingerprint);
  EXPECT_OK(CheckModelIntegrity(path_, 2));
  EXPECT_FALSE(fs::exists(temporary_path));
}

TEST_F(GeneratorTest, KeepsConfigOfAnotherProgram) {
  const fs::path config_path = directory_.path() / kConfigFileName;
  const std::string config = R"({"model_type": "llama", "limit": Infinity})";
  ASSERT_OK(WriteFileAtomically(config_path, config));

  EXPECT_THAT(GenerateModel({.preset = "tiny"}, directory_.path()),
              HasError(StatusCode::kFailedPrecondition, "not written by"));
  EXPECT_EQ(ReadFile(config_path).value(), config);
}

TEST_F(GeneratorTest, RejectsInvalidOptionsBeforeWriting) {
  EXPECT_THAT(GenerateModel({.preset = "huge"}, path_),
              HasError(StatusCode::kInvalidArgument, "large; got huge"));
  EXPECT_THAT(GenerateModel({.locality = NAN}, path_),
              HasError(StatusCode::kInvalidArgument, "[0, 1]; got nan"));
  EXPECT_THAT(GenerateModel({.thread_count = 0}, path_),
              HasError(StatusCode::kInvalidArgument, "thread_count"));
  EXPECT_FALSE(fs::exists(path_));
}

}  // namespace
}  // namespace moeserve
