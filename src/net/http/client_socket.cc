#include "net/http/client_socket.h"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <utility>

#include "net/rpc/listener.h"

namespace moeserve {
namespace {

constexpr size_t kReadSize = size_t{64} << 10;
// Above the longest delay of an acknowledgement (200 ms) plus a round trip.
constexpr uint32_t kAcknowledgementTimeoutMs = 400;

tcp_info GetTcpInfo(int descriptor) {
  tcp_info info{.tcpi_state = TCP_CLOSE};
  socklen_t size = sizeof info;
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

ClientSocket::ClientSocket(boost::asio::ip::tcp::socket socket,
                           const TlsContext& tls_context)
    : socket_(std::move(socket)) {
  if (tls_context) tls_.emplace(tls_context);
}

bool ClientSocket::Read(std::string& data) {
  data.clear();
  std::array<char, kReadSize> buffer;
  const ssize_t size =
      recv(socket_.native_handle(), buffer.data(), buffer.size(), MSG_DONTWAIT);
  if (size < 0 && errno == EAGAIN) return true;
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

uint64_t ClientSocket::Write(std::string_view data, bool is_last) {
  const bool was_blocked = !unsent_.empty();
  if (tls_) {
    tls_->Encrypt(data, unsent_);
    if (!was_blocked) Flush();
  } else {
    unsent_.append(data.substr(was_blocked ? 0 : SendToKernel(data, is_last)));
  }
  if (is_last && unsent_.empty()) ShutdownWrite();
  return written_offset();
}

void ClientSocket::Flush() {
  if (unsent_.empty()) return;
  unsent_.erase(0, SendToKernel(unsent_));
  if (unsent_.empty() && unsent_.capacity() > kMaxKernelUnsentBytes) {
    unsent_.shrink_to_fit();
  }
}

size_t ClientSocket::SendToKernel(std::string_view data, bool is_last) {
  if (!has_failed() && is_open()) {
    // MSG_MORE lets the FIN share the last segment.
    const ssize_t size =
        send(socket_.native_handle(), data.data(), data.size(),
             MSG_DONTWAIT | MSG_NOSIGNAL | (is_last ? MSG_MORE : 0));
    if (size >= 0) {
      kernel_offset_ += size;
      return size;
    }
    if (errno == EAGAIN) return 0;
    // Makes the socket readable, so that the owner observes the failure.
    shutdown(socket_.native_handle(), SHUT_RD);
    is_discarding_ = true;
  }
  discarded_byte_count_ += data.size();
  return data.size();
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
  if (std::exchange(is_write_shut_down_, true)) return;
  if (tls_) {
    std::string alert;
    tls_->Shutdown(alert);
    SendToKernel(alert);
  }
  shutdown(socket_.native_handle(), SHUT_WR);
}

void ClientSocket::DiscardWrites() {
  is_discarding_ = true;
  discarded_byte_count_ += unsent_.size();
  std::string().swap(unsent_);
}

bool ClientSocket::IsAcknowledgementExpected() {
  // In this order, a transmission between the calls cannot be missed.
  const uint64_t delivered_offset = GetDeliveredOffset();
  const uint64_t transmitted_offset = GetOffsetBeforeQueue(SIOCOUTQNSD);
  const tcp_info info = GetTcpInfo(socket_.native_handle());
  return delivered_offset < transmitted_offset &&
         info.tcpi_state != TCP_CLOSE &&
         info.tcpi_last_data_sent < kAcknowledgementTimeoutMs;
}

bool ClientSocket::TryStopTransmission() {
  if (GetDeliveredOffset() == kernel_offset_) return true;
  if (IsAcknowledgementExpected()) return false;
  // A window update would release queued bytes after the last measurement.
  const int descriptor = socket_.native_handle();
  SetSegmentsDropped(descriptor, true);
  if (IsAcknowledgementExpected()) {
    SetSegmentsDropped(descriptor, false);
    return false;
  }
  return true;
}

void ClientSocket::Close(bool should_reset) {
  boost::system::error_code ignored_error;
  if (should_reset) {
    socket_.set_option(boost::asio::socket_base::linger(true, 0),
                       ignored_error);
  }
  socket_.close(ignored_error);
  DiscardWrites();
}

}  // namespace moeserve
