#include "net/rpc/wire_codec.h"

#include <cassert>
#include <utility>

#include "absl/strings/str_cat.h"
#include "base/status_macros.h"
#include "net/rpc/cluster_tls.h"

namespace moeserve {
namespace {

constexpr size_t kMaxHandshakePayloadSize = 1024;
// Half a window holds a typical prefill message, so that it needs no credit
// request: one of 600 kB on a machine, two of 100 kB between machines.
constexpr size_t kMinLocalWindowSize = 1536 << 10;
constexpr size_t kMinRemoteWindowSize = 512 << 10;

}  // namespace

WireCodec::WireCodec(Connection::Side side, std::string cluster_secret,
                     bool allows_plaintext)
    : side_(side),
      cluster_secret_(std::move(cluster_secret)),
      allows_plaintext_(allows_plaintext) {
  const Preamble preamble = MakePreamble(/*requires_tls=*/!allows_plaintext);
  unsent_bytes_.assign(reinterpret_cast<const char*>(&preamble),
                       sizeof preamble);
}

void WireCodec::QueueFrame(MessageType type,
                           std::span<const SharedBuffer> parts,
                           Priority priority) {
  assert(CanQueueFrames());
  encoder_->QueueFrame(type, parts, priority);
}

std::span<const boost::asio::const_buffer> WireCodec::GetSendBuffers(
    TimePoint now) {
  if (unsent_bytes_.empty() && unsent_fragments_.empty() && CanQueueFrames()) {
    encoder_->EncodeBatch(now, unsent_fragments_);
    if (tls_) {
      tls_->EncryptBuffers(unsent_fragments_, unsent_bytes_);
      unsent_fragments_.clear();
    }
  }
  if (unsent_bytes_.empty()) return unsent_fragments_;
  unsent_bytes_buffer_ = boost::asio::buffer(unsent_bytes_);
  return {&unsent_bytes_buffer_, 1};
}

void WireCodec::CommitSentBytes(size_t byte_count) {
  if (!unsent_bytes_.empty()) {
    unsent_bytes_.erase(0, byte_count);
    return;
  }
  auto buffer = unsent_fragments_.begin();
  for (; buffer != unsent_fragments_.end() && byte_count >= buffer->size();
       ++buffer) {
    byte_count -= buffer->size();
  }
  if (byte_count > 0) *buffer += byte_count;
  unsent_fragments_.erase(unsent_fragments_.begin(), buffer);
}

std::span<std::byte> WireCodec::GetReceiveBuffer() {
  assert(unread_ciphertext_.empty());
  if (tls_) return ciphertext_buffer_.bytes();
  if (decoder_) return decoder_->GetReceiveBuffer();
  return std::as_writable_bytes(std::span(&peer_preamble_, 1))
      .subspan(received_preamble_size_);
}

void WireCodec::CommitReceivedBytes(size_t byte_count) {
  if (tls_) {
    unread_ciphertext_ = {
        reinterpret_cast<const char*>(ciphertext_buffer_.data()), byte_count};
  } else if (decoder_) {
    decoder_->CommitReceivedBytes(byte_count);
    received_plaintext_size_ += byte_count;
  } else {
    received_preamble_size_ += byte_count;
  }
}

absl::StatusOr<std::optional<Frame>> WireCodec::TakeFrame(TimePoint now) {
  if (!decoder_) {
    if (received_preamble_size_ < sizeof(Preamble)) return std::nullopt;
    RETURN_IF_ERROR(HandlePreamble());
  }
  while (true) {
    ASSIGN_OR_RETURN(std::optional<Frame> frame, decoder_->TakeFrame());
    RETURN_IF_ERROR(
        encoder_->ApplyCreditUpdate(decoder_->TakeCreditUpdate(), now));
    if (frame || !tls_) return frame;
    ASSIGN_OR_RETURN(const bool has_plaintext, DecryptRecord());
    if (!has_plaintext) return std::nullopt;
  }
}

absl::Status WireCodec::HandlePreamble() {
  RETURN_IF_ERROR(ValidatePreamble(peer_preamble_));
  // The unauthenticated preamble can only turn encryption on.
  if (!allows_plaintext_ ||
      (peer_preamble_.flags & Preamble::kRequiresTls) != 0) {
    const auto side = side_ == Connection::Side::kClient
                          ? TlsSession::Side::kClient
                          : TlsSession::Side::kServer;
    tls_.emplace(GetClusterTlsContext(cluster_secret_, side), side);
    ciphertext_buffer_ = SharedBuffer(kMinRemoteWindowSize / 2);
  }
  const PayloadChecksum checksum =
      tls_ ? PayloadChecksum::kOmitted : PayloadChecksum::kPresent;
  encoder_.emplace(tls_ ? kMinRemoteWindowSize : kMinLocalWindowSize, checksum);
  decoder_.emplace(kMaxHandshakePayloadSize, checksum);
  return absl::OkStatus();
}

absl::StatusOr<bool> WireCodec::DecryptRecord() {
  const absl::StatusOr<size_t> size = tls_->ReadPlaintext(
      unread_ciphertext_, decoder_->GetReceiveBuffer(), unsent_bytes_);
  if (absl::IsUnauthenticated(size.status())) {
    return absl::UnauthenticatedError(
        absl::StrCat(size.status().message(),
                     "; the peer may have a different cluster secret"));
  }
  RETURN_IF_ERROR(size.status());
  decoder_->CommitReceivedBytes(*size);
  received_plaintext_size_ += *size;
  return *size > 0;
}

}  // namespace moeserve
