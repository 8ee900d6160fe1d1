#include "net/http/http_server.h"

#include <netinet/tcp.h>
#include <sys/resource.h>

#include <algorithm>
#include <utility>

#include "base/status_macros.h"

namespace moeserve {
namespace {

// About two P-384 handshakes, or hundreds of requests without TLS.
constexpr Duration kInputTimeSlice = std::chrono::milliseconds(5);

Duration GetTimeoutCheckInterval(const HttpLimits& limits) {
  constexpr Duration kMaxInterval = std::chrono::seconds(1);
  return std::min({kMaxInterval, limits.idle_timeout / 4,
                   limits.request_timeout / 4, limits.send_timeout / 4});
}

std::vector<TcpOption> GetClientTcpOptions() {
  return {{TCP_NODELAY, 1}, {TCP_NOTSENT_LOWAT, kMaxKernelUnsentBytes}};
}

}  // namespace

absl::StatusOr<std::unique_ptr<HttpServer>> HttpServer::Listen(
    boost::asio::io_context& event_loop, const Endpoint& endpoint,
    const HttpLimits& limits, TlsContext tls_context, HttpHandlers handlers) {
  std::unique_ptr<HttpServer> server(new HttpServer(
      event_loop, limits, std::move(tls_context), std::move(handlers)));
  ASSIGN_OR_RETURN(
      server->listener_,
      Listener::Listen(event_loop, endpoint,
                       std::bind_front(&HttpServer::Accept, server.get()),
                       GetClientTcpOptions()));
  server->listener_->SetFileLimitHandler(
      std::bind_front(&HttpServer::HandleFileLimit, server.get()));
  return server;
}

absl::StatusOr<std::shared_ptr<Listener>> HttpServer::BindSharedPort(
    boost::asio::io_context& event_loop, const Endpoint& endpoint) {
  ASSIGN_OR_RETURN(
      auto listener,
      Listener::Bind(event_loop, endpoint,
                     std::bind_front(&HttpServer::Accept, this),
                     GetClientTcpOptions(), /*is_port_shared=*/true));
  listener->SetFileLimitHandler(
      std::bind_front(&HttpServer::HandleFileLimit, this));
  return listener;
}

HttpServer::HttpServer(boost::asio::io_context& event_loop,
                       const HttpLimits& limits, TlsContext tls_context,
                       HttpHandlers handlers)
    : limits_(limits),
      tls_context_(std::move(tls_context)),
      handlers_(std::move(handlers)),
      input_queue_(
          std::make_shared<TimeSlicedQueue>(event_loop, kInputTimeSlice)),
      eviction_timer_(event_loop),
      timeout_timer_(event_loop, GetTimeoutCheckInterval(limits), [this] {
        measured_connection_limit_.reset();
        UpdateConnectionLimit();
        const TimePoint now = Clock::now();
        for (const auto& connection : ListConnections()) {
          connection->CheckTimeout(now);
        }
      }) {
  UpdateConnectionLimit();
}

HttpServer::~HttpServer() {
  for (const auto& connection : ListConnections()) {
    connection->SetObserver(nullptr);
    connection->Close(/*should_reset=*/false);
  }
}

std::vector<std::shared_ptr<HttpConnection>> HttpServer::ListConnections()
    const {
  return {connections_.begin(), connections_.end()};
}

bool HttpServer::HasRequestInProgress() const {
  return std::ranges::any_of(connections_, &HttpConnection::is_responding);
}

void HttpServer::UpdateConnectionLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const size_t reserve = std::clamp<size_t>(limit.rlim_cur / 8, 64, 1000);
  connection_limit_ =
      std::min({limits_.max_connection_count,
                measured_connection_limit_.value_or(SIZE_MAX),
                std::max<size_t>(limit.rlim_cur, reserve + 1) - reserve});
  EvictConnections(connection_limit_);
}

void HttpServer::HandleFileLimit() {
  const size_t count = connections_.size();
  measured_connection_limit_ = std::max<size_t>(count * 15 / 16, 1);
  UpdateConnectionLimit();
}

bool HttpServer::EvictConnections(size_t connection_count) {
  while (connections_.size() > connection_count) {
    if (evictable_connections_.empty()) return false;
    evictable_connections_.front().Close(/*should_reset=*/false);
  }
  return true;
}

void HttpServer::Accept(boost::asio::ip::tcp::socket socket) {
  // With a stale limit, clients could take the ledger's descriptors.
  UpdateConnectionLimit();
  if (!EvictConnections(connection_limit_ - 1)) return;
  const auto connection =
      std::make_shared<HttpConnection>(*this, std::move(socket));
  connections_.insert(connection);
  connection->Start();
}

void HttpServer::AddBufferedBytes(ptrdiff_t byte_count) {
  buffered_byte_count_ += byte_count;
  if (buffered_byte_count_ <= limits_.max_buffered_bytes ||
      std::exchange(is_eviction_scheduled_, true)) {
    return;
  }
  // Deferred, because the caller may be the connection to drop.
  eviction_timer_.expires_after(Duration::zero());
  eviction_timer_.async_wait([this](boost::system::error_code error) {
    if (error) return;
    DropLargestBuffers();
    is_eviction_scheduled_ = false;
  });
}

void HttpServer::DropLargestBuffers() {
  auto connections = ListConnections();
  std::ranges::sort(connections, std::greater(), [](const auto& connection) {
    return std::pair(connection->CountUnreservedBytes(),
                     connection->buffered_byte_count());
  });
  // The margin amortizes the sort.
  const size_t target_byte_count = limits_.max_buffered_bytes / 8 * 7;
  for (const auto& connection : connections) {
    if (buffered_byte_count_ <= target_byte_count) break;
    if (connection->is_reading_request()) {
      connection->Refuse(503, "the gateway's request buffers are full");
    } else {
      connection->Abort();
    }
  }
}

}  // namespace moeserve
