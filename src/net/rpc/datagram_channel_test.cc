#include "net/rpc/datagram_channel.h"

#include <array>
#include <cstring>
#include <random>

#include "base/status_testing.h"
#include "gmock/gmock.h"
#include "net/rpc/datagram_channel_testing.h"

namespace moeserve {
namespace {

class DatagramChannelTest : public testing::Test {
 protected:
  DatagramChannelTest() { ProbeBothPaths(); }

  // A keepalive, the request that it causes, and the resent frame.
  void ExchangeKeepalives() {
    client_.SendKeepalive();
    server_.SendKeepalive();
    for (int round = 0; round < 3; ++round) {
      EXPECT_EQ(client_.DeliverOutput(server_), absl::OkStatus());
      EXPECT_EQ(server_.DeliverOutput(client_), absl::OkStatus());
    }
  }

  void ProbeBothPaths() {
    client_.channel.ProbePath();
    server_.channel.ProbePath();
    ExchangeKeepalives();
    ExchangeKeepalives();
  }

  bool IsSentAsDatagrams(const std::string& text) {
    const uint64_t old_count = client_.channel.datagram_frame_count();
    client_.SendText(text);
    return client_.channel.datagram_frame_count() > old_count;
  }

  TestChannel client_{"client", "server"};
  TestChannel server_{"server", "client"};
};

TEST_F(DatagramChannelTest, CallAndReplyTakeOneDatagramEach) {
  for (int call = 0; call < 1000; ++call) {  // Several windows.
    for (const auto& [sender, receiver] :
         {std::pair(&client_, &server_), std::pair(&server_, &client_)}) {
      sender->SendText(std::string(1000, 'a'));
      ASSERT_EQ(sender->datagrams.size(), 1);
      ASSERT_TRUE(sender->stream.urgent.empty());
      ASSERT_EQ(sender->DeliverOutput(*receiver), absl::OkStatus());
    }
  }
  EXPECT_EQ(client_.received_texts.size(), 1000);
}

TEST_F(DatagramChannelTest, UsesTheStreamBeyondTheWindow) {
  EXPECT_TRUE(IsSentAsDatagrams(std::string(TestChannel::kWindowSize, 'a')));
  EXPECT_FALSE(IsSentAsDatagrams("b"));

  ExchangeKeepalives();
  ExchangeKeepalives();

  EXPECT_TRUE(IsSentAsDatagrams("c"));
}

TEST_F(DatagramChannelTest, UsesTheStreamFromALossUntilAProbeSucceeds) {
  client_.SendText("lost");
  client_.datagrams.clear();
  ExchangeKeepalives();
  EXPECT_THAT(server_.received_texts, testing::ElementsAre("lost"));

  client_.channel.ProbePath();
  client_.datagrams.pop_front();  // The path drops datagrams of the full size.
  ExchangeKeepalives();
  ExchangeKeepalives();
  EXPECT_FALSE(IsSentAsDatagrams("a"));

  ProbeBothPaths();
  EXPECT_TRUE(IsSentAsDatagrams("b"));
}

TEST_F(DatagramChannelTest, UsesTheStreamAtOnceIfAWriteFails) {
  client_.can_write = false;

  client_.SendText("a");

  EXPECT_EQ(client_.DeliverOutput(server_), absl::OkStatus());
  EXPECT_THAT(server_.received_texts, testing::ElementsAre("a"));
}

TEST_F(DatagramChannelTest, EncryptsAndAuthenticatesEveryByte) {
  const std::string text = "confidential activations";
  client_.SendText(text);
  const std::vector<std::byte> datagram = client_.datagrams.front();
  EXPECT_EQ(memmem(datagram.data(), datagram.size(), text.data(), text.size()),
            nullptr);

  for (size_t bit = 0; bit < 8 * datagram.size(); ++bit) {
    std::vector<std::byte> damaged = datagram;
    damaged[bit / 8] ^= std::byte{1} << bit % 8;
    EXPECT_EQ(server_.channel.ReceiveDatagrams(damaged), absl::OkStatus());
  }
  EXPECT_EQ(client_.channel.ReceiveDatagrams(datagram), absl::OkStatus());
  EXPECT_TRUE(server_.received_texts.empty() && client_.received_texts.empty());

  EXPECT_EQ(client_.DeliverOutput(server_), absl::OkStatus());
  EXPECT_THAT(server_.received_texts, testing::ElementsAre(text));
}

TEST_F(DatagramChannelTest, DeliversOnceAndInOrderOverAFaultyPath) {
  std::mt19937 random(1);
  ByPriority<std::vector<std::string>> sent_texts;
  for (int step = 0; step < 3000; ++step) {
    const Priority priority = kPriorities[random() % 2];
    std::string text =
        (priority == Priority::kUrgent ? "u" : "b") + std::to_string(step);
    text.resize(random() % (random() % 50 == 0 ? 200'000 : 4000) + 5,
                static_cast<char>(step));
    client_.SendText(text, priority);
    sent_texts[priority].push_back(std::move(text));
    if (auto& datagrams = client_.datagrams; !datagrams.empty()) {
      const auto chosen = datagrams.begin() + random() % datagrams.size();
      const int fault = random() % 40;
      if (fault == 0) datagrams.erase(chosen);
      if (fault == 1) datagrams.push_back(std::vector(*chosen));
      if (fault == 2) std::swap(*chosen, datagrams.back());
      if (fault == 3) (*chosen)[random() % chosen->size()] ^= std::byte{1};
    }
    if (auto& frames = client_.stream[priority];
        !frames.empty() && random() % 8 == 0) {  // It overtakes the datagrams.
      ASSERT_EQ(server_.channel.ReceiveStreamFrame(frames.front()),
                absl::OkStatus());
      frames.pop_front();
    }
    if (random() % 3 == 0) {
      ASSERT_EQ(client_.DeliverOutput(server_), absl::OkStatus());
    }
    if (random() % 10 == 0) ProbeBothPaths();
  }
  ExchangeKeepalives();

  ByPriority<std::vector<std::string>> received_texts;
  for (const std::string& text : server_.received_texts) {
    (text[0] == 'u' ? received_texts.urgent : received_texts.background)
        .push_back(text);
  }
  EXPECT_TRUE(received_texts.urgent == sent_texts.urgent);
  EXPECT_TRUE(received_texts.background == sent_texts.background);
  EXPECT_GT(client_.channel.datagram_frame_count(), 1000);
}

TEST(DatagramCipherTest, DecryptsAcrossKeyChanges) {
  DatagramCipher encryption("secret", DatagramCipher::Mode::kEncrypt);
  DatagramCipher decryption("secret", DatagramCipher::Mode::kDecrypt);
  const std::array<std::byte, 3> plaintext{std::byte{1}};
  constexpr uint64_t kCount = DatagramCipher::kDatagramsPerKey;
  for (const uint64_t number : {kCount - 1, kCount, 5 * kCount}) {
    std::array<std::byte, 3> bytes;
    std::array<std::byte, DatagramCipher::kTagSize> tag;
    encryption.StartDatagram(number);
    encryption.Transform(plaintext, bytes.data());
    encryption.WriteTag(tag.data());

    decryption.StartDatagram(9 * kCount);  // As for a damaged number.
    decryption.StartDatagram(number);
    decryption.Transform(bytes, bytes.data());

    EXPECT_TRUE(decryption.CheckTag(tag.data()));
    EXPECT_EQ(bytes, plaintext);
  }
}

}  // namespace
}  // namespace moeserve
