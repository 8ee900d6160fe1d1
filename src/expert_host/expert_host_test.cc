#include "expert_host/expert_host.h"

#include <limits>
#include <map>
#include <optional>

#include "base/status_testing.h"
#include "base/temporary_directory_testing.h"
#include "expert_host/expert_host_testing.h"
#include "gtest/gtest.h"
#include "net/rpc/event_loop_testing.h"
#include "protocol/cluster/expert_mask_fields.h"

namespace moeserve {
namespace {

using std::chrono_literals::operator""ms;

// Loads at this rate do not finish during a test.
constexpr size_t kStalledLoadBandwidth = 1;

class ExpertHostTest : public testing::Test {
 protected:
  struct SentCall {
    int layer;
    SharedBuffer inputs;
    std::vector<std::optional<RowOutcome>> outcomes;  // The last of each row.
    std::vector<int> cold_row_indices;  // Those that ever waited for a load.
  };

  void StartHost(const ExpertHostOptions& options = {.threads = {3}},
                 const std::filesystem::path& model = GetTinyModelDirectory()) {
    host_.emplace(options, model);
    client_.emplace(
        runtime_->event_loop(), Endpoint::Parse(host_->address()).value(),
        runtime_->connection_options(),
        ConnectionHandlers{
            .on_frame =
                [this](Connection& /*connection*/, const Frame& frame) {
                  CheckReply(ParseExpertReply(frame.payload).value());
                  return absl::OkStatus();
                },
            .on_close = [this](auto&... /*arguments*/) { ++close_count_; }});
    WaitUntil([&] { return client_->GetConnection() != nullptr; });
  }

  void WaitUntil(const std::function<bool()>& condition) {
    ASSERT_TRUE(RunUntil(runtime_->event_loop(), condition));
  }

  ExpertInput GetInput(const SharedBuffer& inputs, int row_index) const {
    return ExpertRowLayout(config_).GetInput(inputs.data(), row_index);
  }

  SharedBuffer MakeInputs(int row_count, ExpertMask experts = kAllExperts) {
    return MakeRandomInputs(config_, row_count, experts, random_);
  }

  SentCall& SendCall(int layer, const SharedBuffer& inputs,
                     ColdPolicy policy = ColdPolicy::kLoadAndWait) {
    const ExpertCallHeader header{
        calls_.size(), static_cast<uint16_t>(inputs.size() / input_size_),
        static_cast<uint16_t>(layer), /*block_size=*/4, policy};
    client_->GetConnection()->Send(MessageType::kExpertCall,
                                   {SerializeRecord(header), inputs});
    SentCall& call = calls_[header.call_id] = {layer, inputs};
    call.outcomes.resize(header.row_count);
    return call;
  }

  void CheckReply(const ExpertReply& reply) {
    SentCall& call = calls_.at(reply.header->call_id);
    std::string expected;
    for (const int row_index : reply.row_indices) {
      std::optional<RowOutcome>& outcome = call.outcomes.at(row_index);
      EXPECT_TRUE(!outcome || outcome == RowOutcome::kWaitingForLoad);
      outcome = reply.header->outcome;
      if (outcome == RowOutcome::kWaitingForLoad)
        call.cold_row_indices.push_back(row_index);
      if (outcome != RowOutcome::kComputed) continue;
      expected +=
          ComputeExpectedOutput(call.layer, GetInput(call.inputs, row_index));
    }
    EXPECT_TRUE(
        std::ranges::equal(std::as_bytes(std::span(expected)), reply.vectors));
  }

  void WaitForOutcome(const SentCall& call,
                      RowOutcome outcome = RowOutcome::kComputed) {
    WaitUntil([&] {
      return std::ranges::count(call.outcomes, outcome) == call.outcomes.size();
    });
  }

  void WaitForAllCalls() {
    for (const auto& [call_id, call] : calls_) WaitForOutcome(call);
  }

  void WaitForWarmExperts(int layer, ExpertMask experts) {
    WaitUntil([&] {
      return GetResidentExperts(host_->GetReport().layers(layer)) == experts;
    });
  }

