#include "net/node/systemd_notifier.h"

#include <spdlog/spdlog.h>

#include <cstdlib>

namespace moeserve {

SystemdNotifier::SystemdNotifier(boost::asio::io_context& event_loop)
    : socket_(event_loop) {
  const char* path = std::getenv("NOTIFY_SOCKET");
  if (path == nullptr) return;
  address_.path(path);
  socket_.open();
  socket_.non_blocking(true);
  SendMessage("READY=1");
  timer_.emplace(event_loop, std::chrono::seconds(1),
                 [this] { SendMessage("WATCHDOG=1"); });
}

void SystemdNotifier::SendMessage(std::string_view message) {
  boost::system::error_code error;
  socket_.send_to(boost::asio::buffer(message), address_, /*flags=*/0, error);
  if (error) {
    spdlog::warn("cannot send {} to {}: {}", message, address_.path(),
                 error.message());
  }
}

}  // namespace moeserve
