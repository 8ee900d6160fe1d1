#include <algorithm>
#include <cstdlib>
#include <cstring>

#include "net/rpc/frame.h"

namespace moeserve {
namespace {

// Returns the number of frames before the first error or the end of `stream`.
int DecodeStream(std::span<const std::byte> stream, size_t read_size) {
  FrameDecoder decoder(/*max_payload_size=*/1 << 16);
  int frame_count = 0;
  while (!stream.empty()) {
    const std::span<std::byte> buffer = decoder.GetReceiveBuffer();
    if (buffer.empty()) std::abort();
    const size_t size = std::min({buffer.size(), stream.size(), read_size});
    std::memcpy(buffer.data(), stream.data(), size);
    stream = stream.subspan(size);
    decoder.CommitReceivedBytes(size);
    auto frame = decoder.TakeFrame();
    for (; frame.ok() && *frame; frame = decoder.TakeFrame()) ++frame_count;
    if (!frame.ok()) break;
  }
  return frame_count;
}

}  // namespace
}  // namespace moeserve

// Random input rarely has valid checksums, so the stream is a valid frame that
// holds the input, followed by the raw input.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size == 0 || size > 1 << 16) return 0;
  constexpr size_t kHeaderSize = sizeof(moeserve::FrameHeader);
  const moeserve::SharedBuffer stream(kHeaderSize + 2 * size);
  const moeserve::SharedBuffer payload = stream.Slice(kHeaderSize, size);
  std::memcpy(payload.data(), data, size);
  std::memcpy(payload.data() + size, data, size);
  const moeserve::FrameHeader header = moeserve::MakeFrameHeader(
      moeserve::MessageType::kExpertCall, {&payload, 1});
  std::memcpy(stream.data(), &header, kHeaderSize);

  const int frame_count = moeserve::DecodeStream(stream.bytes(), data[0] + 1);
  if (frame_count < 1 ||
      frame_count != moeserve::DecodeStream(stream.bytes(), stream.size())) {
    std::abort();
  }
  return 0;
}
