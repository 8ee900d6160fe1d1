#include "net/rpc/tcp_connection.h"

#include <array>
#include <boost/asio/post.hpp>
#include <cstring>
#include <utility>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "base/crypto.h"
#include "base/status_macros.h"
#include "net/rpc/endpoint.h"
#include "net/rpc/handshake.pb.h"

namespace moeserve {
namespace {

using boost::asio::ip::tcp;

constexpr size_t kMaxHandshakePayloadSize = 1024;
// Silence is counted in timer intervals, not in elapsed time, so that a pause
// of this process does not make its peers look dead.
constexpr int kIntervalsPerLivenessTimeout = 5;

absl::Status MakeSocketError(const boost::system::error_code& error) {
  return absl::UnavailableError(error.message());
}

std::string ComputeProof(const std::string& secret, Connection::Side prover,
                         const std::string& verifier_hello,
                         const std::string& prover_hello) {
  return ComputeHmacSha256(
      secret,
      absl::StrCat(prover == Connection::Side::kClient ? "client" : "server",
                   verifier_hello, prover_hello));
}

}  // namespace

TcpConnection::TcpConnection(boost::asio::io_context& event_loop, Side side,
                             ConnectionOptions options,
                             ConnectionHandlers handlers)
    : event_loop_(event_loop),
      socket_(event_loop),
      side_(side),
      options_(std::move(options)),
      handlers_(std::move(handlers)),
      decoder_(kMaxHandshakePayloadSize) {}

void TcpConnection::Connect(const Endpoint& endpoint) {
  connector_ = std::make_shared<TcpConnector>(
      event_loop_, [this](absl::StatusOr<tcp::socket> socket) {
        if (!socket.ok()) return Close(socket.status());
        Start(*std::move(socket));
      });
  connector_->Start(endpoint, options_.liveness_timeout);
}

void TcpConnection::Start(tcp::socket socket) {
  socket_ = std::move(socket);
  // If one of these calls fails, the first read reports the error.
  boost::system::error_code ignored_error;
  socket_.set_option(tcp::no_delay(true), ignored_error);
  socket_.non_blocking(true, ignored_error);
  const tcp::endpoint peer = socket_.remote_endpoint(ignored_error);
  peer_address_ = Endpoint{peer.address().to_string(), peer.port()}.ToString();
  is_local_ = peer.address().is_loopback() ||
              peer.address() == socket_.local_endpoint(ignored_error).address();

  liveness_timer_.emplace(
      event_loop_, options_.liveness_timeout / kIntervalsPerLivenessTimeout,
      [this] { CheckLiveness(); }, PeriodicTimer::Phase::kAligned);
  wire::Hello hello;
  hello.set_nonce(GenerateRandomBytes(16));
  hello.set_model_fingerprint(options_.model_fingerprint);
  own_hello_ = hello.SerializeAsString();
  Send(MessageType::kHello, hello);
  StartRead();
}

void TcpConnection::SendParts(MessageType type,
                              std::span<const SharedBuffer> parts,
                              Priority /*priority*/) {
  if (state_ == State::kClosed) return;
  const FrameHeader header = MakeFrameHeader(type, parts);
  std::memcpy(write_queue_.emplace_back(sizeof header).data(), &header,
              sizeof header);
  write_queue_.insert(write_queue_.end(), parts.begin(), parts.end());
  queued_byte_count_ += sizeof header + header.payload_size;
  has_sent_in_interval_ = true;
  if (queued_byte_count_ > options_.max_queued_bytes) {
    Close(absl::ResourceExhaustedError(
        absl::StrCat("peer left ", queued_byte_count_, " bytes unread")));
  } else if (!is_waiting_until_writable_) {
    WriteQueuedBytes();
  }
}

void TcpConnection::Close(const absl::Status& reason) {
  if (state_ == State::kClosed) return;
  state_ = State::kClosed;
  if (connector_) connector_->Cancel();
  boost::system::error_code ignored_error;
  socket_.close(ignored_error);
  write_queue_.clear();
  queued_byte_count_ = 0;
  boost::asio::post(event_loop_, [self = GetSharedThis(), reason] {
    self->liveness_timer_.reset();
    if (!self->is_abandoned_) self->handlers_.on_close(*self, reason);
  });
}

void TcpConnection::Abandon() {
  is_abandoned_ = true;
  Close(absl::CancelledError());
}

void TcpConnection::StartRead() {
  const std::span<std::byte> buffer = decoder_.GetReceiveBuffer();
  socket_.async_read_some(
      boost::asio::buffer(buffer.data(), buffer.size()),
      [self = GetSharedThis()](boost::system::error_code error,
                               size_t byte_count) {
        if (self->state_ == State::kClosed) return;
        self->decoder_.CommitReceivedBytes(byte_count);
        const absl::Status status =
            error ? MakeSocketError(error) : self->ReceiveFrames();
        if (!status.ok()) self->Close(status);
        if (self->state_ != State::kClosed) self->StartRead();
      });
}

absl::Status TcpConnection::ReceiveFrames() {
  last_receive_time_ = Clock::now();
  // An unauthenticated peer cannot extend the handshake by sending slowly.
  if (is_open()) silent_interval_count_ = 0;
  while (state_ != State::kClosed) {
    ASSIGN_OR_RETURN(std::optional<Frame> frame, decoder_.TakeFrame());
    if (!frame) break;
    RETURN_IF_ERROR(HandleFrame(*std::move(frame)));
  }
  return absl::OkStatus();
}

absl::Status TcpConnection::HandleFrame(Frame frame) {
  if (is_open()) {
    if (frame.type == MessageType::kKeepalive) return absl::OkStatus();
    return handlers_.on_frame(*this, std::move(frame));
  }
  if (state_ == State::kAwaitingHello && frame.type == MessageType::kHello) {
    return HandleHello(frame);
  }
  if (state_ == State::kAwaitingProof &&
      frame.type == MessageType::kAuthentication) {
    return HandleAuthentication(frame);
  }
  return absl::UnauthenticatedError(absl::StrCat(
      "unexpected message type ", frame.type, " during the handshake"));
}

absl::Status TcpConnection::HandleHello(const Frame& frame) {
  wire::Hello hello;
  RETURN_IF_ERROR(ParseMessage(frame, hello));
  peer_hello_.assign(reinterpret_cast<const char*>(frame.payload.data()),
                     frame.payload.size());
  peer_fingerprint_ = hello.model_fingerprint();
  state_ = State::kAwaitingProof;
  wire::Authentication authentication;
  authentication.set_proof(
      ComputeProof(options_.cluster_secret, side_, peer_hello_, own_hello_));
  Send(MessageType::kAuthentication, authentication);
  return absl::OkStatus();
}

absl::Status TcpConnection::HandleAuthentication(const Frame& frame) {
  wire::Authentication authentication;
  RETURN_IF_ERROR(ParseMessage(frame, authentication));
  const Side peer_side = side_ == Side::kClient ? Side::kServer : Side::kClient;
  if (!AreSecretsEqual(authentication.proof(),
                       ComputeProof(options_.cluster_secret, peer_side,
                                    own_hello_, peer_hello_))) {
    return absl::UnauthenticatedError("peer has a different cluster secret");
  }
  if (peer_fingerprint_ != options_.model_fingerprint) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "peer has a different model: fingerprint must be %016x; got %016x",
        options_.model_fingerprint, peer_fingerprint_));
  }
  state_ = State::kOpen;
  was_opened_ = true;
  silent_interval_count_ = 0;
  decoder_.set_max_payload_size(kMaxFramePayloadSize);
  if (handlers_.on_open) handlers_.on_open(*this);
  return absl::OkStatus();
}

