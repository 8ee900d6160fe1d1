#include "net/rpc/listener.h"

#include <gtest/gtest.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <deque>

#include "base/status_macros.h"
#include "net/rpc/event_loop_testing.h"

namespace moeserve {
namespace {

TEST(ListenerTest, AcceptedSocketInheritsOptions) {
  const std::vector<TcpOption> options = {{TCP_NODELAY, 1},
                                          {TCP_NOTSENT_LOWAT, 1234}};
  boost::asio::io_context event_loop;
  boost::asio::ip::tcp::socket accepted(event_loop);
  const auto on_accept = [&](auto socket) { accepted = std::move(socket); };
  const auto listener =
      Listener::Listen(event_loop, {"127.0.0.1", 0}, on_accept, options)
          .value();

  boost::asio::ip::tcp::socket client(event_loop);
  client.connect(
      {boost::asio::ip::address_v4::loopback(), listener->GetPort()});

  ASSERT_TRUE(RunUntil(event_loop, [&] { return accepted.is_open(); }));
  for (const TcpOption& option : options) {
    int value = 0;
    socklen_t size = sizeof value;
    getsockopt(accepted.native_handle(), IPPROTO_TCP, option.name, &value,
               &size);
    EXPECT_EQ(value, option.value);
  }
}

TEST(ListenerTest, AcceptsSeveralConnectionsInOneHandler) {
  constexpr int kClientCount = 100;
  boost::asio::io_context event_loop;
  int accepted_count = 0;
  const auto listener =
      Listener::Listen(event_loop, {"127.0.0.1", 0}, [&](auto /*socket*/) {
        ++accepted_count;
      }).value();
  std::deque<boost::asio::ip::tcp::socket> clients;
  for (int i = 0; i < kClientCount; ++i) {
    clients.emplace_back(event_loop)
        .connect(
            {boost::asio::ip::address_v4::loopback(), listener->GetPort()});
  }

  int handler_count = 0;
  while (accepted_count < kClientCount) handler_count += event_loop.run_one();

  EXPECT_LT(handler_count, kClientCount / 2);
}

constexpr int kClientsPerPhase = 20;

class SharedPortTest : public testing::Test {
 protected:
  using Socket = boost::asio::ip::tcp::socket;

  absl::StatusOr<std::shared_ptr<Listener>> StartListener(bool is_port_shared) {
    ASSIGN_OR_RETURN(
        auto listener,
        Listener::Bind(
            event_loop_, {"127.0.0.1", port_},
            [this](Socket socket) { accepted_.push_back(std::move(socket)); },
            {}, is_port_shared));
    RETURN_IF_ERROR(listener->Start());
    port_ = listener->GetPort();
    return listener;
  }

  // Connects before, while and after `listener` closes. Expects that the byte
  // of each client that has connected arrives on an accepted socket.
  void CloseUnderLoad(Listener& listener) {
    for (int i = 0; i < kClientsPerPhase; ++i) StartClient();
    listener.StartClose();
    for (int i = 0; i < kClientsPerPhase; ++i) StartClient();
    ASSERT_TRUE(RunUntil(event_loop_, [&] { return !listener.is_open(); }));
    for (int i = 0; i < kClientsPerPhase; ++i) StartClient();
    ASSERT_TRUE(RunUntil(event_loop_, [&] {
      return refused_count_ +
                 std::ranges::count_if(
                     accepted_,
                     [](Socket& socket) { return socket.available() == 1; }) ==
             std::ssize(clients_);
    }));
  }

  void StartClient() {
    Socket& client = clients_.emplace_back(event_loop_);
    client.async_connect({boost::asio::ip::address_v4::loopback(), port_},
                         [this, &client](boost::system::error_code error) {
                           if (error == boost::asio::error::connection_refused)
                             ++refused_count_;
                           if (!error) client.send(boost::asio::buffer("x", 1));
                         });
  }

  boost::asio::io_context event_loop_;
  uint16_t port_ = 0;
  std::deque<Socket> clients_;
  std::vector<Socket> accepted_;
  int refused_count_ = 0;
};

TEST_F(SharedPortTest, BothListenersMustShareThePort) {
  for (const bool is_first_shared : {false, true}) {
    port_ = 0;
    const auto first = StartListener(is_first_shared).value();

    EXPECT_FALSE(StartListener(/*is_port_shared=*/false).ok());
    EXPECT_EQ(StartListener(/*is_port_shared=*/true).ok(), is_first_shared);
  }
}

TEST_F(SharedPortTest, ClosingOneOfTwoListenersFailsNoClient) {
  const auto closing = StartListener(/*is_port_shared=*/true).value();
  const auto remaining = StartListener(/*is_port_shared=*/true).value();

  CloseUnderLoad(*closing);

  EXPECT_EQ(refused_count_, 0);
}

TEST_F(SharedPortTest, ClosingTheOnlyListenerRefusesOnlyLaterClients) {
  CloseUnderLoad(*StartListener(/*is_port_shared=*/true).value());

  EXPECT_EQ(accepted_.size(), kClientsPerPhase);
}

}  // namespace
}  // namespace moeserve
