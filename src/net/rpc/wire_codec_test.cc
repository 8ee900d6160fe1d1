#include "net/rpc/wire_codec.h"

#include <cstring>
#include <random>
#include <string>
#include <vector>

#include "absl/strings/escaping.h"
#include "base/status_testing.h"

namespace moeserve {
namespace {

constexpr ByPriority<MessageType> kTypes = {MessageType::kExpertControl,
                                            MessageType::kExpertCall};

// A codec with strings instead of a socket.
struct CodecPeer {
  CodecPeer(Connection::Side side, bool is_local,
            const std::string& secret = "secret")
      : codec(side, secret, is_local) {}

  // Queues `payload` as two parts.
  void QueuePayload(const std::string& payload,
                    Priority priority = Priority::kUrgent) {
    const SharedBuffer buffer(payload.size());
    std::memcpy(buffer.data(), payload.data(), payload.size());
    const size_t first_size = payload.size() / 3;
    const SharedBuffer parts[] = {
        buffer.Slice(0, first_size),
        buffer.Slice(first_size, payload.size() - first_size)};
    codec.QueueFrame(kTypes[priority], parts, priority);
  }

  // Returns the bytes of one write.
  std::string TakeWrite(size_t max_size = SIZE_MAX) {
    const auto buffers = codec.GetSendBuffers({});
    std::string bytes(std::min(boost::asio::buffer_size(buffers), max_size), 0);
    codec.CommitSentBytes(
        boost::asio::buffer_copy(boost::asio::buffer(bytes), buffers));
    return bytes;
  }

  std::string TakeOutput() {
    std::string output;
    for (std::string bytes; !(bytes = TakeWrite()).empty();) output += bytes;
    return output;
  }

  absl::Status ReceiveBytes(std::string_view bytes,
                            size_t read_size = SIZE_MAX) {
    while (!bytes.empty()) {
      const std::span<std::byte> buffer = codec.GetReceiveBuffer();
      const size_t size = bytes.copy(reinterpret_cast<char*>(buffer.data()),
                                     std::min(buffer.size(), read_size));
      bytes.remove_prefix(size);
      codec.CommitReceivedBytes(size);
      while (true) {
        ASSIGN_OR_RETURN(const std::optional<Frame> frame, codec.TakeFrame({}));
        if (!frame) break;
        if (frame->type == MessageType::kKeepalive) continue;
        (frame->type == kTypes.urgent ? payloads.urgent : payloads.background)
            .emplace_back(reinterpret_cast<char*>(frame->payload.data()),
                          frame->payload.size());
      }
    }
    return absl::OkStatus();
  }

  WireCodec codec;
  ByPriority<std::vector<std::string>> payloads;
};

// Runs until neither peer has output.
absl::Status ExchangeBytes(CodecPeer& client, CodecPeer& server) {
  while (true) {
    const std::string request = client.TakeOutput();
    const std::string reply = server.TakeOutput();
    if (request.empty() && reply.empty()) return absl::OkStatus();
    RETURN_IF_ERROR(server.ReceiveBytes(request));
    RETURN_IF_ERROR(client.ReceiveBytes(reply));
  }
}

struct CodecPair {
  explicit CodecPair(bool is_local) : CodecPair(is_local, is_local) {}
  CodecPair(bool is_client_local, bool is_server_local)
      : client(Connection::Side::kClient, is_client_local),
        server(Connection::Side::kServer, is_server_local) {
    EXPECT_OK(ExchangeBytes(client, server));
    client.codec.AllowLargeFrames();
    server.codec.AllowLargeFrames();
  }