void TcpConnection::WriteQueuedBytes() {
  while (!write_queue_.empty()) {
    std::array<boost::asio::const_buffer, 16> buffers;
    const size_t buffer_count = std::min(buffers.size(), write_queue_.size());
    for (size_t index = 0; index < buffer_count; ++index) {
      buffers[index] = {write_queue_[index].data(), write_queue_[index].size()};
    }
    boost::system::error_code error;
    size_t byte_count =
        socket_.write_some(std::span(buffers.data(), buffer_count), error);
    if (error == boost::asio::error::would_block) {
      is_waiting_until_writable_ = true;
      socket_.async_wait(tcp::socket::wait_write,
                         [self = GetSharedThis()](auto /*error*/) {
                           self->is_waiting_until_writable_ = false;
                           self->WriteQueuedBytes();
                         });
      return;
    }
    if (error) return Close(MakeSocketError(error));
    queued_byte_count_ -= byte_count;
    while (!write_queue_.empty() && byte_count >= write_queue_[0].size()) {
      byte_count -= write_queue_[0].size();
      write_queue_.pop_front();
    }
    if (byte_count > 0) {
      SharedBuffer& rest = write_queue_[0];
      rest = rest.Slice(byte_count, rest.size() - byte_count);
    }
  }
}

void TcpConnection::CheckLiveness() {
  if (++silent_interval_count_ > kIntervalsPerLivenessTimeout) {
    return Close(absl::DeadlineExceededError(
        absl::StrCat("peer was silent for ",
                     ToMilliseconds(options_.liveness_timeout), " ms")));
  }
  if (is_open() && !has_sent_in_interval_) Send(MessageType::kKeepalive, {});
  has_sent_in_interval_ = false;
}

}  // namespace moeserve
