#ifndef MOESERVE_NET_HTTP_CLIENT_SOCKET_H_
#define MOESERVE_NET_HTTP_CLIENT_SOCKET_H_

#include <boost/asio/ip/tcp.hpp>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "net/http/reset_policy.h"
#include "net/http/tls.h"

namespace moeserve {

// As TCP_NOTSENT_LOWAT, bounds the kernel memory of a client that stops
// reading, without limiting the bytes in flight as SO_SNDBUF would.
inline constexpr int kMaxKernelUnsentBytes = 16 << 10;

// A non-blocking socket to a client, with optional TLS and a send buffer. It
// tracks how much of the stream the client has received. Offsets count TCP
// payload bytes.
class ClientSocket {
 public:
  // A null `tls_context` selects plaintext.
  ClientSocket(boost::asio::ip::tcp::socket socket,
               const TlsContext& tls_context);

  // Replaces `data` with the bytes that have arrived, possibly none. Returns
  // false if the client has closed or reset the connection.
  bool Read(std::string& data);

  // Returns true if a FIN or a reset has arrived, even behind unread bytes.
  bool HasClientClosed();

  // Sends what the kernel takes and buffers the rest. Returns the end offset.
  // A failure shows in the next Read(). With `is_last`, also calls
  // ShutdownWrite() unless bytes remain buffered.
  uint64_t Write(std::string_view data, bool is_last);

  // Like Write(). `offsets` are sizes of prefixes of `data`, in ascending
  // order. Each is replaced by the offset up to which the client must receive
  // to read that prefix: with TLS, the end of a record.
  void WriteMapped(std::string_view data, std::span<uint64_t> offsets);

  // Sends buffered bytes, unless the socket is corked.
  void Flush();

  // Buffers all writes until Uncork(). Does nothing while is_write_blocked().
  void Cork() { is_corked_ = !is_write_blocked(); }
  void Uncork();

  // Sends end-of-stream, once. Requires an empty send buffer.
  void ShutdownWrite();

  // Discards the send buffer and all later writes.
  void DiscardWrites();

  // Returns true if the delivered offset is final, provided that a reset
  // follows at once. Otherwise, write nothing more and call it again later.
  bool TryStopTransmission();

  // Undoes TryStopTransmission(), and a DiscardWrites() of an empty buffer.
  void ResumeTransmission();

  // Makes any close a reset, including the kernel's when the process dies.
  void SetResetOnClose(bool should_reset);

  // Discards all unsent bytes if `should_reset`.
  void Close(bool should_reset);

  // Returns the offset that the client has acknowledged; a reset acknowledges
  // nothing. After Close(), returns the last result.
  uint64_t GetDeliveredOffset();

  // Returns 0 once the connection has ended.
  Duration GetRoundTripTime();

  uint64_t written_offset() const {
    return kernel_offset_ + discarded_byte_count_ + unsent_byte_count();
  }
  size_t unsent_byte_count() const {
    return unsent_.size() - sent_prefix_size_;
  }
  bool is_write_blocked() const { return !is_corked_ && !unsent_.empty(); }
  bool has_tls() const { return tls_.has_value(); }
  bool has_failed() const { return is_discarding_; }
  bool is_open() const { return socket_.is_open(); }
  boost::asio::ip::tcp::socket& socket() { return socket_; }

 private:
  bool should_encrypt() const { return tls_ && !is_discarding_; }

  // Returns the number of bytes consumed.
  size_t SendToKernel(std::string_view data, bool is_last = false);

  boost::asio::ip::tcp::socket socket_;
  std::optional<TlsSession> tls_;
  std::string unsent_;
  size_t sent_prefix_size_ = 0;  // Of `unsent_`; less than half of it.
  ResetPolicy reset_policy_;
  uint64_t kernel_offset_ = 0;  // Bytes that the kernel has taken.
  uint64_t delivered_offset_ = 0;
  // Bytes after a failed write must never count as delivered.
  uint64_t discarded_byte_count_ = 0;
  bool is_corked_ = false;
  bool is_discarding_ = false;
  bool is_write_shut_down_ = false;
  bool should_reset_on_close_ = false;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_HTTP_CLIENT_SOCKET_H_
