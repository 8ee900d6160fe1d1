#ifndef MOESERVE_BENCH_SINGLE_PROCESS_IN_PROCESS_EXPERTS_H_
#define MOESERVE_BENCH_SINGLE_PROCESS_IN_PROCESS_EXPERTS_H_

#include <boost/asio/io_context.hpp>
#include <filesystem>
#include <memory>

#include "base/task_pool.h"
#include "expert_host/weight_arena.h"
#include "model/kernels/expert.h"
#include "orchestrator/expert_client/expert_client.h"

namespace moeserve {

// Runs an expert host's batches without sockets, with all weights resident.
// Only for measuring the cost of disaggregation; no server uses it.
class InProcessExperts : public ExpertClient {
 public:
  static absl::StatusOr<std::unique_ptr<InProcessExperts>> Load(
      boost::asio::io_context& event_loop,
      const std::filesystem::path& model_directory,
      const ThreadOptions& threads);

  void CallExperts(std::shared_ptr<ExpertBatch> batch,
                   Handlers handlers) override;

  Duration GetBusyTime() const { return pool_.GetBusyTime(); }
  double GetMeanBatchSize() const { return call_count_ / invocation_count_; }

 private:
  InProcessExperts(boost::asio::io_context& event_loop,
                   const ModelConfig& config, WeightArena arena,
                   const ThreadOptions& threads);

  boost::asio::io_context& event_loop_;
  const ExpertShape shape_;
  const ExpertRowLayout layout_;
  WeightArena arena_;
  double call_count_ = 0;
  double invocation_count_ = 0;
  TaskPool pool_;
};

}  // namespace moeserve

#endif  // MOESERVE_BENCH_SINGLE_PROCESS_IN_PROCESS_EXPERTS_H_
