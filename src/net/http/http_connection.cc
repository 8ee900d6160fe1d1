#include "net/http/http_connection.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/asio/post.hpp>
#include <boost/beast/http/status.hpp>
#include <iterator>
#include <utility>

#include "net/http/http_server.h"

namespace moeserve {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kLingerTimeout = std::chrono::seconds(5);
// An acknowledgement raises no event, so it is polled with backoff.
constexpr Duration kMinDeliveryPollDelay = std::chrono::microseconds(250);
constexpr Duration kMaxDeliveryPollDelay = std::chrono::milliseconds(50);
constexpr Duration kClosePollInterval = std::chrono::milliseconds(200);
constexpr size_t kMinPieceSize = 1 << 10;
constexpr size_t kMaxPieceSize = 64 << 10;
constexpr std::string_view kLineEnd = "\r\n";

// Returns `data` as a chunk. The result is reused by the next call, so that a
// token costs no allocation.
std::string& FormatChunk(std::string_view data) {
  thread_local std::string chunk;
  chunk.clear();
  fmt::format_to(std::back_inserter(chunk), "{:x}\r\n", data.size());
  return chunk.append(data).append(kLineEnd);
}

}  // namespace

HttpConnection::HttpConnection(HttpServer& server, tcp::socket socket)
    : server_(server),
      socket_(std::move(socket), server.tls_context_),
      reader_(server.limits_),
      delivery_timer_(socket_.socket().get_executor()),
      close_poll_timer_(socket_.socket().get_executor()) {}

void HttpConnection::Start() {
  SetState(State::kIdle);
  // The first request, with any TLS handshake, starts at the accept.
  deadline_ = Clock::now() + server_.limits_.request_timeout;
  HandleReadable();
}

void HttpConnection::SetState(State state) {
  const HttpLimits& limits = server_.limits_;
  state_ = state;
  unlink();
  deadline_ = Clock::now();
  switch (state) {
    case State::kIdle:
      deadline_ += limits.idle_timeout;
      break;
    case State::kReading:
      deadline_ += limits.request_timeout;
      break;
    case State::kLingering:
      deadline_ += kLingerTimeout;
      break;
    case State::kAborting:
      deadline_ += limits.send_timeout;
      return;
    case State::kResponding:
    case State::kClosed:
      return;
    case State::kFlushing:
      break;
  }
  server_.evictable_connections_.push_back(*this);
}

void HttpConnection::CheckTimeout(TimePoint now) {
  if (now < deadline_ || !IsActive()) return;
  const HttpLimits& limits = server_.limits_;
  if (state_ == State::kReading) {
    return Refuse(408, fmt::format("request must arrive within {} s",
                                   ToSeconds(limits.request_timeout)));
  }
  if (state_ == State::kIdle || state_ == State::kLingering) {
    return Close(/*should_reset=*/false);
  }
  const uint64_t offset = socket_.GetDeliveredOffset();
  if (offset == socket_.written_offset()) {
    stalled_offset_.reset();
  } else if (offset != stalled_offset_) {
    stalled_offset_ = offset;
    stall_start_time_ = now;
  } else if (now - stall_start_time_ >= limits.send_timeout) {
    Abort();
  } else {
    DiscardBacklogIfProcessDies();
  }
}

// The kernel would go on delivering it, with nobody left to bill it.
void HttpConnection::DiscardBacklogIfProcessDies() {
  if (observer_ != nullptr) socket_.SetResetOnClose(true);
}

void HttpConnection::WaitUntilReadable() {
  if (is_waiting_until_readable_ || !IsActive()) return;
  // Pipelined requests wait in the kernel. After a failed write, reading on is
  // how the disconnect is observed.
  if (reader_.GetUnparsedByteCount() > server_.limits_.max_header_bytes &&
      !socket_.has_failed()) {
    return PollForClose();
  }
  is_waiting_until_readable_ = true;
  socket_.socket().async_wait(tcp::socket::wait_read,
                              [this, self = shared_from_this()](error_code) {
                                const auto read = [this, self] {
                                  is_waiting_until_readable_ = false;
                                  if (IsActive()) HandleReadable();
                                };
                                if (state_ == State::kResponding || !IsActive())
                                  return read();
                                server_.input_queue_->AddTask(read);
                              });
}

// Asio has no event for a FIN behind unread bytes.
void HttpConnection::PollForClose() {
  if (std::exchange(is_polling_for_close_, true)) return;
  close_poll_timer_.expires_after(kClosePollInterval);
  close_poll_timer_.async_wait([this, self = shared_from_this()](error_code) {
    is_polling_for_close_ = false;
    if (state_ == State::kResponding && socket_.HasClientClosed()) {
      return Abort();
    }
    WaitUntilReadable();
  });
}

