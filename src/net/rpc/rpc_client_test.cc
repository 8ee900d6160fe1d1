#include "net/rpc/rpc_client.h"

#include <dlfcn.h>
#include <netdb.h>

#include <atomic>
#include <string_view>
#include <thread>

#include "gtest/gtest.h"
#include "net/rpc/event_loop_testing.h"
#include "net/rpc/rpc_server.h"

namespace moeserve {
namespace {

constexpr char kMockHost[] = "mock.invalid";

// The result of getaddrinfo() for kMockHost: an error, 0 for the loopback
// address, or EAI_INPROGRESS to block until this changes.
std::atomic<int> mock_lookup_result;
std::atomic<int> started_lookup_count;
std::atomic<int> finished_lookup_count;

}  // namespace

// Replaces the function of libc in this test program.
extern "C" int getaddrinfo(const char* name, const char* service,
                           const addrinfo* hints, addrinfo** addresses) {
  if (name != nullptr && std::string_view(name) == kMockHost) {
    ++started_lookup_count;
    while (mock_lookup_result == EAI_INPROGRESS)
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    const int result = mock_lookup_result;
    ++finished_lookup_count;
    if (result != 0) return result;
    name = "127.0.0.1";
  }
  return reinterpret_cast<decltype(&getaddrinfo)>(
      dlsym(RTLD_NEXT, "getaddrinfo"))(name, service, hints, addresses);
}

namespace {

class RpcClientTest : public testing::Test {
 protected:
  void SetUp() override {
    mock_lookup_result = EAI_INPROGRESS;
    started_lookup_count = finished_lookup_count = 0;
  }

  void TearDown() override {
    mock_lookup_result = EAI_NONAME;
    EXPECT_TRUE(RunUntil(event_loop_, [] {
      return finished_lookup_count == started_lookup_count;
    }));
  }

  RpcClient MakeClient(boost::asio::io_context& event_loop, const char* host) {
    return {event_loop, {host, server_->GetPort()}, options_, {}};
  }

  bool WaitForLookups(int count) {
    return RunUntil(event_loop_, [&] { return started_lookup_count >= count; });
  }

  bool WaitForConnection(const RpcClient& client) {
    return RunUntil(event_loop_,
                    [&] { return client.GetConnection() != nullptr; });
  }

  const ConnectionOptions options_ = {
      .cluster_secret = "secret", .liveness_timeout = std::chrono::seconds(60)};
  boost::asio::io_context event_loop_;
  const std::unique_ptr<RpcServer> server_ =
      *RpcServer::Listen(event_loop_, {"127.0.0.1", 0}, options_, {});
};

TEST_F(RpcClientTest, SlowLookupDelaysNoOtherClient) {
  const RpcClient slow_client = MakeClient(event_loop_, kMockHost);
  ASSERT_TRUE(WaitForLookups(1));

  ASSERT_TRUE(WaitForConnection(MakeClient(event_loop_, "127.0.0.1")));
  ASSERT_TRUE(WaitForConnection(MakeClient(event_loop_, "localhost")));

  mock_lookup_result = 0;
  EXPECT_TRUE(WaitForConnection(slow_client));
  EXPECT_EQ(started_lookup_count, 1);
}

TEST_F(RpcClientTest, RetriesFailedLookup) {
  mock_lookup_result = EAI_AGAIN;
  const RpcClient client = MakeClient(event_loop_, kMockHost);
  ASSERT_TRUE(WaitForLookups(2));

  mock_lookup_result = 0;

  EXPECT_TRUE(WaitForConnection(client));
}

TEST_F(RpcClientTest, DestructionDoesNotWaitForLookup) {
  {
    boost::asio::io_context client_event_loop;
    const RpcClient client = MakeClient(client_event_loop, kMockHost);
    ASSERT_TRUE(WaitForLookups(1));
  }

  EXPECT_EQ(finished_lookup_count, 0);
}

}  // namespace
}  // namespace moeserve
