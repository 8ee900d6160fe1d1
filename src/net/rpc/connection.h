#ifndef MOESERVE_NET_RPC_CONNECTION_H_
#define MOESERVE_NET_RPC_CONNECTION_H_

#include <functional>
#include <initializer_list>
#include <memory>
#include <span>
#include <string>

#include "base/clock.h"
#include "base/priority.h"
#include "net/rpc/frame.h"
#include "net/rpc/periodic_timer.h"

namespace moeserve {

class Network;

// The Network of TCP sockets.
Network& GetTcpNetwork();

inline constexpr int kSlowKeepaliveFactor = 5;
inline constexpr size_t kMaxBacklogBytes = size_t{32} << 20;

struct ConnectionOptions {
  std::string cluster_secret;
  uint64_t model_fingerprint = 0;
  // Also encrypts connections to local peers, which may be tunnels.
  bool requires_tls = false;
  // Both sides send keepalives; a peer that is silent this long is closed.
  Duration liveness_timeout = std::chrono::milliseconds(1500);
  // If both sides of a connection between machines set it, they multiply the
  // timeout by kSlowKeepaliveFactor after the handshake.
  bool allows_slow_keepalives = false;
  // If both sides of a connection between machines set it, expert calls and
  // replies use UDP, with the addresses and ports of the TCP connection.
  bool allows_datagrams = false;
  // A peer that leaves this much unread is closed.
  size_t max_queued_bytes = size_t{256} << 20;
  // Must outlive every RpcClient and RpcServer that has these options.
  Network* network = &GetTcpNetwork();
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

// An authenticated connection that carries messages. Use it only on its event
// loop, which must have a single thread. To keep it past a handler, hold
// shared_from_this().
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  enum class Side { kClient, kServer };

  virtual ~Connection() = default;

  // Queues a message whose payload is the concatenation of `parts`, which must
  // not change afterwards. Messages of one priority arrive in order; an urgent
  // one may overtake background ones. Does nothing on a closed connection.
  void Send(MessageType type, std::initializer_list<SharedBuffer> parts,
            Priority priority = Priority::kUrgent) {
    SendParts(type, parts, priority);
  }
  void Send(MessageType type, const google::protobuf::MessageLite& message,
            Priority priority = Priority::kUrgent) {
    Send(type, {SerializeMessage(message)}, priority);
  }

  virtual void Close(const absl::Status& reason) = 0;

  // Closes the connection without running any further handler.
  virtual void Abandon() = 0;

  // Restarts the liveness timeout of an open connection, multiplied by
  // kSlowKeepaliveFactor if `is_slow`. The peer must be told to do the same.
  virtual void SetSlowKeepalives(bool is_slow) = 0;

  virtual bool is_open() const = 0;
  virtual bool was_opened() const = 0;
  // Whether the peer is on this machine, judged from the socket's addresses.
  virtual bool is_local() const = 0;
  virtual const std::string& peer_address() const = 0;
  virtual TimePoint last_receive_time() const = 0;
  // Returns the bytes that count toward ConnectionOptions::max_queued_bytes.
  virtual size_t GetQueuedByteCount() const { return 0; }
  // While this is true, a sender without a bound of its own must wait or fail
  // its call, so that its backlog does not close the connection.
  bool IsBacklogged() const { return GetQueuedByteCount() > kMaxBacklogBytes; }
  // Returns the number of messages that were sent over UDP.
  virtual uint64_t GetDatagramFrameCount() const { return 0; }

 private:
  virtual void SendParts(MessageType type, std::span<const SharedBuffer> parts,
                         Priority priority) = 0;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_RPC_CONNECTION_H_
