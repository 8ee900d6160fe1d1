#include "net/rpc/listener.h"

#include <netinet/in.h>
#include <spdlog/spdlog.h>

#include <cerrno>
#include <cstring>
#include <string>
#include <utility>

#include "absl/strings/str_cat.h"
#include "base/status_macros.h"

namespace moeserve {
namespace {

using boost::asio::ip::tcp;

constexpr auto kAcceptRetryDelay = std::chrono::milliseconds(100);
// In one turn of the event loop. A busy loop has few turns, so one connection
// for each would leave the others in the kernel's queue for seconds.
constexpr Duration kAcceptTimeSlice = std::chrono::milliseconds(5);
// The kernel lowers this to net.core.somaxconn.
constexpr int kBacklog = 65535;
// Above a client's round trip, and below the 1 s after which it repeats a SYN.
constexpr auto kTcpHandshakeTimeout = std::chrono::milliseconds(500);

absl::Status MakeListenError(const Endpoint& endpoint,
                             const boost::system::error_code& error) {
  return absl::UnavailableError(absl::StrCat(
      "cannot listen on ", endpoint.ToString(), ": ", error.message()));
}

}  // namespace

void SetSegmentsDropped(int descriptor, bool are_dropped) {
  // Senders start with a TTL of 64 or 128.
  const int min_ttl = are_dropped ? 255 : 0;
  setsockopt(descriptor, IPPROTO_IP, IP_MINTTL, &min_ttl, sizeof min_ttl);
  // Fails on an IPv4 socket.
  setsockopt(descriptor, IPPROTO_IPV6, IPV6_MINHOPCOUNT, &min_ttl,
             sizeof min_ttl);
}

absl::StatusOr<std::shared_ptr<Listener>> Listener::Listen(
    boost::asio::io_context& event_loop, const Endpoint& endpoint,
    AcceptHandler on_accept, const std::vector<TcpOption>& options) {
  ASSIGN_OR_RETURN(auto listener,
                   Bind(event_loop, endpoint, std::move(on_accept), options,
                        /*is_port_shared=*/false));
  RETURN_IF_ERROR(listener->Start());
  return listener;
}

absl::StatusOr<std::shared_ptr<Listener>> Listener::Bind(
    boost::asio::io_context& event_loop, const Endpoint& endpoint,
    AcceptHandler on_accept, const std::vector<TcpOption>& options,
    bool is_port_shared) {
  try {
    const tcp::endpoint address =
        *tcp::resolver(event_loop)
             .resolve(endpoint.host, std::to_string(endpoint.port),
                      tcp::resolver::passive)
             .begin();
    tcp::acceptor acceptor(event_loop, address.protocol());
    acceptor.set_option(tcp::acceptor::reuse_address(true));
    const int reuse_port = is_port_shared ? 1 : 0;
    setsockopt(acceptor.native_handle(), SOL_SOCKET, SO_REUSEPORT, &reuse_port,
               sizeof reuse_port);
    for (const TcpOption& option : options) {
      if (setsockopt(acceptor.native_handle(), IPPROTO_TCP, option.name,
                     &option.value, sizeof option.value) != 0) {
        spdlog::warn("cannot set TCP option {} to {}: {}", option.name,
                     option.value, std::strerror(errno));
      }
    }
    acceptor.bind(address);
    return std::make_shared<Listener>(std::move(acceptor),
                                      std::move(on_accept));
  } catch (const boost::system::system_error& error) {
    return MakeListenError(endpoint, error.code());
  }
}

Listener::Listener(tcp::acceptor acceptor, AcceptHandler on_accept)
    : acceptor_(std::move(acceptor)),
      retry_timer_(acceptor_.get_executor()),
      on_accept_(std::move(on_accept)) {}

absl::Status Listener::Start() {
  boost::system::error_code error;
  acceptor_.non_blocking(true, error);
  if (!error) acceptor_.listen(kBacklog, error);
  if (error) {
    return MakeListenError(
        {acceptor_.local_endpoint().address().to_string(), GetPort()}, error);
  }
  AcceptNext();
  return absl::OkStatus();
}

void Listener::StartClose() {
  if (close_timer_) return;
  // The last segment of a handshake is exempt, so only SYNs are dropped.
  SetSegmentsDropped(acceptor_.native_handle(), true);
  close_timer_.emplace(acceptor_.get_executor(), kTcpHandshakeTimeout)
      .async_wait([weak_self = weak_from_this()](auto /*error*/) {
        if (const auto self = weak_self.lock()) self->FinishClose();
      });
}

void Listener::FinishClose() {
  AcceptQueued(TimePoint::max());
  boost::system::error_code ignored_error;
  acceptor_.close(ignored_error);
}

void Listener::AcceptQueued(TimePoint deadline) {
  boost::system::error_code error;
  while (!error && Clock::now() < deadline) {
    tcp::socket socket = acceptor_.accept(error);
    if (!error) HandleConnection(std::move(socket));
  }
}

void Listener::HandleConnection(tcp::socket socket) {
  // The socket has inherited the listener's setting.
  if (close_timer_) SetSegmentsDropped(socket.native_handle(), false);
  on_accept_(std::move(socket));
}

void Listener::AcceptNext() {
  acceptor_.async_accept(
      [weak_self = weak_from_this()](boost::system::error_code error,
                                     tcp::socket socket) {
        const std::shared_ptr<Listener> self = weak_self.lock();
        if (!self) return;
        if (!error) {
          const TimePoint deadline = Clock::now() + kAcceptTimeSlice;
          self->HandleConnection(std::move(socket));
          self->AcceptQueued(deadline);
        }
        if (!self->is_open()) return;
        if (!error) return self->AcceptNext();
        spdlog::warn("cannot accept a connection: {}", error.message());
        if (error == boost::asio::error::no_descriptors && self->on_file_limit_)
          self->on_file_limit_();
        self->retry_timer_.expires_after(kAcceptRetryDelay);
        self->retry_timer_.async_wait([weak_self](auto /*error*/) {
          if (const auto listener = weak_self.lock()) listener->AcceptNext();
        });
      });
}

}  // namespace moeserve
