#ifndef MOESERVE_NET_HTTP_HTTP_SERVER_H_
#define MOESERVE_NET_HTTP_HTTP_SERVER_H_

#include <boost/asio/io_context.hpp>
#include <boost/intrusive/list.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "net/http/http_connection.h"
#include "net/http/time_sliced_queue.h"
#include "net/rpc/listener.h"
#include "net/rpc/periodic_timer.h"

namespace moeserve {

struct HttpHandlers {
  std::function<void(HttpRequest, std::shared_ptr<HttpExchange>)> on_request;
  // Formats the errors that the server detects itself, such as 413.
  std::function<HttpResponse(int status, const std::string& message)>
      make_error_response;
  // Optional. Returns headers that any response to the request gets.
  std::function<HttpHeaders(const HttpRequest&)> make_common_headers;
};

// An HTTP/1.1 server on one event loop. At the connection limit, a new
// connection replaces the one that has gone longest without a request in
// service. At the memory limit, the largest buffers are dropped, and pieces
// of observed responses last.
class HttpServer {
 public:
  // A null `tls_context` selects plaintext.
  static absl::StatusOr<std::unique_ptr<HttpServer>> Listen(
      boost::asio::io_context& event_loop, const Endpoint& endpoint,
      const HttpLimits& limits, TlsContext tls_context, HttpHandlers handlers);

  // Closes all connections without notifying observers.
  ~HttpServer();

  // Returns a further listener for this server, on a port that other processes
  // share. The caller starts it, and destroys it before the server.
  absl::StatusOr<std::shared_ptr<Listener>> BindSharedPort(
      boost::asio::io_context& event_loop, const Endpoint& endpoint);

  // Open connections keep their certificate.
  void SetTlsContext(TlsContext context) { tls_context_ = std::move(context); }

  // While false, every response closes its connection.
  void SetKeepAliveAllowed(bool is_allowed) { allows_keep_alive_ = is_allowed; }

  // True while a complete request lacks a complete response.
  bool HasRequestInProgress() const;

  uint16_t GetPort() const { return listener_->GetPort(); }
  size_t connection_count() const { return connections_.size(); }
  // HttpLimits::max_connection_count, lowered to leave some of the process's
  // file descriptors to its other connections.
  size_t connection_limit() const { return connection_limit_; }
  size_t buffered_byte_count() const { return buffered_byte_count_; }

 private:
  friend class HttpConnection;

  HttpServer(boost::asio::io_context& event_loop, const HttpLimits& limits,
             TlsContext tls_context, HttpHandlers handlers);

  void Accept(boost::asio::ip::tcp::socket socket);
  void UpdateConnectionLimit();
  void HandleFileLimit();
  // Returns false if more than `connection_count` connections remain.
  bool EvictConnections(size_t connection_count);
  void AddBufferedBytes(ptrdiff_t byte_count);
  void DropLargestBuffers();
  std::vector<std::shared_ptr<HttpConnection>> ListConnections() const;

  const HttpLimits limits_;
  TlsContext tls_context_;
  const HttpHandlers handlers_;
  std::shared_ptr<Listener> listener_;
  // The TLS handshakes, reads and dispatches of new requests. They need no API
  // key, so a burst of them must not delay the responses in progress.
  const std::shared_ptr<TimeSlicedQueue> input_queue_;
  absl::flat_hash_set<std::shared_ptr<HttpConnection>> connections_;
  // Oldest first.
  boost::intrusive::list<HttpConnection,
                         boost::intrusive::constant_time_size<false>>
      evictable_connections_;
  size_t connection_limit_ = 0;
  // Set from an accept at the open-file limit until the next timeout check.
  std::optional<size_t> measured_connection_limit_;
  size_t buffered_byte_count_ = 0;
  boost::asio::steady_timer eviction_timer_;
  bool is_eviction_scheduled_ = false;
  bool allows_keep_alive_ = true;
  PeriodicTimer timeout_timer_;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_HTTP_HTTP_SERVER_H_
