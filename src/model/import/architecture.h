#ifndef MOESERVE_MODEL_IMPORT_ARCHITECTURE_H_
#define MOESERVE_MODEL_IMPORT_ARCHITECTURE_H_

#include <cstdint>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/json/json_fields.h"
#include "model/config.h"
#include "model/tensor_specs.h"

namespace moeserve {

// Consecutive rows of a checkpoint's tensor, times `factor`.
struct TensorSource {
  std::string name;
  std::vector<int64_t> shape;  // Of the whole tensor. The last extent is a row.
  size_t first_row = 0;
  int row_count = 1;
  float factor = 1;
};

struct ExpertSources {
  TensorSource gate;
  TensorSource up;
  TensorSource down;
};

// Maps the configuration and the tensors of a Hugging Face architecture to
// those of a model directory. Multipliers are folded into the weights.
class Architecture {
 public:
  struct Family;

  // `root` is the checkpoint's config.json. Returns an error that names any
  // setting that is not implemented.
  static absl::StatusOr<Architecture> Parse(json::value root,
                                            bool has_output_head);

  // Returns an error unless `root` has a supported model_type.
  static absl::Status CheckModelType(const json::value& root);

  // Has the checkpoint's vocabulary size, and no special tokens.
  const ModelConfig& config() const { return config_; }

  // A norm's source may be shorter than the parameter, and then repeats.
  TensorSource GetSource(const DenseParameter& parameter) const;
  ExpertSources GetExpertSources(int layer, int expert) const;

 private:
  absl::Status ReadDimensions(const json::value& root);
  absl::Status ReadMultipliers(const json::value& root);

  const Family* family_ = nullptr;
  ModelConfig config_;
  bool has_tied_embeddings_ = false;
  float embedding_factor_ = 1;
  float query_factor_ = 1;
  float residual_factor_ = 1;
  float logit_factor_ = 1;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_IMPORT_ARCHITECTURE_H_
