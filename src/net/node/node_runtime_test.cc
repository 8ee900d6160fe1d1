#include "net/node/node_runtime.h"

#include <boost/asio/ip/tcp.hpp>
#include <csignal>
#include <future>
#include <iterator>
#include <list>
#include <thread>

#include "base/status_testing.h"

namespace moeserve {
namespace {

using boost::asio::ip::tcp;
using testing::ContainsRegex;

uint16_t FindFreePort() {
  boost::asio::io_context event_loop;
  return tcp::acceptor(event_loop, {boost::asio::ip::address_v4::loopback(), 0})
      .local_endpoint()
      .port();
}

std::string FetchHealth(const Endpoint& endpoint) {
  tcp::iostream stream(endpoint.host, std::to_string(endpoint.port));
  stream.expires_after(std::chrono::seconds(14));  // Below the idle timeout.
  stream << "GET /health HTTP/1.0\r\n\r\n" << std::flush;
  return {std::istreambuf_iterator<char>(stream), {}};
}

TEST(NodeRuntimeTest, IsHealthyWhileEventLoopRunsAndDoesNotDrain) {
  const Endpoint endpoint{"127.0.0.1", FindFreePort()};
  ASSERT_OK_AND_ASSIGN(const auto runtime,
                       NodeRuntime::Create({.metrics_listen = endpoint},
                                           /*model_fingerprint=*/0));
  EXPECT_THAT(FetchHealth(endpoint), ContainsRegex("503.*did not respond"));

  std::promise<void> drain_started;
  const std::jthread thread(
      [&] { runtime->Run([&] { drain_started.set_value(); }); });
  EXPECT_THAT(FetchHealth(endpoint), ContainsRegex("200 OK"));

  EXPECT_EQ(std::raise(SIGTERM), 0);
  drain_started.get_future().wait();
  EXPECT_THAT(FetchHealth(endpoint), ContainsRegex("503.*draining"));
  runtime->Stop();
}

TEST(NodeRuntimeTest, AnswersBesideIdleConnections) {
  const Endpoint endpoint{"127.0.0.1", FindFreePort()};
  ASSERT_OK_AND_ASSIGN(const auto runtime,
                       NodeRuntime::Create({.metrics_listen = endpoint},
                                           /*model_fingerprint=*/0));
  const std::jthread thread([&] { runtime->Run([] {}); });
  std::list<tcp::iostream> idle_connections;
  while (idle_connections.size() < 100) {
    idle_connections.emplace_back(endpoint.host, std::to_string(endpoint.port));
  }

  EXPECT_THAT(FetchHealth(endpoint), ContainsRegex("200 OK"));
  runtime->Stop();
}

}  // namespace
}  // namespace moeserve