  const ExpertStore& store_ = GetTinyExpertStore();
  const ModelConfig& config_ = store_.config();
  const size_t input_size_ = ExpertRowLayout(config_).input_byte_size();
  const size_t layer_size_ = config_.expert_count * store_.GetExpertByteSize();
  std::mt19937_64 random_{1};
  std::unique_ptr<NodeRuntime> runtime_ = CreateTestRuntime(config_);
  std::optional<TestExpertHost> host_;
  std::optional<RpcClient> client_;
  std::map<uint64_t, SentCall> calls_;
  int close_count_ = 0;
};

TEST_F(ExpertHostTest, ComputesEachRowOnceAtEveryBatchSize) {
  StartHost();
  int total_row_count = 0;
  for (const int row_count : {1, 2, 25, 1, 1500, 97, 3, 300}) {
    SendCall(row_count % 2, MakeInputs(row_count, 0xfff));
    total_row_count += row_count;
  }
  WaitForAllCalls();

  const wire::ExpertHostReport report = host_->GetReport();
  EXPECT_EQ(report.expert_calls_total(),
            config_.experts_per_token * total_row_count);
  EXPECT_EQ(report.call_messages_total(), 8);
  EXPECT_EQ(report.block_loads_total(), 6);
  EXPECT_EQ(report.resident_bytes(), 24 * store_.GetExpertByteSize());
}

TEST_F(ExpertHostTest, RestartsThreadsAfterIdlePeriod) {
  StartHost();
  const auto count_threads = [] {
    return std::ranges::distance(
        std::filesystem::directory_iterator("/proc/self/task"));
  };
  const auto idle_thread_count = count_threads();
  WaitForOutcome(SendCall(0, MakeInputs(1000)));
  WaitUntil([&] { return count_threads() == idle_thread_count; });

  WaitForOutcome(SendCall(0, MakeInputs(1000)));
}

TEST_F(ExpertHostTest, ReturnsOneVectorForEachExpertOfPartialRow) {
  StartHost();
  const SharedBuffer inputs = MakeInputs(15);
  int expert_call_count = 0;
  for (unsigned absent_slots = 0; absent_slots < 15; ++absent_slots) {
    ForEachExpert(absent_slots, [&](int slot) {
      GetInput(inputs, absent_slots).experts[slot] = ExpertInput::kNoExpert;
    });
    expert_call_count += config_.experts_per_token - CountExperts(absent_slots);
  }
  WaitForOutcome(SendCall(0, inputs));

  EXPECT_EQ(host_->GetReport().expert_calls_total(), expert_call_count);
}

TEST_F(ExpertHostTest, MergesQueuedCallsOfOneLayer) {
  StartHost();
  WaitForOutcome(SendCall(0, MakeInputs(1, 0b1111)));
  host_->Freeze();
  for (int index = 0; index < 20; ++index) SendCall(0, MakeInputs(1, 0b1111));
  host_->Resume();
  WaitForAllCalls();

  // TCP may deliver the calls in a few parts.
  EXPECT_LE(host_->GetReport().expert_invocations_total(), 10 * 4);
}

TEST_F(ExpertHostTest, AnswersWarmRowsWhileOthersWait) {
  StartHost();
  WaitForOutcome(SendCall(0, MakeInputs(1, 0b1111)));
  const SharedBuffer inputs = MakeInputs(2, 0b1111);
  GetInput(inputs, 0).experts[3] = 9;

  const SentCall& call = SendCall(0, inputs);
  WaitForOutcome(call);

  EXPECT_EQ(call.cold_row_indices, std::vector{0});
}

TEST_F(ExpertHostTest, RefusesColdRowsAndLoadsOnlyOnRequest) {
  StartHost();
  WaitForOutcome(SendCall(0, MakeInputs(3, 0xf), ColdPolicy::kRefuse),
                 RowOutcome::kRefusedCold);
  WaitForOutcome(SendCall(0, MakeInputs(3, 0xf0), ColdPolicy::kLoadAndRefuse),
                 RowOutcome::kRefusedCold);

  WaitForWarmExperts(0, 0xf0);
  EXPECT_EQ(host_->GetReport().block_loads_total(), 1);
}

TEST_F(ExpertHostTest, BoundsMemoryOfWaitingCallsAndLoadsOnce) {
  StartHost({.queue_memory = 100 * input_size_,
             .faults = {.load_bandwidth = kStalledLoadBandwidth}});
  for (int index = 0; index < 2; ++index) {
    WaitForOutcome(SendCall(0, MakeInputs(30, 0xf)),
                   RowOutcome::kWaitingForLoad);
  }
  WaitForOutcome(SendCall(0, MakeInputs(30, 0xf)),
                 RowOutcome::kRefusedOverloaded);

  EXPECT_EQ(host_->GetReport().block_loads_total(), 1);
}

TEST_F(ExpertHostTest, ServesNonFiniteFloats) {
  StartHost();
  using Limits = std::numeric_limits<float>;
  for (const float value : {Limits::quiet_NaN(), Limits::infinity(),
                            -Limits::max(), Limits::denorm_min()}) {
    const SharedBuffer inputs = MakeInputs(3);
    GetInput(inputs, 0).activation.scale = value;
    GetInput(inputs, 1).gates[2] = value;
    SendCall(0, inputs);
  }
  WaitForAllCalls();
}

TEST_F(ExpertHostTest, ClosesConnectionOnInvalidCallAndKeepsServing) {
  StartHost();
  SendCall(config_.layer_count, MakeInputs(1));
  WaitUntil([&] { return close_count_ == 1 && client_->GetConnection(); });

  WaitForOutcome(SendCall(0, MakeInputs(1)));
}

TEST_F(ExpertHostTest, FailsOnlyRowsOfCorruptExpert) {
  const TemporaryDirectory directory;
  CopyModelWithCorruptExpert(directory.path(), /*layer=*/1, /*expert=*/2);
  StartHost({}, directory.path());

  WaitForOutcome(SendCall(1, MakeInputs(2, 0b1111)), RowOutcome::kLoadFailed);
  WaitForOutcome(SendCall(1, MakeInputs(2, 0b11011)));
}

TEST_F(ExpertHostTest, ServesCallsThatRaceWithRelease) {
  StartHost({.threads = {2}, .idle_timeout = 1ms});
  wire::HostDirective directive;
  directive.set_block_size(4);
  SetExperts(kAllExperts, *directive.add_release());
  for (int index = 0; index < 50; ++index) {
    const SentCall& call = SendCall(0, MakeInputs(40, 0xff));
    WaitUntil([&] {
      host_->ApplyDirective(directive);
      return std::ranges::count(call.outcomes, RowOutcome::kComputed) == 40;
    });
  }
  WaitForOutcome(SendCall(1, MakeInputs(1)));

  WaitUntil([&] { return host_->GetReport().resident_bytes() == 0; });
}

TEST_F(ExpertHostTest, ServesAllLayersWithinBudgetOfOneLayer) {
  StartHost({.threads = {2}, .memory_budget = layer_size_});
  for (int index = 0; index < 48; ++index) {
    SendCall(random_() % config_.layer_count, MakeInputs(1 + random_() % 20));
  }
  for (const auto& [call_id, call] : calls_) {
    WaitForOutcome(call);
    EXPECT_LE(host_->GetReport().resident_bytes(), layer_size_);
  }
}

TEST_F(ExpertHostTest, RejectsBudgetBelowOneLayer) {
  TaskPool pool(1, "test");
  EXPECT_THAT(ExpertHost::Start(*runtime_, store_,
                                {.memory_budget = layer_size_ - 1}, pool),
              HasError(absl::StatusCode::kInvalidArgument, "--memory-budget"));
}

TEST_F(ExpertHostTest, PrewarmsWholeBlocksAndIgnoresInvalidLayer) {
  StartHost();
  wire::HostDirective directive;
  directive.set_block_size(8);
  directive.add_prewarm()->set_layer(config_.layer_count);
  SetExperts(0x100, *directive.add_prewarm());
  host_->ApplyDirective(directive);

  WaitForWarmExperts(0, 0xff00);
}

}  // namespace
}  // namespace moeserve