  CodecPeer client;
  CodecPeer server;
};

std::string EncodeHeader(FragmentHeader header) {
  header.header_checksum = ComputeHeaderChecksum(header);
  header.payload_checksum = ComputePayloadChecksum({});
  return {reinterpret_cast<const char*>(&header), sizeof header};
}

// The parameter is `is_local`.
class WireCodecTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(TlsAndPlain, WireCodecTest, testing::Bool());

TEST_P(WireCodecTest, DecodesAtAnyReadSize) {
  const std::vector<std::string> expected = {"a", "", std::string(70000, 'x'),
                                             "last"};
  for (const size_t read_size : {1, 7, 32, 33, 16384, 1000000}) {
    auto [client, server] = CodecPair(GetParam());
    for (const std::string& payload : expected) client.QueuePayload(payload);

    ASSERT_OK(server.ReceiveBytes(client.TakeOutput(), read_size));

    EXPECT_EQ(server.payloads.urgent, expected);
  }
}

TEST_P(WireCodecTest, KeepsOrderWithinEachPriorityUnderRandomTraffic) {
  std::mt19937 random(1);
  std::string text(4 << 20, 0);
  for (char& character : text) character = static_cast<char>(random());
  CodecPair pair(GetParam());
  const std::array peers = {&pair.client, &pair.server};
  std::array<ByPriority<std::vector<std::string>>, 2> expected;
  const auto draw_size = [&] {
    const size_t limit = size_t{1} << (random() % 22);
    return random() % limit;
  };

  for (int step = 0; step < 1000; ++step) {
    const size_t sender = random() % 2;
    if (random() % 3 == 0) {
      const Priority priority = kPriorities[random() % 2];
      const std::string payload = text.substr(step, draw_size());
      peers[sender]->QueuePayload(payload, priority);
      expected[1 - sender][priority].push_back(payload);
    } else {
      ASSERT_OK(peers[1 - sender]->ReceiveBytes(
          peers[sender]->TakeWrite(draw_size())));
    }
  }
  ASSERT_OK(ExchangeBytes(pair.client, pair.server));

  for (const int index : {0, 1}) {
    EXPECT_TRUE(peers[index]->payloads.urgent == expected[index].urgent);
    EXPECT_TRUE(peers[index]->payloads.background ==
                expected[index].background);
    EXPECT_EQ(peers[index]->codec.queued_byte_count(), 0);
  }
}

TEST_P(WireCodecTest, UrgentFrameFollowsTheCurrentFragment) {
  auto [client, server] = CodecPair(GetParam());
  client.QueuePayload(std::string(4 << 20, 'x'), Priority::kBackground);
  ASSERT_OK(server.ReceiveBytes(client.TakeWrite(1000)));

  client.QueuePayload("urgent");
  ASSERT_OK(server.ReceiveBytes(client.TakeWrite()));
  ASSERT_OK(server.ReceiveBytes(client.TakeWrite(20000)));

  EXPECT_THAT(server.payloads.urgent, testing::ElementsAre("urgent"));
  EXPECT_TRUE(server.payloads.background.empty());
}

TEST_P(WireCodecTest, OnlyBackgroundFramesWaitForCredit) {
  auto [client, server] = CodecPair(GetParam());
  client.QueuePayload(std::string(4 << 20, 'x'), Priority::kBackground);
  const std::string window = client.TakeOutput();
  EXPECT_NEAR(window.size(), GetParam() ? 1536 << 10 : 512 << 10, 2000);

  client.QueuePayload(std::string(4 << 20, 'y'));
  ASSERT_OK(server.ReceiveBytes(window + client.TakeOutput()));
  EXPECT_EQ(server.payloads.urgent.size(), 1);
  EXPECT_EQ(server.payloads.background.size(), 0);

  ASSERT_OK(ExchangeBytes(client, server));
  EXPECT_EQ(server.payloads.background.size(), 1);
}

TEST_P(WireCodecTest, CallsAndRepliesCarryAllCredit) {
  CodecPair pair(GetParam());
  const std::string payload(GetParam() ? 600000 : 100000, 'x');
  CodecPeer* sender = &pair.client;
  CodecPeer* receiver = &pair.server;
  for (size_t index = 0; index < 20; ++index) {
    sender->QueuePayload(payload, Priority::kBackground);

    ASSERT_OK(receiver->ReceiveBytes(sender->TakeOutput()));

    ASSERT_EQ(receiver->payloads.background.size(), index / 2 + 1);
    ASSERT_EQ(receiver->TakeOutput(), "");
    std::swap(sender, receiver);
  }
}

TEST_P(WireCodecTest, DetectsEveryFlippedBit) {
  for (size_t bit = 0, bit_count = 1; bit < bit_count; ++bit) {
    auto [client, server] = CodecPair(GetParam());
    client.QueuePayload("payload");
    std::string bytes = client.TakeOutput();
    bit_count = 8 * bytes.size();
    bytes[bit / 8] ^= 1 << (bit % 8);
    // Completes a TLS record whose size has grown.
    if (!GetParam()) client.QueuePayload(std::string(20000, 'x'));

    EXPECT_THAT(
        server.ReceiveBytes(bytes + client.TakeOutput()),
        HasError(absl::StatusCode::kDataLoss, GetParam() ? "checksum" : "TLS"))
        << "bit " << bit;
    EXPECT_TRUE(server.payloads.urgent.empty());
  }
}

TEST_P(WireCodecTest, RefusesLargeFrameDuringTheHandshake) {
  CodecPeer client(Connection::Side::kClient, GetParam());
  CodecPeer server(Connection::Side::kServer, GetParam());
  ASSERT_OK(ExchangeBytes(client, server));

  client.QueuePayload(std::string(1025, 'x'));

  EXPECT_THAT(ExchangeBytes(client, server),
              HasError(absl::StatusCode::kResourceExhausted, "got 1025"));
}

TEST(FragmentTest, RefusesOversizedFrameFromItsHeader) {
  EXPECT_THAT(CodecPair(true).server.ReceiveBytes(
                  EncodeHeader({.frame_size = kMaxFramePayloadSize + 1})),
              HasError(absl::StatusCode::kResourceExhausted, "got 16777217"));
}

TEST(FragmentTest, RefusesInconsistentHeaders) {
  const std::pair<std::string, std::string> cases[] = {
      {EncodeHeader({.fragment_size = 9, .frame_size = 8}), "at most 8; got 9"},
      {EncodeHeader({.frame_size = 8}) + EncodeHeader({.frame_size = 9}),
       "must continue"},
      {EncodeHeader({.credit = 1}), "credit must be at most 0"}};
  for (const auto& [bytes, expected_error] : cases) {
    EXPECT_THAT(CodecPair(true).server.ReceiveBytes(bytes),
                HasError(absl::StatusCode::kDataLoss, expected_error));
  }
}

TEST(EncryptionTest, EncryptsUnlessBothSidesAreLocal) {
  for (const bool is_client_local : {false, true}) {
    for (const bool is_server_local : {false, true}) {
      auto [client, server] = CodecPair(is_client_local, is_server_local);
      for (CodecPeer* peer : {&client, &server}) {
        peer->QueuePayload("confidential");

        EXPECT_EQ(peer->TakeOutput().find("confidential") != std::string::npos,
                  is_client_local && is_server_local);
      }
    }
  }
}

TEST(EncryptionTest, RefusesRemotePeerThatOmitsTls) {
  for (const auto side :
       {Connection::Side::kClient, Connection::Side::kServer}) {
    CodecPeer remote(side, /*is_local=*/false);
    CodecPair plain(/*is_local=*/true);
    plain.client.QueuePayload("payload");

    ASSERT_OK(
        remote.ReceiveBytes(CodecPeer(side, /*is_local=*/true).TakeOutput()));

    EXPECT_THAT(remote.ReceiveBytes(plain.client.TakeOutput()),
                HasError(absl::StatusCode::kUnauthenticated, "TLS handshake"));
    EXPECT_FALSE(remote.codec.CanQueueFrames());
  }
}

TEST(EncryptionTest, BothSidesReportDifferentSecret) {
  CodecPeer client(Connection::Side::kClient, /*is_local=*/false);
  CodecPeer server(Connection::Side::kServer, /*is_local=*/false, "other");

  EXPECT_THAT(ExchangeBytes(client, server),
              HasError(absl::StatusCode::kUnauthenticated, "cluster secret"));
  EXPECT_THAT(client.ReceiveBytes(server.TakeOutput()),
              HasError(absl::StatusCode::kUnauthenticated, "cluster secret"));
}

TEST(PreambleTest, NamesTheVersionOfAnOldPeer) {
  // The first bytes from a node of release 0.4.0.
  const std::string bytes = absl::HexStringToBytes(
      "010001001b0000001c609b88c2877a952010aa579d91313c");

  EXPECT_THAT(
      CodecPeer(Connection::Side::kServer, true).ReceiveBytes(bytes),
      HasError(absl::StatusCode::kFailedPrecondition, "must be 2; got 1"));
}

}  // namespace
}  // namespace moeserve
