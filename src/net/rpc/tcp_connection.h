#ifndef MOESERVE_NET_RPC_TCP_CONNECTION_H_
#define MOESERVE_NET_RPC_TCP_CONNECTION_H_

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <optional>

#include "net/rpc/connection.h"
#include "net/rpc/datagram_channel.h"
#include "net/rpc/datagram_socket.h"
#include "net/rpc/periodic_timer.h"
#include "net/rpc/tcp_connector.h"
#include "net/rpc/wire_codec.h"

namespace moeserve {

// A Connection over a TCP socket and, if both sides allow datagrams, a UDP one.
// Its handlers run as Network specifies.
class TcpConnection final : public Connection {
 public:
  TcpConnection(boost::asio::io_context& event_loop, Side side,
                ConnectionOptions options, ConnectionHandlers handlers);

  // Call one of these once.
  void Connect(const Endpoint& endpoint);
  void Start(boost::asio::ip::tcp::socket socket, bool is_local);

  void Close(const absl::Status& reason) override;
  void Abandon() override;
  void SetSlowKeepalives(bool is_slow) override;
  bool is_open() const override { return state_ == State::kOpen; }
  bool was_opened() const override { return was_opened_; }
  bool is_local() const override { return is_local_; }
  const std::string& peer_address() const override { return peer_address_; }
  TimePoint last_receive_time() const override { return last_receive_time_; }
  size_t GetQueuedByteCount() const override {
    return codec_ ? codec_->queued_byte_count() : 0;
  }
  uint64_t GetDatagramFrameCount() const override {
    return datagram_channel_ ? datagram_channel_->datagram_frame_count() : 0;
  }

 private:
  enum class State {
    kConnecting,
    kAwaitingHello,
    kAwaitingProof,
    kOpen,
    kClosed
  };

  std::shared_ptr<TcpConnection> GetSharedThis() {
    return std::static_pointer_cast<TcpConnection>(shared_from_this());
  }
  void SendParts(MessageType type, std::span<const SharedBuffer> parts,
                 Priority priority) override;
  void SendToStream(MessageType type, std::span<const SharedBuffer> parts,
                    Priority priority);
  void StartDatagramChannel();
  void WaitForDatagrams();
  absl::Status ReceiveDatagrams();
  absl::Status DeliverFrame(Frame frame);
  void StartRead();
  absl::Status ReceiveFrames(size_t byte_count);
  void SendHello();
  absl::Status HandleFrame(Frame frame);
  absl::Status HandleHello(const Frame& frame);
  absl::Status HandleAuthentication(const Frame& frame);
  absl::Status WriteQueuedBytes();
  void WriteOrClose();
  void StartLivenessTimer(Duration timeout);
  void CheckLiveness(Duration timeout);

  boost::asio::io_context& event_loop_;
  boost::asio::ip::tcp::socket socket_;
  const Side side_;
  const ConnectionOptions options_;
  const ConnectionHandlers handlers_;
  std::shared_ptr<TcpConnector> connector_;
  std::string peer_address_;
  bool is_local_ = false;
  State state_ = State::kConnecting;
  bool was_opened_ = false;
  bool is_abandoned_ = false;
  std::string own_hello_;
  std::string peer_hello_;
  uint64_t peer_fingerprint_ = 0;
  bool peer_allows_slow_keepalives_ = false;

  std::optional<WireCodec> codec_;  // Set by Start().
  TimePoint last_receive_time_;
  bool is_waiting_until_writable_ = false;

  std::optional<DatagramSocket> datagram_socket_;
  std::optional<DatagramChannel> datagram_channel_;  // Set once it is open.

  std::optional<PeriodicTimer> liveness_timer_;
  int silent_interval_count_ = 0;
  bool has_sent_in_interval_ = false;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_RPC_TCP_CONNECTION_H_
