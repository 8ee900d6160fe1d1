#include "http/client_socket.h"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <utility>

namespace moeserve {
namespace {

// Bounds the kernel memory of a client that stops reading, without limiting
// the bytes in flight as SO_SNDBUF would.
constexpr int kMaxKernelUnsentBytes = 16 << 10;
constexpr size_t kReadSize = size_t{64} << 10;

}  // namespace

ClientSocket::ClientSocket(boost::asio::ip::tcp::socket socket,
                           const TlsContext& tls_context)
    : socket_(std::move(socket)) {
  if (tls_context) tls_.emplace(tls_context);
  // If one of these calls fails, the first read reports the error.
  boost::system::error_code ignored_error;
  socket_.set_option(boost::asio::ip::tcp::no_delay(true), ignored_error);
  setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT,
             &kMaxKernelUnsentBytes, sizeof kMaxKernelUnsentBytes);
}

bool ClientSocket::Read(std::string& data) {
  data.clear();
  std::array<char, kReadSize> buffer;
  const ssize_t size =
      recv(socket_.native_handle(), buffer.data(), buffer.size(), MSG_DONTWAIT);
  if (size < 0 && errno == EAGAIN) return true;
  if (size < 0) RecordError(errno);
  if (size <= 0) return false;
  const std::string_view received(buffer.data(), size);
  if (!tls_) {
    data.assign(received);
    return true;
  }
  const bool is_open = tls_->Decrypt(received, data, unsent_);
  Flush();
  return is_open;
}

uint64_t ClientSocket::Write(std::string_view data) {
  const bool was_blocked = !unsent_.empty();
  if (tls_) {
    tls_->Encrypt(data, unsent_);
    if (!was_blocked) Flush();
  } else {
    unsent_.append(data.substr(was_blocked ? 0 : SendToKernel(data)));
  }
  return written_offset();
}

void ClientSocket::Flush() {
  if (unsent_.empty()) return;
  unsent_.erase(0, SendToKernel(unsent_));
  if (unsent_.empty() && unsent_.capacity() > kMaxKernelUnsentBytes) {
    unsent_.shrink_to_fit();
  }
}

size_t ClientSocket::SendToKernel(std::string_view data) {
  if (!has_failed() && is_open()) {
    const ssize_t size = send(socket_.native_handle(), data.data(), data.size(),
                              MSG_DONTWAIT | MSG_NOSIGNAL);
    if (size >= 0) {
      kernel_offset_ += size;
      return size;
    }
    if (errno == EAGAIN) return 0;
    RecordError(errno);
    // Makes the socket readable, so that the owner observes the failure.
    shutdown(socket_.native_handle(), SHUT_RD);
  }
  discarded_byte_count_ += data.size();
  return data.size();
}

// A client that closes with unread data sends RST instead of FIN. The kernel
// ignores the acknowledgement number of an RST, so bytes that the client has
// read can still look unacknowledged. Unless segments were being retransmitted,
// the transmitted bytes are the ones that had arrived. See
// journal/delivery-tracking.md.
void ClientSocket::RecordError(int error_number) {
  if (error_number != ECONNRESET) return;
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_INFO, &info,
                 &size) == 0 &&
      info.tcpi_retransmits == 0) {
    delivered_offset_ =
        std::max(delivered_offset_, GetOffsetBeforeQueue(SIOCOUTQNSD));
  }
}

uint64_t ClientSocket::GetOffsetBeforeQueue(int ioctl_request) {
  int queue_size = 0;
  if (ioctl(socket_.native_handle(), ioctl_request, &queue_size) != 0) return 0;
  // A queued FIN counts as one byte.
  return kernel_offset_ - std::min<uint64_t>(queue_size, kernel_offset_);
}

uint64_t ClientSocket::GetDeliveredOffset() {
  if (is_open() && delivered_offset_ < kernel_offset_) {
    delivered_offset_ =
        std::max(delivered_offset_, GetOffsetBeforeQueue(SIOCOUTQ));
  }
  return delivered_offset_;
}

void ClientSocket::ShutdownWrite() {
  if (tls_) {
    std::string alert;
    tls_->Shutdown(alert);
    SendToKernel(alert);
  }
  shutdown(socket_.native_handle(), SHUT_WR);
}

void ClientSocket::Close(bool should_reset) {
  GetDeliveredOffset();
  boost::system::error_code ignored_error;
  if (should_reset) {
    socket_.set_option(boost::asio::socket_base::linger(true, 0),
                       ignored_error);
  }
  socket_.close(ignored_error);
  discarded_byte_count_ += unsent_.size();
  std::string().swap(unsent_);
}

}  // namespace moeserve