void HttpConnection::HandleReadable() {
  thread_local std::string data;
  if (!socket_.Read(data)) {
    return state_ == State::kResponding ? Abort()
                                        : Close(/*should_reset=*/false);
  }
  WaitUntilWritable();  // For the TLS handshake.
  if (state_ != State::kLingering) reader_.Append(data);
  if (state_ == State::kIdle || state_ == State::kReading) {
    return ParseRequest();
  }
  UpdateBufferedByteCount();
  WaitUntilReadable();
  NotifyIfDelivered();  // The next request acknowledges this response.
}

void HttpConnection::ParseRequest() {
  RequestReader::Result result = reader_.Parse();
  UpdateBufferedByteCount();
  if (auto* complete = std::get_if<RequestReader::Complete>(&result)) {
    // In this order, an immediate close saves the wait's system call.
    Dispatch(std::move(*complete));
    return WaitUntilReadable();
  }
  WaitUntilReadable();
  if (const auto* invalid = std::get_if<RequestReader::Invalid>(&result)) {
    return Refuse(invalid->status, invalid->message);
  }
  if (std::holds_alternative<RequestReader::ContinueExpected>(result)) {
    Write("HTTP/1.1 100 Continue\r\n\r\n");
  }
  if (state_ == State::kIdle && reader_.GetBufferedByteCount() > 0) {
    SetState(State::kReading);
  }
}

void HttpConnection::Dispatch(RequestReader::Complete complete) {
  SetState(State::kResponding);
  supports_chunks_ = complete.supports_chunks;
  is_keep_alive_ = complete.is_keep_alive;
  has_client_requested_close_ = !complete.is_keep_alive;
  is_head_request_ = complete.request.method == "HEAD";
  is_response_complete_ = false;
  if (server_.handlers_.make_common_headers)
    common_headers_ = server_.handlers_.make_common_headers(complete.request);
  server_.handlers_.on_request(
      std::move(complete.request),
      std::shared_ptr<HttpExchange>(
          this, [self = shared_from_this()](HttpExchange* /*exchange*/) {
            self->ReleaseExchange();
          }));
}

void HttpConnection::ReleaseExchange() {
  observer_ = nullptr;
  watched_offset_.reset();
  if (!IsConnected()) return;
  SetPendingByteCount(0);
  if (!is_response_complete_ || !IsActive())
    return Close(/*should_reset=*/true);
  FinishResponse();
}

void HttpConnection::FinishResponse() {
  if (IsWriteBlocked()) return SetState(State::kFlushing);
  socket_.SetResetOnClose(false);
  if (!is_keep_alive_) {
    socket_.ShutdownWrite();
    SetState(State::kLingering);
    // Such a client sends no further request (RFC 9112, section 9.6).
    if (has_client_requested_close_ && reader_.GetBufferedByteCount() == 0) {
      return Close(/*should_reset=*/false);
    }
    reader_.Reset();
    UpdateBufferedByteCount();
    return WaitUntilReadable();
  }
  SetState(State::kIdle);
  if (reader_.GetBufferedByteCount() == 0) return;
  server_.input_queue_->AddTask([self = shared_from_this()] {
    if (self->state_ == State::kIdle) self->ParseRequest();
  });
}

void HttpConnection::Refuse(int status, const std::string& message) {
  is_keep_alive_ = false;
  is_head_request_ = false;
  if (server_.handlers_.make_common_headers)
    common_headers_ = server_.handlers_.make_common_headers(reader_.GetHead());
  reader_.Reset();
  SendResponse(server_.handlers_.make_error_response(status, message));
  FinishResponse();
}

std::string HttpConnection::FormatHead(const HttpResponse& response,
                                       std::optional<size_t> content_length) {
  if (!server_.allows_keep_alive_) is_keep_alive_ = false;
  const std::string_view reason = boost::beast::http::obsolete_reason(
      static_cast<boost::beast::http::status>(response.status));
  std::string head =
      fmt::format("HTTP/1.1 {} {}\r\nContent-Type: {}\r\nConnection: {}\r\n",
                  response.status, reason, response.content_type,
                  is_keep_alive_ ? "keep-alive" : "close");
  auto output = std::back_inserter(head);
  const HttpHeaders common_headers = std::exchange(common_headers_, {});
  for (const HttpHeaders* headers : {&response.headers, &common_headers}) {
    for (const auto& [name, value] : *headers)
      fmt::format_to(output, "{}: {}\r\n", name, value);
  }
  if (content_length) {
    fmt::format_to(output, "Content-Length: {}\r\n", *content_length);
  } else if (supports_chunks_) {
    head.append("Transfer-Encoding: chunked\r\n");
  }
  head.append(kLineEnd);
  return head;
}

