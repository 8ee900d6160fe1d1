#ifndef MOESERVE_EXPERT_HOST_EXPERT_HOST_TESTING_H_
#define MOESERVE_EXPERT_HOST_EXPERT_HOST_TESTING_H_

#include <filesystem>
#include <functional>
#include <future>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "expert_host/expert_host.h"
#include "model/model_testing.h"
#include "protocol/expert/random_inputs.h"

namespace moeserve {

// Returns a runtime that can connect to a TestExpertHost of the same model.
std::unique_ptr<NodeRuntime> CreateTestRuntime(const ModelConfig& config);

const ExpertStore& GetTinyExpertStore();

// An expert host on its own thread and a free loopback port.
class TestExpertHost {
 public:
  explicit TestExpertHost(
      const ExpertHostOptions& options = {.threads = {2}},
      const std::filesystem::path& model_directory = GetTinyModelDirectory());
  ~TestExpertHost();

  const std::string& address() const { return host_->address(); }

  // Both run on the host's event loop and wait for it.
  wire::ExpertHostReport GetReport();
  void ApplyDirective(const wire::HostDirective& directive);

  // Blocks the event loop, as SIGSTOP would, until Resume() or destruction.
  void Freeze();
  void Resume() { resume_promise_ = {}; }

 private:
  void RunOnEventLoop(const std::function<void()>& function);

  std::unique_ptr<ExpertStore> store_;
  std::unique_ptr<NodeRuntime> runtime_;
  TaskPool pool_;
  std::unique_ptr<ExpertHost> host_;
  std::promise<void> resume_promise_;
  std::thread thread_;
};

// Returns the QuantizedVector records that answer `input` in the tiny model,
// computed one expert at a time. Not thread-safe.
std::string ComputeExpectedOutput(int layer, const ExpertInput& input);

// Copies the tiny model to `destination` and damages one expert.
void CopyModelWithCorruptExpert(const std::filesystem::path& destination,
                                int layer, int expert);

}  // namespace moeserve

#endif  // MOESERVE_EXPERT_HOST_EXPERT_HOST_TESTING_H_
