#ifndef MOESERVE_MODEL_EXPERT_STORE_H_
#define MOESERVE_MODEL_EXPERT_STORE_H_

#include <cstddef>
#include <filesystem>
#include <memory>
#include <span>
#include <utility>

#include "absl/status/statusor.h"
#include "model/config.h"

namespace moeserve {

// Reads experts from a model directory. Keeps only an index of 16 bytes per
// expert in memory, and nothing in the page cache. Thread-safe.
class ExpertStore {
 public:
  // Verifies the index and the file size. Reads no expert.
  static absl::StatusOr<std::unique_ptr<ExpertStore>> Open(
      const std::filesystem::path& model_directory);
  virtual ~ExpertStore() = default;

  const ModelConfig& config() const { return config_; }

  // A multiple of 4096.
  size_t GetExpertByteSize() const;

  // Fills `destination`, of GetExpertByteSize() bytes and aligned to 4096, with
  // the weights in the layout of model/kernels/expert.h. Blocks on the disk.
  // Returns DataLoss, naming the file, layer and expert, if the checksum does
  // not match.
  virtual absl::Status ReadExpert(int layer, int expert,
                                  std::span<std::byte> destination) const = 0;

 protected:
  explicit ExpertStore(ModelConfig config) : config_(std::move(config)) {}

 private:
  ModelConfig config_;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_EXPERT_STORE_H_
