#include "net/rpc/connection.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "base/status_testing.h"
#include "net/rpc/event_loop_testing.h"
#include "net/rpc/rpc_client.h"
#include "net/rpc/rpc_server.h"
#include "net/rpc/tcp_connection.h"

namespace moeserve {
namespace {

using boost::asio::ip::tcp;
using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

ConnectionOptions MakeOptions() {
  return {.cluster_secret = "secret",
          .model_fingerprint = 1,
          .liveness_timeout = 60s};
}

class ConnectionTest : public testing::Test {
 protected:
  // Starts a server that echoes every frame.
  void StartServer(uint16_t port, const ConnectionOptions& options) {
    server_ = *RpcServer::Listen(
        event_loop_, {"127.0.0.1", port}, options,
        {.on_frame = [](Connection& connection, const Frame& frame) {
          connection.Send(frame.type, {frame.payload});
          return absl::OkStatus();
        }});
  }

  ConnectionHandlers MakeRecordingHandlers() {
    return {.on_open = [this](Connection& /*connection*/) { ++open_count_; },
            .on_frame =
                [this](Connection& /*connection*/, Frame frame) {
                  frames_.push_back(std::move(frame));
                  return absl::OkStatus();
                },
            .on_close =
                [this](Connection& /*connection*/, const absl::Status& reason) {
                  close_reason_ = reason;
                }};
  }

  // Connects once, and returns why the connection closed.
  absl::Status GetCloseReason(uint16_t port, const ConnectionOptions& options) {
    const auto connection = GetTcpNetwork().Connect(
        event_loop_, {"127.0.0.1", port}, options, MakeRecordingHandlers());
    while (!close_reason_) event_loop_.run_one();
    return *close_reason_;
  }

  boost::asio::io_context event_loop_;
  std::unique_ptr<RpcServer> server_;
  int open_count_ = 0;
  std::vector<Frame> frames_;
  std::optional<absl::Status> close_reason_;
};

TEST_F(ConnectionTest, DeliversLargeAndSmallFramesInOrder) {
  StartServer(0, MakeOptions());
  const RpcClient client(event_loop_, {"127.0.0.1", server_->GetPort()},
                         MakeOptions(), MakeRecordingHandlers());
  while (open_count_ == 0) event_loop_.run_one();
  const std::vector<size_t> sizes = {kMaxFramePayloadSize, 0, 3, 1 << 20};

  for (const size_t size : sizes) {
    const SharedBuffer payload(size);
    std::ranges::fill(payload.bytes(), std::byte{7});
    client.GetConnection()->Send(MessageType::kExpertCall, {payload});
  }
  while (frames_.size() < sizes.size()) event_loop_.run_one();

  for (size_t index = 0; index < sizes.size(); ++index) {
    EXPECT_EQ(std::ranges::count(frames_[index].payload.bytes(), std::byte{7}),
              sizes[index]);
  }
}

TEST_F(ConnectionTest, UrgentFrameOvertakesBackgroundFrame) {
  StartServer(0, MakeOptions());
  for (const bool is_local : {true, false}) {
    tcp::socket socket(event_loop_);
    socket.connect(
        {boost::asio::ip::address_v4::loopback(), server_->GetPort()});
    const auto connection =
        std::make_shared<TcpConnection>(event_loop_, Connection::Side::kClient,
                                        MakeOptions(), MakeRecordingHandlers());
    connection->Start(std::move(socket), is_local);
    ASSERT_TRUE(RunUntil(event_loop_, [&] { return connection->is_open(); }));
    const SharedBuffer payload(kMaxFramePayloadSize);
    std::ranges::fill(payload.bytes(), std::byte{7});
    frames_.clear();

    connection->Send(MessageType::kExpertCall, {payload},
                     Priority::kBackground);
    connection->Send(MessageType::kExpertControl, {});

    ASSERT_TRUE(RunUntil(event_loop_, [&] { return frames_.size() == 2; }));
    EXPECT_EQ(frames_[0].type, MessageType::kExpertControl);
    EXPECT_TRUE(
        std::ranges::equal(frames_[1].payload.bytes(), payload.bytes()));
  }
}

TEST_F(ConnectionTest, ReconnectsToRestartedServer) {
  StartServer(0, MakeOptions());
  const uint16_t port = server_->GetPort();
  const RpcClient client(event_loop_, {"localhost", port}, MakeOptions(),
                         MakeRecordingHandlers());
  while (open_count_ == 0) event_loop_.run_one();

  server_.reset();
  StartServer(port, MakeOptions());
  while (open_count_ < 2) event_loop_.run_one();

  EXPECT_TRUE(close_reason_.has_value());
  ASSERT_NE(client.GetConnection(), nullptr);
  EXPECT_TRUE(client.GetConnection()->is_local());
}

TEST_F(ConnectionTest, RefusesDifferentSecret) {
  StartServer(0, MakeOptions());
  ConnectionOptions options = MakeOptions();
  options.cluster_secret = "other";

  EXPECT_THAT(GetCloseReason(server_->GetPort(), options),
              HasError(absl::StatusCode::kUnauthenticated, "cluster secret"));
  EXPECT_EQ(open_count_, 0);
}

TEST_F(ConnectionTest, RefusesDifferentModel) {
  StartServer(0, MakeOptions());
  ConnectionOptions options = MakeOptions();
  options.model_fingerprint = 2;

  EXPECT_THAT(
      GetCloseReason(server_->GetPort(), options),
      HasError(absl::StatusCode::kFailedPrecondition, "different model"));
  EXPECT_EQ(open_count_, 0);
}

TEST_F(ConnectionTest, ClosesSilentPeer) {
  const tcp::acceptor silent_acceptor(
      event_loop_, {boost::asio::ip::address_v4::loopback(), 0});
  ConnectionOptions options = MakeOptions();
  options.liveness_timeout = 10ms;

  EXPECT_THAT(GetCloseReason(silent_acceptor.local_endpoint().port(), options),
              HasError(absl::StatusCode::kDeadlineExceeded, "silent"));
}

TEST_F(ConnectionTest, KeepsItsTimeoutIfThePeerAllowsNoSlowKeepalives) {
  StartServer(0, MakeOptions());
  ConnectionOptions options = MakeOptions();
  options.liveness_timeout = 1s;
  options.allows_slow_keepalives = true;
  tcp::socket socket(event_loop_);
  socket.connect({boost::asio::ip::address_v4::loopback(), server_->GetPort()});
  const auto connection = std::make_shared<TcpConnection>(
      event_loop_, Connection::Side::kClient, options, MakeRecordingHandlers());

  connection->Start(std::move(socket), /*is_local=*/false);
  while (!close_reason_) event_loop_.run_one();

  EXPECT_THAT(*close_reason_,
              HasError(absl::StatusCode::kDeadlineExceeded, " 1000 ms"));
}

// Both ends treat their loopback connection as one between machines.
class DatagramConnectionTest : public ConnectionTest {
 protected:
  void ConnectToEchoServer(const std::string& address,
                           bool server_allows_datagrams) {
    tcp::acceptor acceptor(event_loop_,
                           {boost::asio::ip::make_address(address), 0});
    tcp::socket socket(event_loop_);
    socket.connect(acceptor.local_endpoint());
    ConnectionOptions options = MakeOptions();
    options.allows_datagrams = true;
    client_ =
        std::make_shared<TcpConnection>(event_loop_, Connection::Side::kClient,
                                        options, MakeRecordingHandlers());
    options.allows_datagrams = server_allows_datagrams;
    echo_server_ = std::make_shared<TcpConnection>(
        event_loop_, Connection::Side::kServer, options,
        ConnectionHandlers{
            .on_frame =
                [](Connection& connection, const Frame& frame) {
                  connection.Send(frame.type, {frame.payload});
                  return absl::OkStatus();
                },
            .on_close = [](Connection&, const absl::Status&) {}});
    client_->Start(std::move(socket), /*is_local=*/false);
    echo_server_->Start(acceptor.accept(), /*is_local=*/false);
    ASSERT_TRUE(RunUntil(event_loop_, [&] { return client_->is_open(); }));
  }

