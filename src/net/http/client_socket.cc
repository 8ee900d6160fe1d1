#include "net/http/client_socket.h"

#include <linux/sockios.h>
#include <netinet/tcp.h>
#include <poll.h>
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
// A client that skips authentication can decrypt an incomplete TLS record, so
// the records with mapped offsets are small. A record for each offset would
// show the size of each token to an eavesdropper.
constexpr uint64_t kMappedRecordSize = 64;

// glibc's tcp_info ends before tcpi_snd_wnd (Linux 5.4), and <linux/tcp.h>
// conflicts with the header that Asio includes.
union TcpInfo {
  struct {
    std::array<char, 228> earlier_fields;
    uint32_t send_window;
  } extended;
  tcp_info base;
};

// Returns nothing if the connection has ended. Unlike SIOCOUTQ and SIOCOUTQNSD,
// TCP_INFO takes the socket's lock, and so waits for a transmission in
// progress.
std::optional<TcpSenderState> ReadSenderState(int descriptor) {
  TcpInfo info{};
  socklen_t size = sizeof info;
  if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) != 0 ||
      info.base.tcpi_state == TCP_CLOSE) {
    return std::nullopt;
  }
  return TcpSenderState{
      .has_segments_in_flight = info.base.tcpi_unacked > 0,
      .is_window_open = info.extended.send_window > 0,
      .time_since_transmission =
          std::chrono::milliseconds(info.base.tcpi_last_data_sent),
      .round_trip_time = std::chrono::microseconds(info.base.tcpi_rtt),
      .round_trip_deviation = std::chrono::microseconds(info.base.tcpi_rttvar),
      .retransmission_timeout = std::chrono::microseconds(info.base.tcpi_rto),
      .retransmission_count = info.base.tcpi_total_retrans};
}

// With the shortest user timeout, the retransmission timer ends the connection
// instead of repeating a retransmission, however late the caller resets it.
void SetRetransmissionStopped(int descriptor, bool is_stopped) {
  const int timeout_milliseconds = is_stopped ? 1 : 0;
  setsockopt(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, &timeout_milliseconds,
             sizeof timeout_milliseconds);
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

bool ClientSocket::HasClientClosed() {
  pollfd request{.fd = socket_.native_handle(), .events = POLLRDHUP};
  return poll(&request, 1, /*timeout=*/0) > 0;
}

uint64_t ClientSocket::Write(std::string_view data, bool is_last) {
  const bool was_blocked = is_corked_ || !unsent_.empty();
  // A failed TLS session encrypts to no bytes, which would count as delivered.
  if (should_encrypt()) {
    tls_->Encrypt(data, unsent_);
    if (!was_blocked) Flush();
  } else {
    unsent_.append(data.substr(was_blocked ? 0 : SendToKernel(data, is_last)));
  }
  if (is_last && unsent_.empty()) ShutdownWrite();
  return written_offset();
}

void ClientSocket::WriteMapped(std::string_view data,
                               std::span<uint64_t> offsets) {
  uint64_t encrypted_size = 0;
  for (uint64_t& offset : offsets) {
    if (!should_encrypt()) {
      offset += written_offset();
      continue;
    }
    if (offset > encrypted_size) {
      const std::string_view part = data.substr(
          encrypted_size, std::max(offset - encrypted_size, kMappedRecordSize));
      tls_->Encrypt(part, unsent_);
      encrypted_size += part.size();
    }
    offset = written_offset();
  }
  Write(data.substr(encrypted_size), /*is_last=*/false);
  Flush();
}

void ClientSocket::Uncork() {
  if (std::exchange(is_corked_, false)) Flush();
}

void ClientSocket::Flush() {
  if (!is_write_blocked()) return;
  sent_prefix_size_ +=
      SendToKernel(std::string_view(unsent_).substr(sent_prefix_size_));
  // Erasing after every send would take quadratic time.
  if (sent_prefix_size_ < unsent_byte_count()) return;
  unsent_.erase(0, std::exchange(sent_prefix_size_, 0));
  if (unsent_.capacity() > kMaxKernelUnsentBytes) unsent_.shrink_to_fit();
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

uint64_t ClientSocket::GetDeliveredOffset() {
  int queue_size = 0;
  if (is_open() && delivered_offset_ < kernel_offset_ &&
      ioctl(socket_.native_handle(), SIOCOUTQ, &queue_size) == 0) {
    // A queued FIN counts as one byte.
    delivered_offset_ =
        kernel_offset_ -
        std::min<uint64_t>(queue_size, kernel_offset_ - delivered_offset_);
  }
  return delivered_offset_;
}

Duration ClientSocket::GetRoundTripTime() {
  const auto state = ReadSenderState(socket_.native_handle());
  return state ? state->round_trip_time : Duration::zero();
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
  discarded_byte_count_ += unsent_byte_count();
  sent_prefix_size_ = 0;
  std::string().swap(unsent_);
}

bool ClientSocket::TryStopTransmission() {
  if (GetDeliveredOffset() == kernel_offset_) return true;
  const TimePoint now = Clock::now();
  const auto state = ReadSenderState(socket_.native_handle());
  if (!state) return true;
  using enum ResetPolicy::Action;
  const ResetPolicy::Action action = reset_policy_.ChooseAction(*state, now);
  if (action == kDropSegments || action == kAcceptSegments) {
    SetSegmentsDropped(socket_.native_handle(), action == kDropSegments);
    SetRetransmissionStopped(
        socket_.native_handle(),
        action == kDropSegments && state->has_segments_in_flight);
  }
  return action == kReset;
}

void ClientSocket::ResumeTransmission() {
  SetSegmentsDropped(socket_.native_handle(), false);
  SetRetransmissionStopped(socket_.native_handle(), false);
  reset_policy_ = {};
  is_discarding_ = false;
  discarded_byte_count_ = 0;
}

void ClientSocket::SetResetOnClose(bool should_reset) {
  if (std::exchange(should_reset_on_close_, should_reset) == should_reset)
    return;
  boost::system::error_code ignored_error;
  socket_.set_option(boost::asio::socket_base::linger(should_reset, 0),
                     ignored_error);
}

void ClientSocket::Close(bool should_reset) {
  if (should_reset) SetResetOnClose(true);
  boost::system::error_code ignored_error;
  socket_.close(ignored_error);
  DiscardWrites();
}

}  // namespace moeserve
