#include "model/reference/reference_model.h"

#include <mutex>
#include <vector>

#include "base/mapped_memory.h"
#include "base/status_macros.h"
#include "model/expert_store.h"
#include "model/tensor_specs.h"

namespace moeserve {
namespace {

// Reads each expert on its first call. A failed read is repeated by the next.
class LazyExpertExecutor : public ExpertExecutor {
 public:
  static int CountExperts(const ExpertStore& store) {
    return store.config().layer_count * store.config().expert_count;
  }

  LazyExpertExecutor(std::unique_ptr<ExpertStore> store, MappedMemory memory)
      : store_(std::move(store)),
        memory_(std::move(memory)),
        states_(CountExperts(*store_)) {}

  absl::Status Execute(int layer, int expert,
                       std::span<const QuantizedVector* const> inputs,
                       std::span<QuantizedVector* const> outputs) override {
    ASSIGN_OR_RETURN(const std::byte* weights, GetWeights(layer, expert));
    RunExpert(GetModelExpertShape(store_->config()), weights, inputs, outputs);
    return absl::OkStatus();
  }

 private:
  struct ExpertState {
    std::mutex mutex;
    bool is_loaded = false;
  };

  absl::StatusOr<const std::byte*> GetWeights(int layer, int expert) {
    const size_t index = layer * store_->config().expert_count + expert;
    const size_t byte_size = store_->GetExpertByteSize();
    std::byte* weights = memory_.data() + index * byte_size;
    ExpertState& state = states_[index];
    const std::lock_guard lock(state.mutex);
    if (!state.is_loaded) {
      RETURN_IF_ERROR(store_->ReadExpert(layer, expert, {weights, byte_size}));
      state.is_loaded = true;
    }
    return weights;
  }

  std::unique_ptr<ExpertStore> store_;
  MappedMemory memory_;
  std::vector<ExpertState> states_;
};

}  // namespace

absl::StatusOr<ReferenceModel> ReferenceModel::Load(
    const std::filesystem::path& model_directory) {
  ReferenceModel model;
  ASSIGN_OR_RETURN(model.decoder, Decoder::Load(model_directory));
  ASSIGN_OR_RETURN(auto store, ExpertStore::Open(model_directory));
  ASSIGN_OR_RETURN(
      MappedMemory memory,
      MappedMemory::Reserve(
          LazyExpertExecutor::CountExperts(*store) * store->GetExpertByteSize(),
          MappedMemory::PageSize::kHuge));
  model.experts =
      std::make_shared<LazyExpertExecutor>(std::move(store), std::move(memory));
  return model;
}

}  // namespace moeserve
