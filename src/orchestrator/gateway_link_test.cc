#include "orchestrator/gateway_link.h"

#include <numeric>

#include "base/status_testing.h"
#include "model/model_testing.h"
#include "orchestrator/execution/local_expert_client_testing.h"

namespace moeserve {
namespace {

class GatewayLinkTest : public testing::Test {
 protected:
  void RunUntil(const std::function<bool()>& condition) {
    while (!condition()) {
      event_loop_.run_one();
      for (const auto& call : std::exchange(experts_.pending_calls(), {})) {
        std::vector<int> rows(call.batch->row_count);
        std::iota(rows.begin(), rows.end(), 0);
        call.handlers.on_rows_complete(rows);
      }
    }
  }

  boost::asio::io_context event_loop_;
  const ReferenceModel model_ = *ReferenceModel::Load(GetTinyModelDirectory());
  const Tokenizer tokenizer_ = *Tokenizer::Load(GetTinyModelDirectory());
  KvCache kv_cache_{
      *KvPagePool::Create(model_.decoder->GetKvPageByteSize(), 16 << 20), 0};
  LocalExpertClient experts_{model_};
  TaskPool task_pool_{1, "test"};
  Scheduler scheduler_{event_loop_, *model_.decoder, kv_cache_,
                       experts_,    task_pool_,      {}};
  DetachedSessions detached_sessions_;
};

TEST_F(GatewayLinkTest, RemovesDetachedSessionThatLacksMemoryToContinue) {
  ASSERT_OK_AND_ASSIGN(std::unique_ptr<Session> session,
                       Session::Start(scheduler_, tokenizer_, "request",
                                      {.generation = {.prompt = {1},
                                                      .max_tokens = 1000,
                                                      .ignore_eos = true}}));
  session->Attach(0, {.on_admission = [](int /*cached_token_count*/) {},
                      .on_token = [](auto&&... /*token*/) {}});
  const Sequence& sequence = session->sequence();
  RunUntil([&] { return !sequence.is_waiting(); });
  const int reserved_count = sequence.page_table.GetReservedPositionCount();
  const int free_count = kv_cache_.GetPositionCapacity() - reserved_count;
  KvCache::PageTable other_pages(kv_cache_, free_count);
  ASSERT_TRUE(other_pages.TryReserve(free_count));
  RunUntil([&] { return sequence.tokens.size() == reserved_count; });
  ASSERT_TRUE(detached_sessions_.Add(std::move(session), Clock::now()));
  RunUntil([&] { return sequence.is_stopped(); });
  // The event loop does not run again, so the link needs no connection.
  const auto link = std::make_shared<GatewayLink>(
      GatewayLink::Dependencies{event_loop_, model_.config(), tokenizer_,
                                scheduler_, detached_sessions_, /*get_load=*/{},
                                [](const ExpertSignature& /*counts*/) {}},
      nullptr);
  wire::SessionCommands commands;
  commands.add_commands()->mutable_start()->set_request_id("request");

  ASSERT_OK(link->HandleFrame(
      {MessageType::kSessionCommands, SerializeMessage(commands)}));

  EXPECT_EQ(link->GetSessionCount(), 0);
  EXPECT_EQ(kv_cache_.pool().used_page_count(), 0);
}

}  // namespace
}  // namespace moeserve
