#include "net/rpc/frame.h"

#include <cstring>
#include <string>
#include <vector>

#include "base/status_testing.h"

namespace moeserve {
namespace {

std::string EncodeFrame(const std::string& payload) {
  const SharedBuffer buffer(payload.size());
  std::memcpy(buffer.data(), payload.data(), payload.size());
  const size_t half_size = payload.size() / 2;
  const SharedBuffer parts[] = {
      buffer.Slice(0, half_size),
      buffer.Slice(half_size, payload.size() - half_size)};
  const FrameHeader header = MakeFrameHeader(MessageType::kExpertCall, parts);
  return std::string(reinterpret_cast<const char*>(&header), sizeof header) +
         payload;
}

absl::StatusOr<std::vector<std::string>> DecodeStream(std::string_view stream,
                                                      size_t read_size) {
  FrameDecoder decoder(/*max_payload_size=*/100000);
  std::vector<std::string> payloads;
  while (!stream.empty()) {
    const std::span<std::byte> buffer = decoder.GetReceiveBuffer();
    const size_t size = std::min({buffer.size(), stream.size(), read_size});
    std::memcpy(buffer.data(), stream.data(), size);
    stream.remove_prefix(size);
    decoder.CommitReceivedBytes(size);
    while (true) {
      ASSIGN_OR_RETURN(const std::optional<Frame> frame, decoder.TakeFrame());
      if (!frame) break;
      payloads.emplace_back(reinterpret_cast<char*>(frame->payload.data()),
                            frame->payload.size());
    }
  }
  return payloads;
}

TEST(FrameTest, DecodesAtAnyReadSize) {
  const std::vector<std::string> expected = {"a", "", std::string(70000, 'x'),
                                             "last"};
  std::string stream;
  for (const std::string& payload : expected) stream += EncodeFrame(payload);

  for (const size_t read_size : {1, 7, 24, 25, 16384, 1000000}) {
    ASSERT_OK_AND_ASSIGN(const auto payloads, DecodeStream(stream, read_size));
    EXPECT_EQ(payloads, expected);
  }
}

TEST(FrameTest, DetectsEveryFlippedBit) {
  const std::string frame = EncodeFrame("payload");
  for (size_t bit = 0; bit < 8 * frame.size(); ++bit) {
    std::string damaged = frame;
    damaged[bit / 8] ^= 1 << (bit % 8);

    EXPECT_THAT(DecodeStream(damaged, 100),
                HasError(absl::StatusCode::kDataLoss, "checksum"))
        << "bit " << bit;
  }
}

TEST(FrameTest, RefusesOversizedPayloadFromItsHeader) {
  const std::string header =
      EncodeFrame(std::string(100001, 'x')).substr(0, sizeof(FrameHeader));

  EXPECT_THAT(DecodeStream(header, 100),
              HasError(absl::StatusCode::kResourceExhausted, "got 100001"));
}

}  // namespace
}  // namespace moeserve
