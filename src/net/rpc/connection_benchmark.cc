// Measures the CPU time of one message, for both ends together, on one thread
// over loopback.

#include <benchmark/benchmark.h>

#include <algorithm>
#include <cstdlib>

#include "net/rpc/tcp_connection.h"

namespace moeserve {
namespace {

using boost::asio::ip::tcp;

class ConnectionPair {
 public:
  explicit ConnectionPair(bool uses_tls) {
    tcp::acceptor acceptor(event_loop_,
                           {boost::asio::ip::address_v4::loopback(), 0});
    tcp::socket socket(event_loop_);
    socket.connect(acceptor.local_endpoint());
    sender_->Start(std::move(socket), !uses_tls);
    receiver_->Start(acceptor.accept(), !uses_tls);
    while (!sender_->is_open() || !receiver_->is_open()) event_loop_.run_one();
  }

  // Directions alternate, as calls and replies do.
  void TransferMessage(const SharedBuffer& payload) {
    has_frame_ = false;
    sender_->Send(MessageType::kExpertCall, {payload}, Priority::kBackground);
    while (!has_frame_) event_loop_.run_one();
    std::swap(sender_, receiver_);
  }

 private:
  std::shared_ptr<TcpConnection> CreateConnection(Connection::Side side) {
    return std::make_shared<TcpConnection>(
        event_loop_, side, ConnectionOptions{"secret"},
        ConnectionHandlers{
            .on_frame =
                [this](Connection&, const Frame&) {
                  has_frame_ = true;
                  return absl::OkStatus();
                },
            .on_close = [](Connection&,
                           const absl::Status&) { std::abort(); }});
  }

  boost::asio::io_context event_loop_{1};
  std::shared_ptr<TcpConnection> sender_ =
      CreateConnection(Connection::Side::kClient);
  std::shared_ptr<TcpConnection> receiver_ =
      CreateConnection(Connection::Side::kServer);
  bool has_frame_ = false;
};

void BenchmarkMessage(benchmark::State& state) {
  const SharedBuffer payload(state.range(0));
  std::ranges::fill(payload.bytes(), std::byte{1});
  ConnectionPair pair(/*uses_tls=*/state.range(1) != 0);
  for ([[maybe_unused]] auto iteration : state) pair.TransferMessage(payload);
  state.SetBytesProcessed(state.iterations() * payload.size());
}
BENCHMARK(BenchmarkMessage)
    ->ArgNames({"bytes", "tls"})
    ->ArgsProduct({{300, 10'000, 100'000, 600'000}, {0, 1}});

void BenchmarkHandshake(benchmark::State& state) {
  for ([[maybe_unused]] auto iteration : state) {
    const ConnectionPair pair(/*uses_tls=*/state.range(0) != 0);
  }
}
BENCHMARK(BenchmarkHandshake)->ArgName("tls")->Arg(0)->Arg(1)->Iterations(200);

}  // namespace
}  // namespace moeserve
