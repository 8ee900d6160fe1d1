#include <algorithm>
#include <cstdlib>
#include <string>
#include <vector>

#include "net/rpc/frame_decoder.h"

namespace moeserve {
namespace {

// Random bytes rarely have valid checksums, so each 4 bytes of `input` describe
// one fragment, until a zero byte. The rest is appended as it is.
std::string BuildStream(std::span<const uint8_t> input) {
  constexpr uint32_t kSizeUnit = 97;  // Sizes reach beyond the staging buffer.
  std::string stream;
  for (; input.size() >= 4 && input[0] != 0; input = input.subspan(4)) {
    FragmentHeader header{.type = static_cast<MessageType>(input[0]),
                          .flags = input[1],
                          .fragment_size = input[2] * kSizeUnit,
                          .frame_size = input[3] * kSizeUnit};
    const SharedBuffer payload(header.fragment_size);
    std::ranges::fill(payload.bytes(), static_cast<std::byte>(input.size()));
    header.header_checksum = ComputeHeaderChecksum(header);
    header.payload_checksum = ComputePayloadChecksum({&payload, 1});
    stream.append(reinterpret_cast<const char*>(&header), sizeof header);
    stream.append(reinterpret_cast<const char*>(payload.data()),
                  payload.size());
  }
  return stream.append(input.begin(), input.end());
}

// Returns the payloads, followed by the first error if there is one.
std::vector<std::string> DecodeStream(std::string_view stream, size_t read_size,
                                      PayloadChecksum checksum) {
  FrameDecoder decoder(/*max_payload_size=*/24000, checksum);
  std::vector<std::string> results;
  while (!stream.empty()) {
    const std::span<std::byte> buffer = decoder.GetReceiveBuffer();
    if (buffer.empty()) std::abort();
    const size_t size = stream.copy(reinterpret_cast<char*>(buffer.data()),
                                    std::min(buffer.size(), read_size));
    stream.remove_prefix(size);
    decoder.CommitReceivedBytes(size);
    auto frame = decoder.TakeFrame();
    for (; frame.ok() && *frame; frame = decoder.TakeFrame()) {
      const SharedBuffer& payload = (*frame)->payload;
      results.emplace_back(reinterpret_cast<const char*>(payload.data()),
                           payload.size());
    }
    if (!frame.ok()) {
      results.push_back(frame.status().ToString());
      break;
    }
  }
  return results;
}

}  // namespace
}  // namespace moeserve

// The result must not depend on how the stream is divided into reads.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size < 2 || size > 256) return 0;
  const auto checksum = static_cast<moeserve::PayloadChecksum>(data[1] % 2);
  const std::string stream = moeserve::BuildStream({data + 2, size - 2});
  if (moeserve::DecodeStream(stream, data[0] + 1, checksum) !=
      moeserve::DecodeStream(stream, stream.size(), checksum)) {
    std::abort();
  }
  return 0;
}
