#ifndef MOESERVE_GATEWAY_GATEWAY_FIXTURE_TESTING_H_
#define MOESERVE_GATEWAY_GATEWAY_FIXTURE_TESTING_H_

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "base/temporary_directory_testing.h"
#include "gateway/fake_exchange_testing.h"
#include "gateway/generation_endpoints.h"
#include "gateway/session_client/fake_fleet_testing.h"
#include "storage/ledger/postgres_testing.h"

namespace moeserve {

// A gateway's routes with a real ledger, a fake orchestrator and fake clients.
class GatewayFixture : public testing::Test {
 protected:
  static constexpr int kPromptTokenCount = 5;

  static void SetUpTestSuite();
  static void TearDownTestSuite() { GetPostgres().reset(); }
  static std::unique_ptr<TestPostgres>& GetPostgres();

  void SetUp() override;

  // Returns a completions body. `fields` are added, as in `"stream":true`.
  static std::string MakeBody(int max_tokens, const std::string& fields);
  static int64_t CountCalls(int token_count, int cached_token_count = 0);

  // Dispatches a request with the tenant's key.
  FakeExchange& Send(const std::string& method, const std::string& target,
                     const std::string& body = "", HttpHeaders headers = {});
  FakeExchange& StartStream(int max_tokens, HttpHeaders headers = {});
  FakeExchange& Resume(const std::string& id, int starting_after);

  void WaitUntil(absl::FunctionRef<bool()> condition);
  void WaitForEvents(const FakeExchange& client, size_t event_count);
  FakeExchange& WaitForEnd(FakeExchange& client);

  // Checks the status and the bill of a request through the API.
  void ExpectRecord(const std::string& id, const char* status,
                    int64_t expert_calls);
  int64_t GetRecordCount();

  void SetQuota(int64_t max_streams, int64_t expert_calls_per_second);

  boost::asio::io_context event_loop_;
  std::deque<FakeExchange> clients_;
  FakeFleet fleet_{event_loop_};
  std::unique_ptr<FakeOrchestrator> orchestrator_ = fleet_.AddOrchestrator();
  prometheus::Registry registry_;
  GatewayMetrics metrics_{registry_};
  QuotaTracker quotas_{std::chrono::seconds(2)};
  std::string ledger_url_;
  PutTenantResult tenant_;
  TemporaryDirectory spool_directory_;
  std::unique_ptr<Ledger> ledger_;
  std::optional<RequestContext> context_;
  std::optional<ResponderSet> responders_;
  BodyWorker worker_{event_loop_};
  std::optional<GenerationEndpoints> endpoints_;
  std::optional<Router> router_;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_GATEWAY_FIXTURE_TESTING_H_
