#include "expert_host/expert_host_testing.h"

#include <fcntl.h>

#include <algorithm>
#include <array>
#include <boost/asio/post.hpp>
#include <boost/asio/use_future.hpp>
#include <set>
#include <utility>

#include "base/status_testing.h"
#include "model/manifest.h"
#include "model/safetensors.h"
#include "model/tensor_specs.h"

namespace moeserve {
namespace {

const std::byte* GetTinyExpertWeights(int layer, int expert) {
  const ExpertStore& store = GetTinyExpertStore();
  static const WeightArena arena =
      WeightArena::Create(store.config(), store.GetExpertByteSize()).value();
  static std::set<std::pair<int, int>> loaded_experts;
  if (loaded_experts.emplace(layer, expert).second) {
    EXPECT_OK(store.ReadExpert(layer, expert, arena.GetWeights(layer, expert)));
  }
  return arena.GetWeights(layer, expert).data();
}

}  // namespace

std::unique_ptr<NodeRuntime> CreateTestRuntime(const ModelConfig& config) {
  auto runtime = NodeRuntime::Create({.cluster_secret = "expert-test-secret"},
                                     config.fingerprint)
                     .value();
  // A test's event loop runs only while the test waits.
  const_cast<ConnectionOptions&>(runtime->connection_options())
      .liveness_timeout = std::chrono::minutes(5);
  return runtime;
}

const ExpertStore& GetTinyExpertStore() {
  static const auto store = ExpertStore::Open(GetTinyModelDirectory()).value();
  return *store;
}

TestExpertHost::TestExpertHost(const ExpertHostOptions& options,
                               const std::filesystem::path& model_directory)
    : store_(ExpertStore::Open(model_directory).value()),
      runtime_(CreateTestRuntime(store_->config())),
      pool_(options.threads, "expert"),
      host_(ExpertHost::Start(*runtime_, *store_, options, pool_).value()),
      thread_([this] { runtime_->event_loop().run(); }) {}

TestExpertHost::~TestExpertHost() {
  runtime_->Stop();
  Resume();
  thread_.join();
}

wire::ExpertHostReport TestExpertHost::GetReport() {
  wire::ExpertHostReport report;
  RunOnEventLoop([&] { report = host_->MakeReport(); });
  return report;
}

void TestExpertHost::ApplyDirective(const wire::HostDirective& directive) {
  RunOnEventLoop([&] { host_->ApplyDirective(directive); });
}

void TestExpertHost::Freeze() {
  std::promise<void> frozen;
  const std::future<void> is_frozen = frozen.get_future();
  boost::asio::post(runtime_->event_loop(),
                    [frozen = std::move(frozen),
                     resumed = resume_promise_.get_future()]() mutable {
                      frozen.set_value();
                      resumed.wait();
                    });
  is_frozen.wait();
}

void TestExpertHost::RunOnEventLoop(const std::function<void()>& function) {
  boost::asio::post(runtime_->event_loop(), boost::asio::use_future(function))
      .wait();
}

std::string ComputeExpectedOutput(int layer, const ExpertInput& input) {
  const ModelConfig& config = GetTinyExpertStore().config();
  const size_t vector_size = QuantizedVector::GetByteSize(config.hidden_size);
  const SharedBuffer buffer(input.experts.size() * vector_size);
  auto* const first = reinterpret_cast<QuantizedVector*>(buffer.data());
  std::vector<const QuantizedVector*> outputs;
  for (const uint8_t expert : input.experts) {
    if (expert == ExpertInput::kNoExpert) continue;
    auto* const output = reinterpret_cast<QuantizedVector*>(
        buffer.data() + outputs.size() * vector_size);
    RunExpert({config.hidden_size, config.intermediate_size},
              GetTinyExpertWeights(layer, expert),
              std::array{&input.activation}, {&output, 1});
    outputs.push_back(output);
  }
  if (outputs.size() == input.experts.size()) {
    CombineExpertOutputs(config.hidden_size, outputs, input.gates, first);
  }
  return {reinterpret_cast<const char*>(first),
          CountOutputVectors(input) * vector_size};
}

void CopyModelWithCorruptExpert(const std::filesystem::path& destination,
                                int layer, int expert) {
  std::filesystem::copy(GetTinyModelDirectory(), destination);
  const ModelManifest manifest = LoadManifest(destination).value();
  const File file = File::Open(destination / kExpertsFileName, O_RDWR).value();
  const size_t offset =
      ReadTensorIndex(file, manifest.experts_header_checksum,
                      GetExpertTensorSpecs(manifest.config))
          .value()[layer * manifest.config.expert_count + expert]
          .offset;
  std::byte value{};
  ASSERT_OK(file.ReadAt(offset, {&value, 1}));
  value = ~value;
  ASSERT_OK(file.WriteAt(offset, {&value, 1}));
}

}  // namespace moeserve