  // Sends all calls before it reads any echo.
  void ExpectEchoes(const std::vector<size_t>& sizes) {
    frames_.clear();
    for (const size_t size : sizes) {
      const SharedBuffer payload(size);
      std::ranges::fill(payload.bytes(), std::byte{7});
      client_->Send(MessageType::kExpertCall, {payload});
    }
    ASSERT_TRUE(
        RunUntil(event_loop_, [&] { return frames_.size() == sizes.size(); }));
    for (size_t index = 0; index < sizes.size(); ++index) {
      EXPECT_EQ(
          std::ranges::count(frames_[index].payload.bytes(), std::byte{7}),
          sizes[index]);
    }
  }

  std::shared_ptr<TcpConnection> client_;
  std::shared_ptr<TcpConnection> echo_server_;
};

TEST_F(DatagramConnectionTest, SendsCallsThatFitInTheWindowAsDatagrams) {
  for (const std::string address : {"127.0.0.1", "::ffff:127.0.0.1"}) {
    ConnectToEchoServer(address, /*server_allows_datagrams=*/true);
    ExpectEchoes({1});
    ExpectEchoes({1});  // This echo confirms the probe at the latest.
    const uint64_t old_count = client_->GetDatagramFrameCount();

    ExpectEchoes({0, kMaxFramePayloadSize, 3, 100'000});

    EXPECT_EQ(client_->GetDatagramFrameCount() - old_count, 3) << address;
    EXPECT_GT(echo_server_->GetDatagramFrameCount(), 0) << address;
  }
}

TEST_F(DatagramConnectionTest, UsesOnlyTcpWithAPeerWithoutDatagrams) {
  ConnectToEchoServer("127.0.0.1", /*server_allows_datagrams=*/false);

  ExpectEchoes({1});
  ExpectEchoes({0, 3, 100'000});

  EXPECT_EQ(client_->GetDatagramFrameCount(), 0);
}

TEST(EndpointTest, ParsesAndFormats) {
  for (const std::string text : {"node-1:80", "[::1]:65535", "0.0.0.0:0"}) {
    ASSERT_OK_AND_ASSIGN(const Endpoint endpoint, Endpoint::Parse(text));
    EXPECT_EQ(endpoint.ToString(), text);
  }
  for (const std::string text :
       {"host", ":80", "host:", "a b:80", "host:65536"}) {
    EXPECT_THAT(Endpoint::Parse(text),
                HasError(absl::StatusCode::kInvalidArgument, text));
  }
}

}  // namespace
}  // namespace moeserve