uint64_t HttpConnection::StartBody(const HttpResponse& response,
                                   size_t body_size,
                                   std::span<uint64_t> offsets) {
  std::string bytes = FormatHead(response, body_size);
  for (uint64_t& offset : offsets) offset += bytes.size();
  unwritten_body_size_ = bytes.size() + (is_head_request_ ? 0 : body_size);
  if (!is_head_request_) bytes.append(response.body);
  return ContinueBody(bytes, offsets);
}

uint64_t HttpConnection::ContinueBody(std::string_view piece,
                                      std::span<uint64_t> offsets) {
  unwritten_body_size_ -= piece.size();
  is_response_complete_ = unwritten_body_size_ == 0;
  if (!IsConnected()) {
    const uint64_t end_offset = Write(kLineEnd);
    std::ranges::fill(offsets, end_offset);
    return end_offset;
  }
  if (observer_ == nullptr)
    return Write(piece, /*is_last=*/is_response_complete_ && !is_keep_alive_);
  // A FIN would distort the delivered offset, which an observer reads. The last
  // byte is a segment of its own, for the reason given in WriteMappedStream().
  const size_t mapped_size = piece.size() - (is_response_complete_ ? 1 : 0);
  socket_.WriteMapped(piece.substr(0, mapped_size), offsets);
  if (is_response_complete_) return Write(piece.substr(mapped_size));
  HandleWrite();
  return socket_.written_offset();
}

// Half of the memory is enough for a piece of every connection.
size_t HttpConnection::GetMaxPieceSize() const {
  const HttpLimits& limits = server_.limits_;
  return std::clamp(limits.max_buffered_bytes / 2 / limits.max_connection_count,
                    kMinPieceSize, kMaxPieceSize);
}

void HttpConnection::SetPendingByteCount(size_t byte_count) {
  pending_byte_count_ = byte_count;
  UpdateBufferedByteCount();
}

// The margin is for TLS records, and for the small events before a piece.
size_t HttpConnection::CountUnreservedBytes() const {
  if (observer_ == nullptr) return buffered_byte_count_;
  return buffered_byte_count_ -
         std::min({buffered_byte_count_, socket_.unsent_byte_count(),
                   GetMaxPieceSize() * 3 / 2});
}

void HttpConnection::StartStream(const HttpResponse& head) {
  if (!supports_chunks_) {
    is_keep_alive_ = false;
    // A FIN completes this response, so the kernel must send none if the
    // process dies.
    socket_.SetResetOnClose(true);
    // Over TLS, nginx takes a reset for the end too, but it decodes chunks. To
    // an SSE parser that does not, they add only unknown fields and empty
    // lines.
    supports_chunks_ = exposes_chunks_ = socket_.has_tls();
  }
  if (IsConnected()) Write(FormatHead(head, std::nullopt));
}

void HttpConnection::StartChunk(size_t chunk_size) {
  unwritten_chunk_size_ = chunk_size;
  Write(fmt::format("{:x}\r\n", chunk_size));
}

uint64_t HttpConnection::WriteMappedStream(std::string_view data,
                                           size_t prefix_size, bool is_urgent) {
  std::string_view bytes = supports_chunks_ ? FormatChunk(data) : data;
  size_t line_end_size = supports_chunks_ ? kLineEnd.size() : 0;
  if (unwritten_chunk_size_ > 0) {
    unwritten_chunk_size_ -= data.size();
    bytes = bytes.substr(bytes.size() - data.size() - line_end_size);
    if (unwritten_chunk_size_ > 0)
      bytes.remove_suffix(std::exchange(line_end_size, 0));
  }
  const size_t suffix_size = data.size() - prefix_size + line_end_size;
  // Linux acknowledges as soon as its application has read two small segments,
  // but delays the acknowledgement of a single one by up to 40 ms, in which a
  // reset would hide it.
  const size_t last_segment_size = is_urgent ? line_end_size : 0;
  uint64_t offset = bytes.size() - suffix_size;
  bytes.remove_suffix(last_segment_size);
  if (prefix_size < data.size() && IsConnected()) {
    socket_.WriteMapped(bytes, {&offset, 1});
    HandleWrite();
  } else {
    // A client can use `data` without the line end, but not part of a record.
    offset = Write(bytes) -
             (socket_.has_tls() ? 0 : line_end_size - last_segment_size);
  }
  if (last_segment_size > 0) {
    socket_.Uncork();
    Write(kLineEnd);
  }
  return offset;
}

void HttpConnection::Uncork() {
  socket_.Uncork();
  HandleWrite();
}

void HttpConnection::EndStream(std::string_view data) {
  is_response_complete_ = true;
  if (supports_chunks_) {
    std::string& chunk = FormatChunk(data);
    Write(data.empty() ? chunk : chunk.append("0\r\n\r\n"));
  } else if (!data.empty()) {
    Write(data);
  }
}

