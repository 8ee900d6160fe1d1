#ifndef MOESERVE_NET_RPC_CONNECTION_H_
#define MOESERVE_NET_RPC_CONNECTION_H_

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <deque>
#include <functional>
#include <initializer_list>
#include <memory>
#include <optional>
#include <string>

#include "base/clock.h"
#include "net/rpc/frame.h"
#include "net/rpc/periodic_timer.h"

namespace moeserve {

struct ConnectionOptions {
  std::string cluster_secret;
  uint64_t model_fingerprint = 0;
  // Both sides send keepalives; a peer that is silent this long is closed.
  Duration liveness_timeout = std::chrono::milliseconds(1500);
  // A peer that leaves this much unread is closed.
  size_t max_queued_bytes = size_t{256} << 20;
};

class Connection;

// Handlers run on the event loop, never inside Send() or Close().
struct ConnectionHandlers {
  // The peer has proved that it has the cluster secret and the same model.
  std::function<void(Connection&)> on_open;
  // An error closes the connection.
  std::function<absl::Status(Connection&, Frame)> on_frame;
  // Runs once for each on_open.
  std::function<void(Connection&, const absl::Status& reason)> on_close;
};

// An authenticated, framed TCP connection. Use it only on its event loop, which
// must have a single thread. To keep it past a handler, hold
// shared_from_this().
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  enum class Side { kClient, kServer };

  // Use RpcClient or RpcServer. Here `handlers.on_close` also runs if the
  // handshake fails.
  Connection(boost::asio::io_context& event_loop,
             boost::asio::ip::tcp::socket socket, Side side,
             ConnectionOptions options, ConnectionHandlers handlers);
  void Start();

  // Queues a frame whose payload is the concatenation of `parts`, which must
  // not change afterwards. Does nothing on a closed connection.
  void Send(MessageType type, std::initializer_list<SharedBuffer> parts);
  void Send(MessageType type, const google::protobuf::MessageLite& message);

  void Close(const absl::Status& reason);

  // Closes the connection without running any further handler.
  void Abandon();

  bool is_open() const { return state_ == State::kOpen; }
  bool was_opened() const { return was_opened_; }
  const std::string& peer_address() const { return peer_address_; }
  TimePoint last_receive_time() const { return last_receive_time_; }

 private:
  enum class State { kAwaitingHello, kAwaitingProof, kOpen, kClosed };

  void StartRead();
  absl::Status ReceiveFrames();
  absl::Status HandleFrame(Frame frame);
  absl::Status HandleHello(const Frame& frame);
  absl::Status HandleAuthentication(const Frame& frame);
  void WriteQueuedBytes();
  void CheckLiveness();

  boost::asio::io_context& event_loop_;
  boost::asio::ip::tcp::socket socket_;
  const Side side_;
  const ConnectionOptions options_;
  const ConnectionHandlers handlers_;
  std::string peer_address_;
  State state_ = State::kAwaitingHello;
  bool was_opened_ = false;
  bool is_abandoned_ = false;
  std::string own_hello_;
  std::string peer_hello_;
  uint64_t peer_fingerprint_ = 0;

  FrameDecoder decoder_;
  TimePoint last_receive_time_;
  std::deque<SharedBuffer> write_queue_;
  size_t queued_byte_count_ = 0;
  bool is_waiting_until_writable_ = false;

  std::optional<PeriodicTimer> liveness_timer_;
  int silent_interval_count_ = 0;
  bool has_sent_in_interval_ = false;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_RPC_CONNECTION_H_
