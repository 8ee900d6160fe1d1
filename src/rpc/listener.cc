#include "rpc/listener.h"

#include <spdlog/spdlog.h>

#include <cerrno>
#include <cstring>
#include <string>
#include <utility>

#include "absl/strings/str_cat.h"

namespace moeserve {
namespace {

using boost::asio::ip::tcp;

constexpr auto kAcceptRetryDelay = std::chrono::milliseconds(100);
// The kernel lowers this to net.core.somaxconn.
constexpr int kBacklog = 65535;

}  // namespace

absl::StatusOr<std::shared_ptr<Listener>> Listener::Listen(
    boost::asio::io_context& event_loop, const Endpoint& endpoint,
    AcceptHandler on_accept, const std::vector<TcpOption>& options) {
  try {
    const tcp::endpoint address =
        *tcp::resolver(event_loop)
             .resolve(endpoint.host, std::to_string(endpoint.port),
                      tcp::resolver::passive)
             .begin();
    tcp::acceptor acceptor(event_loop, address.protocol());
    acceptor.set_option(tcp::acceptor::reuse_address(true));
    for (const TcpOption& option : options) {
      if (setsockopt(acceptor.native_handle(), IPPROTO_TCP, option.name,
                     &option.value, sizeof option.value) != 0) {
        spdlog::warn("cannot set TCP option {} to {}: {}", option.name,
                     option.value, std::strerror(errno));
      }
    }
    acceptor.bind(address);
    acceptor.listen(kBacklog);
    auto listener =
        std::make_shared<Listener>(std::move(acceptor), std::move(on_accept));
    listener->AcceptNext();
    return listener;
  } catch (const boost::system::system_error& error) {
    return absl::UnavailableError(absl::StrCat("cannot listen on ",
                                               endpoint.ToString(), ": ",
                                               error.code().message()));
  }
}

Listener::Listener(tcp::acceptor acceptor, AcceptHandler on_accept)
    : acceptor_(std::move(acceptor)),
      retry_timer_(acceptor_.get_executor()),
      on_accept_(std::move(on_accept)) {}

void Listener::AcceptNext() {
  acceptor_.async_accept(
      [weak_self = weak_from_this()](boost::system::error_code error,
                                     tcp::socket socket) {
        const std::shared_ptr<Listener> self = weak_self.lock();
        if (!self) return;
        if (!error) {
          self->on_accept_(std::move(socket));
          return self->AcceptNext();
        }
        spdlog::warn("cannot accept a connection: {}", error.message());
        self->retry_timer_.expires_after(kAcceptRetryDelay);
        self->retry_timer_.async_wait([weak_self](auto /*error*/) {
          if (const auto listener = weak_self.lock()) listener->AcceptNext();
        });
      });
}

}  // namespace moeserve
