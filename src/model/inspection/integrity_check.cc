#include "model/inspection/integrity_check.h"

#include "base/mapped_memory.h"
#include "base/parallel_tasks.h"
#include "base/progress_counter.h"
#include "base/status_macros.h"
#include "model/dense_weights.h"
#include "model/expert_store.h"
#include "model/text/tokenizer.h"

namespace moeserve {

absl::Status CheckModelIntegrity(const std::filesystem::path& model_directory,
                                 int thread_count) {
  RETURN_IF_ERROR(Tokenizer::Load(model_directory).status());
  RETURN_IF_ERROR(DenseWeights::Load(model_directory).status());
  ASSIGN_OR_RETURN(const auto store, ExpertStore::Open(model_directory));
  TaskPool pool(thread_count, "check");
  ProgressCounter progress("layers checked", store->config().layer_count);
  return RunTasks(pool, store->config().layer_count, [&](int layer) {
    const size_t byte_size = store->GetExpertByteSize();
    ASSIGN_OR_RETURN(
        const MappedMemory weights,
        MappedMemory::Reserve(byte_size, MappedMemory::PageSize::kHuge));
    for (int expert = 0; expert < store->config().expert_count; ++expert) {
      RETURN_IF_ERROR(
          store->ReadExpert(layer, expert, {weights.data(), byte_size}));
    }
    progress.Increment();
    return absl::OkStatus();
  });
}

}  // namespace moeserve
