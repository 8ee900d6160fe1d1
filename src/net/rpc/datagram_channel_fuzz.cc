#include <cstdlib>

#include "net/rpc/datagram_channel_testing.h"

namespace moeserve {
namespace {

// Each 3 bytes of `input` damage one byte of a datagram, which is then received
// before the intact one. Only what was sent may be delivered.
void ReceiveDamagedDatagrams(std::span<const std::byte> input) {
  TestChannel client("client", "server");
  TestChannel server("server", "client");
  client.channel.ProbePath();
  absl::Status status = client.DeliverOutput(server);
  server.SendKeepalive();
  status.Update(server.DeliverOutput(client));
  status.Update(server.channel.ReceiveDatagrams(input));
  std::vector<std::string> texts;
  for (; input.size() >= 3; input = input.subspan(3)) {
    texts.emplace_back(std::to_integer<int>(input[0]) * 17, 'a');
    client.SendText(texts.back());
    for (; !client.datagrams.empty(); client.datagrams.pop_front()) {
      std::vector<std::byte> damaged = client.datagrams.front();
      damaged[std::to_integer<size_t>(input[1]) % damaged.size()] ^= input[2];
      status.Update(server.channel.ReceiveDatagrams(damaged));
      status.Update(server.channel.ReceiveDatagrams(client.datagrams.front()));
    }
    status.Update(client.DeliverOutput(server));
  }
  if (!status.ok() || server.received_texts != texts) std::abort();
}

void ReceiveStreamFrames(std::span<const std::byte> input) {
  TestChannel server("server", "client");
  const SharedBuffer payload(input.size());
  std::ranges::copy(input, payload.data());
  for (const MessageType type :
       {MessageType::kNumberedFrame, MessageType::kResendRequest}) {
    server.channel.ReceiveStreamFrame({type, payload}).IgnoreError();
  }
}

}  // namespace
}  // namespace moeserve

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size > 256) return 0;
  moeserve::ReceiveDamagedDatagrams(std::as_bytes(std::span(data, size)));
  moeserve::ReceiveStreamFrames(std::as_bytes(std::span(data, size)));
  return 0;
}
