#include "net/rpc/tcp_connection.h"

#include <boost/asio/post.hpp>
#include <utility>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "base/crypto.h"
#include "base/status_macros.h"
#include "net/rpc/endpoint.h"
#include "net/rpc/handshake.pb.h"
#include "net/rpc/socket_options.h"

namespace moeserve {
namespace {

using boost::asio::ip::tcp;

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
      handlers_(std::move(handlers)) {}

void TcpConnection::Connect(const Endpoint& endpoint) {
  connector_ = std::make_shared<TcpConnector>(
      event_loop_, [this](absl::StatusOr<tcp::socket> socket) {
        if (!socket.ok()) return Close(socket.status());
        const bool is_local = IsPeerLocal(*socket);
        Start(*std::move(socket), is_local);
      });
  connector_->Start(endpoint, options_.liveness_timeout);
}

void TcpConnection::Start(tcp::socket socket, bool is_local) {
  socket_ = std::move(socket);
  is_local_ = is_local;
  ConfigureSocket(socket_, is_local);
  boost::system::error_code ignored_error;  // The first read reports it.
  const tcp::endpoint peer = socket_.remote_endpoint(ignored_error);
  peer_address_ = Endpoint{peer.address().to_string(), peer.port()}.ToString();

  StartLivenessTimer(options_.liveness_timeout);
  codec_.emplace(side_, options_.cluster_secret,
                 /*allows_plaintext=*/is_local && !options_.requires_tls);
  StartRead();
  WriteOrClose();
}

void TcpConnection::SendParts(MessageType type,
                              std::span<const SharedBuffer> parts,
                              Priority priority) {
  if (is_open() && datagram_channel_)
    return datagram_channel_->SendFrame(type, parts, priority);
  SendToStream(type, parts, priority);
}

void TcpConnection::SendToStream(MessageType type,
                                 std::span<const SharedBuffer> parts,
                                 Priority priority) {
  if (state_ == State::kConnecting || state_ == State::kClosed) return;
  codec_->QueueFrame(type, parts, priority);
  if (codec_->queued_byte_count() > options_.max_queued_bytes) {
    return Close(absl::ResourceExhaustedError(absl::StrCat(
        "peer left ", codec_->queued_byte_count(), " bytes unread")));
  }
  WriteOrClose();
}

void TcpConnection::Close(const absl::Status& reason) {
  if (state_ == State::kClosed) return;
  state_ = State::kClosed;
  if (connector_) connector_->Cancel();
  boost::system::error_code ignored_error;
  socket_.close(ignored_error);
  if (datagram_socket_) datagram_socket_->Close();
  boost::asio::post(event_loop_, [self = GetSharedThis(), reason] {
    self->liveness_timer_.reset();
    self->codec_.reset();
    self->datagram_channel_.reset();
    if (!self->is_abandoned_) self->handlers_.on_close(*self, reason);
  });
}

void TcpConnection::Abandon() {
  is_abandoned_ = true;
  Close(absl::CancelledError());
}

void TcpConnection::SetSlowKeepalives(bool is_slow) {
  if (!is_open()) return;
  silent_interval_count_ = 0;
  StartLivenessTimer((is_slow ? kSlowKeepaliveFactor : 1) *
                     options_.liveness_timeout);
}

void TcpConnection::StartDatagramChannel() {
  DatagramChannel::Options options{
      .send_secret = codec_->ExportKey("EXPORTER-moeserve-client-datagrams"),
      .receive_secret = codec_->ExportKey("EXPORTER-moeserve-server-datagrams"),
      .datagram_size = datagram_socket_->datagram_size(),
      .window_size = datagram_socket_->window_size()};
  if (side_ == Side::kServer)
    std::swap(options.send_secret, options.receive_secret);
  datagram_channel_.emplace(
      options,
      DatagramChannel::Handlers{
          std::bind_front(&DatagramSocket::WriteDatagrams, &*datagram_socket_),
          std::bind_front(&TcpConnection::SendToStream, this),
          std::bind_front(&TcpConnection::DeliverFrame, this)});
  datagram_channel_->ProbePath();
  WaitForDatagrams();
}

void TcpConnection::WaitForDatagrams() {
  datagram_socket_->WaitUntilReadable([self = GetSharedThis()] {
    if (const absl::Status status = self->ReceiveDatagrams(); !status.ok())
      self->Close(status);
    if (self->is_open()) self->WaitForDatagrams();
  });
}

absl::Status TcpConnection::ReceiveDatagrams() {
  if (!is_open()) return absl::OkStatus();
  return datagram_socket_->ReadDatagrams([this](auto bytes) {
    return datagram_channel_->ReceiveDatagrams(bytes);
  });
}

absl::Status TcpConnection::DeliverFrame(Frame frame) {
  if (!is_open() || frame.type == MessageType::kKeepalive)
    return absl::OkStatus();
  return handlers_.on_frame(*this, std::move(frame));
}

void TcpConnection::StartRead() {
  const std::span<std::byte> buffer = codec_->GetReceiveBuffer();
  socket_.async_read_some(
      boost::asio::buffer(buffer.data(), buffer.size()),
      [self = GetSharedThis()](boost::system::error_code error,
                               size_t byte_count) {
        if (self->state_ == State::kClosed) return;
        if (error) return self->Close(MakeSocketError(error));
        absl::Status status = self->ReceiveFrames(byte_count);
        // Input produces handshake records and alerts, and releases fragments.
        status.Update(self->WriteQueuedBytes());
        if (!status.ok()) self->Close(status);
        if (self->state_ != State::kClosed) self->StartRead();
      });
}

absl::Status TcpConnection::ReceiveFrames(size_t byte_count) {
  if (datagram_channel_) RETURN_IF_ERROR(ReceiveDatagrams());
  const TimePoint now = Clock::now();
  const uint64_t old_plaintext_size = codec_->received_plaintext_size();
  codec_->CommitReceivedBytes(byte_count);
  while (state_ != State::kClosed) {
    ASSIGN_OR_RETURN(std::optional<Frame> frame, codec_->TakeFrame(now));
    if (codec_->received_plaintext_size() > old_plaintext_size) {
      last_receive_time_ = now;
      // An unauthenticated peer cannot extend the handshake by sending slowly.
      if (is_open()) silent_interval_count_ = 0;
    }
    if (state_ == State::kConnecting && codec_->CanQueueFrames()) SendHello();
    if (!frame) break;
    RETURN_IF_ERROR(HandleFrame(*std::move(frame)));
  }
  return absl::OkStatus();
}

void TcpConnection::SendHello() {
  state_ = State::kAwaitingHello;
  wire::Hello hello;
  hello.set_nonce(GenerateRandomBytes(16));
  hello.set_model_fingerprint(options_.model_fingerprint);
  hello.set_allows_slow_keepalives(options_.allows_slow_keepalives &&
                                   !is_local_);
  // The connection then has TLS, from which the datagrams' keys derive.
  if (options_.allows_datagrams && !is_local_)
    datagram_socket_ = DatagramSocket::Open(socket_);
  hello.set_allows_datagrams(datagram_socket_.has_value());
  own_hello_ = hello.SerializeAsString();
  Send(MessageType::kHello, hello);
}

absl::Status TcpConnection::HandleFrame(Frame frame) {
  if (is_open()) {
    return datagram_channel_ ? datagram_channel_->ReceiveStreamFrame(frame)
                             : DeliverFrame(std::move(frame));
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
  peer_allows_slow_keepalives_ = hello.allows_slow_keepalives();
  if (!hello.allows_datagrams()) datagram_socket_.reset();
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
  if (options_.allows_slow_keepalives && !is_local_ &&
      peer_allows_slow_keepalives_)
    SetSlowKeepalives(true);
  silent_interval_count_ = 0;
  codec_->AllowLargeFrames(datagram_socket_ ? sizeof(NumberedHeader) : 0);
  if (datagram_socket_) StartDatagramChannel();
  if (handlers_.on_open) handlers_.on_open(*this);
  return absl::OkStatus();
}

absl::Status TcpConnection::WriteQueuedBytes() {
  while (state_ != State::kClosed && !is_waiting_until_writable_) {
    const auto buffers = codec_->GetSendBuffers(Clock::now());
    if (buffers.empty()) break;
    has_sent_in_interval_ = true;
    boost::system::error_code error;
    codec_->CommitSentBytes(socket_.write_some(buffers, error));
    if (error == boost::asio::error::would_block) {
      is_waiting_until_writable_ = true;
      socket_.async_wait(tcp::socket::wait_write,
                         [self = GetSharedThis()](auto /*error*/) {
                           self->is_waiting_until_writable_ = false;
                           self->WriteOrClose();
                         });
    } else if (error) {
      return MakeSocketError(error);
    }
  }
  return absl::OkStatus();
}

void TcpConnection::WriteOrClose() {
  if (const absl::Status status = WriteQueuedBytes(); !status.ok())
    Close(status);
}

// A burst of keepalives between machines would delay calls.
void TcpConnection::StartLivenessTimer(Duration timeout) {
  liveness_timer_.emplace(
      event_loop_, timeout / kIntervalsPerLivenessTimeout,
      [this, timeout] { CheckLiveness(timeout); },
      PeriodicTimer::Phase::kAligned, is_local_ ? 0 : GenerateRandomUint64());
}

void TcpConnection::CheckLiveness(Duration timeout) {
  if (++silent_interval_count_ > kIntervalsPerLivenessTimeout) {
    return Close(absl::DeadlineExceededError(
        absl::StrCat("peer was silent for ", ToMilliseconds(timeout), " ms")));
  }
  if (is_open() && datagram_channel_) datagram_channel_->ProbePath();
  if (is_open() && !has_sent_in_interval_) Send(MessageType::kKeepalive, {});
  has_sent_in_interval_ = false;
}

}  // namespace moeserve
