#include "rpc/listener.h"

#include <gtest/gtest.h>
#include <netinet/tcp.h>

#include "rpc/event_loop_testing.h"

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

}  // namespace
}  // namespace moeserve
