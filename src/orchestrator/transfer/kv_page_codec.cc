#include "orchestrator/transfer/kv_page_codec.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "model/checksum.h"

namespace moeserve {
namespace {

// A larger message delays decode calls on the event loop, and a smaller one
// adds round trips. A message has at least one page.
constexpr size_t kMaxKvMessageBytes = size_t{512} << 10;

int CountPagePositions(const wire::KvPages& message, int page_index) {
  return std::min(kKvPagePositionCount,
                  message.end_position() - page_index * kKvPagePositionCount);
}

int GetEndPageIndex(const wire::KvPages& message) {
  return DivideRoundingUp(message.end_position(), kKvPagePositionCount);
}

}  // namespace

KvPageCodec::KvPageCodec(const Decoder& decoder)
    : decoder_(decoder), page_size_(decoder.GetKvPageShape().GetByteSize()) {}

uint64_t KvPageCodec::ComputePagesChecksum(TenantId tenant,
                                           std::span<const TokenId> tokens,
                                           const wire::KvPages& message) const {
  const std::array<uint64_t, 6> parts = {
      kKvLayoutVersion,
      decoder_.config().fingerprint,
      static_cast<uint64_t>(tenant),
      static_cast<uint64_t>(message.first_page_index()),
      ComputeChecksum(std::as_bytes(tokens.first(message.end_position()))),
      ComputeChecksum(std::string_view(message.data()))};
  return ComputeChecksum(std::as_bytes(std::span(parts)));
}

wire::KvPages KvPageCodec::Encode(TenantId tenant,
                                  std::span<const TokenId> tokens,
                                  const PrefixCache::Match& match,
                                  int first_page_index) const {
  const int max_page_count = std::max<int>(1, kMaxKvMessageBytes / page_size_);
  wire::KvPages message;
  message.set_first_page_index(first_page_index);
  message.set_end_position(
      std::min(match.token_count,
               (first_page_index + max_page_count) * kKvPagePositionCount));
  std::string& data = *message.mutable_data();
  data.resize((GetEndPageIndex(message) - first_page_index) * page_size_);
  auto* destination = reinterpret_cast<std::byte*>(data.data());
  for (int index = first_page_index; index < GetEndPageIndex(message);
       ++index, destination += page_size_) {
    decoder_.CopyKvPositions(CountPagePositions(message, index),
                             match.pages[index].get(), destination,
                             KvCopyDirection::kPageToMessage);
  }
  message.set_checksum(ComputePagesChecksum(tenant, tokens, message));
  return message;
}

absl::Status KvPageCodec::Verify(TenantId tenant,
                                 std::span<const TokenId> tokens,
                                 const wire::KvPages& message) const {
  const int first_page_index = message.first_page_index();
  if (first_page_index < 0 || message.end_position() > std::ssize(tokens) ||
      message.end_position() <=
          int64_t{first_page_index} * kKvPagePositionCount ||
      message.data().size() !=
          (GetEndPageIndex(message) - first_page_index) * page_size_) {
    return absl::DataLossError(fmt::format(
        "KV pages with first_page_index={}, end_position={} and {} bytes do "
        "not fit {} tokens",
        first_page_index, message.end_position(), message.data().size(),
        tokens.size()));
  }
  return CompareChecksums("a message of KV pages", message.checksum(),
                          ComputePagesChecksum(tenant, tokens, message));
}

void KvPageCodec::Decode(const wire::KvPages& message,
                         std::span<const KvPage> pages) const {
  const auto* source =
      reinterpret_cast<const std::byte*>(message.data().data());
  for (int index = message.first_page_index(); index < GetEndPageIndex(message);
       ++index, source += page_size_) {
    decoder_.CopyKvPositions(CountPagePositions(message, index), source,
                             pages[index].get(),
                             KvCopyDirection::kMessageToPage);
  }
}

}  // namespace moeserve
