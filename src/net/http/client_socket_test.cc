#include "net/http/client_socket.h"

#include <algorithm>
#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/read.hpp>
#include <list>
#include <string>
#include <thread>

#include "base/clock.h"
#include "gtest/gtest.h"
#include "net/rpc/event_loop_testing.h"
#include "net/rpc/listener.h"

namespace moeserve {
namespace {

using boost::asio::ip::tcp;

// A connection whose client has stopped reading, with more bytes in the
// server's kernel than the client's window takes.
struct StalledConnection {
  explicit StalledConnection(tcp::acceptor& acceptor)
      : client(acceptor.get_executor(), tcp::v4()) {
    client.set_option(tcp::socket::receive_buffer_size(2048));
    client.connect(acceptor.local_endpoint());
    client.non_blocking(true);
    server.emplace(acceptor.accept(), nullptr);
    server->Write(std::string(kMaxKernelUnsentBytes, 'x'), /*is_last=*/false);
  }

  // Returns false if no byte was available.
  bool ReadOnce() {
    std::array<char, kMaxKernelUnsentBytes> buffer;
    boost::system::error_code error;
    received_byte_count += client.read_some(boost::asio::buffer(buffer), error);
    return !error;
  }

  bool TryReset() {
    if (server->is_open() && server->TryStopTransmission()) {
      server->GetDeliveredOffset();
      server->Close(/*should_reset=*/true);
    }
    return !server->is_open();
  }

  tcp::socket client;
  std::optional<ClientSocket> server;
  uint64_t received_byte_count = 0;
};

void SpinUntil(TimePoint time) {
  while (Clock::now() < time) {
  }
}

// Each client reads, and so opens its window, between 25 us before and 25 us
// after the server's first attempt.
TEST(ClientSocketTest, CountsBytesThatAConcurrentWindowUpdateReleases) {
  constexpr int kConnectionCount = 400;
  constexpr Duration kTrialInterval = std::chrono::microseconds(500);
  constexpr Duration kSkewStep = std::chrono::nanoseconds(125);
  boost::asio::io_context event_loop;
  tcp::acceptor acceptor(event_loop,
                         {boost::asio::ip::address_v4::loopback(), 0});
  std::list<StalledConnection> connections;
  while (connections.size() < kConnectionCount) {
    connections.emplace_back(acceptor);
  }
  // By then the windows are closed, and all bytes in them are acknowledged.
  const TimePoint start_time = Clock::now() + std::chrono::milliseconds(500);

  std::thread reader([&] {
    TimePoint time = start_time - kSkewStep * kConnectionCount / 2;
    for (StalledConnection& connection : connections) {
      SpinUntil(time += kTrialInterval + kSkewStep);
      connection.ReadOnce();
    }
  });
  TimePoint time = start_time;
  for (StalledConnection& connection : connections) {
    SpinUntil(time += kTrialInterval);
    connection.TryReset();
  }
  reader.join();
  ASSERT_TRUE(RunUntil(event_loop, [&] {
    return std::ranges::count_if(connections, &StalledConnection::TryReset) ==
           kConnectionCount;
  }));

  for (StalledConnection& connection : connections) {
    while (connection.ReadOnce()) {
    }
    EXPECT_EQ(connection.server->GetDeliveredOffset(),
              connection.received_byte_count);
  }
}

TEST(ClientSocketTest, RetransmitsNothingIfTheResetIsDelayed) {
  boost::asio::io_context event_loop;
  tcp::acceptor acceptor(event_loop,
                         {boost::asio::ip::address_v4::loopback(), 0});
  tcp::socket client(event_loop);
  client.connect(acceptor.local_endpoint());
  ClientSocket server(acceptor.accept(), nullptr);
  SetSegmentsDropped(client.native_handle(), true);
  server.Write("lost", /*is_last=*/false);
  ASSERT_TRUE(
      RunUntil(event_loop, [&] { return server.TryStopTransmission(); }));

  SetSegmentsDropped(client.native_handle(), false);

  // The second condition holds once the kernel has ended the connection.
  ASSERT_TRUE(RunUntil(event_loop, [&] {
    return client.available() > 0 || server.HasClientClosed();
  }));
  EXPECT_EQ(client.available(), server.GetDeliveredOffset());
}

}  // namespace
}  // namespace moeserve