uint64_t HttpConnection::Write(std::string_view data, bool is_last) {
  const uint64_t end_offset = socket_.Write(data, is_last);
  HandleWrite();
  return end_offset;
}

void HttpConnection::HandleWrite() {
  abort_revocation_offset_ = UINT64_MAX;
  UpdateBufferedByteCount();
  WaitUntilWritable();
  if (socket_.has_failed()) WaitUntilReadable();
}

void HttpConnection::WaitUntilWritable() {
  if (!socket_.is_write_blocked() ||
      std::exchange(is_waiting_until_writable_, true)) {
    return;
  }
  DiscardBacklogIfProcessDies();
  socket_.socket().async_wait(tcp::socket::wait_write,
                              [this, self = shared_from_this()](error_code) {
                                is_waiting_until_writable_ = false;
                                if (!IsActive()) return;
                                socket_.Flush();
                                UpdateBufferedByteCount();
                                if (IsWriteBlocked())
                                  return WaitUntilWritable();
                                if (state_ == State::kFlushing)
                                  return FinishResponse();
                                if (observer_ != nullptr)
                                  observer_->HandleWritable();
                              });
}

void HttpConnection::WatchDelivery(uint64_t offset) {
  watched_offset_ = offset;
  PollDelivery(kMinDeliveryPollDelay);
}

void HttpConnection::PollDelivery(Duration delay) {
  delivery_timer_.expires_after(delay);
  delivery_timer_.async_wait(
      [this, self = shared_from_this(), delay](error_code error) {
        if (error || !IsConnected()) return;
        if (state_ == State::kAborting) ResetIfTransmissionHasStopped();
        if (!IsConnected() ||
            (IsActive() && (!watched_offset_ || NotifyIfDelivered()))) {
          return;
        }
        PollDelivery(std::min(2 * delay, kMaxDeliveryPollDelay));
      });
}

bool HttpConnection::NotifyIfDelivered() {
  if (!watched_offset_ || GetDeliveredOffset() < *watched_offset_) return false;
  watched_offset_.reset();
  if (observer_ != nullptr) observer_->HandleDelivery();
  return true;
}

void HttpConnection::UpdateBufferedByteCount() {
  const size_t byte_count = reader_.GetBufferedByteCount() +
                            socket_.unsent_byte_count() +
                            (IsActive() ? pending_byte_count_ : 0);
  if (byte_count == buffered_byte_count_) return;
  server_.AddBufferedBytes(byte_count - buffered_byte_count_);
  buffered_byte_count_ = byte_count;
}

// A client can read the bytes in flight even after a reset, so the reset waits
// until they count as delivered. See journal/design/delivery-tracking.md.
void HttpConnection::AbortUnlessDelivered(uint64_t offset) {
  if (!IsActive()) return;
  if (observer_ == nullptr) return Close(/*should_reset=*/true);
  const bool loses_bytes =
      socket_.unsent_byte_count() > 0 || socket_.has_failed();
  abort_revocation_offset_ = loses_bytes ? UINT64_MAX : offset;
  SetState(State::kAborting);
  socket_.DiscardWrites();
  reader_.Reset();
  is_keep_alive_ = false;
  UpdateBufferedByteCount();
  ResetIfTransmissionHasStopped();
  if (IsConnected()) PollDelivery(kMinDeliveryPollDelay);
}

void HttpConnection::ResetIfTransmissionHasStopped() {
  const bool has_stopped = socket_.TryStopTransmission();
  GetDeliveredOffset();  // It may revoke the abort.
  if (state_ == State::kAborting && (has_stopped || Clock::now() >= deadline_))
    Close(/*should_reset=*/true);
}

// The observer acts on the result, so the abort is revoked at the same time.
uint64_t HttpConnection::GetDeliveredOffset() {
  const uint64_t offset = socket_.GetDeliveredOffset();
  if (state_ == State::kAborting && offset >= abort_revocation_offset_) {
    SetState(State::kResponding);
    socket_.ResumeTransmission();
    WaitUntilReadable();
  }
  return offset;
}

void HttpConnection::Close(bool should_reset) {
  if (!IsConnected()) return;
  const std::shared_ptr<HttpConnection> self = shared_from_this();
  if (state_ == State::kResponding || state_ == State::kAborting) {
    socket_.GetDeliveredOffset();  // The exchange can outlive the socket.
  }
  SetState(State::kClosed);
  socket_.Close(should_reset);
  reader_.Reset();
  UpdateBufferedByteCount();
  server_.connections_.erase(self);
  if (observer_ == nullptr) return;
  boost::asio::post(delivery_timer_.get_executor(), [self] {
    if (self->observer_ != nullptr) self->observer_->HandleDisconnect();
  });
}

}  // namespace moeserve
