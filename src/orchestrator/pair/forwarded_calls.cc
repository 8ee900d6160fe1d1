#include "orchestrator/pair/forwarded_calls.h"

#include <xxhash.h>

#include <algorithm>
#include <string>
#include <utility>

#include "base/status_macros.h"

namespace moeserve {
namespace {

constexpr Duration kForwardedCallTimeout = std::chrono::seconds(1);
// The caller sees no reply, so it reports the shortest round trip of a pair.
constexpr uint8_t kForwardedNetworkTime =
    std::chrono::milliseconds(1) / kNetworkTimeUnit;

SharedBuffer SerializeReceiver(const std::string& address) {
  return SerializeRecord(
      ReplyReceiver{XXH3_64bits(address.data(), address.size())});
}

}  // namespace

ForwardedCalls::ForwardedCalls(NodeRuntime& runtime, const ModelConfig& config,
                               const Pairing& pairing)
    : runtime_(runtime), layout_(config), pairing_(pairing) {}

bool ForwardedCalls::TryConnect() {
  if (own_host_) return is_registered_ && partner_host_->GetConnection();
  const auto own_endpoint = Endpoint::Parse(pairing_.self.expert_host);
  const auto partner_endpoint = Endpoint::Parse(pairing_.partner.expert_host);
  if (!own_endpoint.ok() || !partner_endpoint.ok()) return false;
  ConnectionHandlers handlers{
      .on_frame = [](Connection&, const Frame&) { return absl::OkStatus(); },
      .on_close = [](Connection&, const absl::Status&) {}};
  partner_host_.emplace(runtime_.event_loop(), *partner_endpoint,
                        runtime_.GetExpertConnectionOptions(), handlers);
  handlers = {
      .on_open =
          [this](Connection& connection) {
            connection.Send(MessageType::kReplyReceiver,
                            {SerializeReceiver(pairing_.self.orchestrator)});
          },
      .on_frame = [this](Connection&,
                         Frame frame) { return HandleFrame(std::move(frame)); },
      .on_close = [this](Connection&,
                         const absl::Status&) { is_registered_ = false; }};
  own_host_.emplace(runtime_.event_loop(), *own_endpoint,
                    runtime_.GetExpertConnectionOptions(), std::move(handlers));
  return false;
}

void ForwardedCalls::SendCall(uint64_t call_id, const ExpertBatch& batch,
                              int block_size) {
  Connection* connection =
      partner_host_ ? partner_host_->GetConnection() : nullptr;
  if (connection == nullptr) return;
  const ExpertCallHeader header{
      .call_id = call_id,
      .row_count = static_cast<uint16_t>(batch.row_count),
      .layer = static_cast<uint16_t>(batch.layer),
      .block_size = static_cast<uint8_t>(block_size),
      .network_time = kForwardedNetworkTime};
  connection->Send(MessageType::kForwardedCall,
                   {SerializeReceiver(pairing_.partner.orchestrator),
                    SerializeRecord(header), batch.inputs});
}

void ForwardedCalls::AwaitResults(uint64_t call_id, int layer, int row_count,
                                  Handler on_complete) {
  Call& call = calls_[call_id];
  call.layer = layer;
  call.row_count = row_count;
  call.on_complete = std::move(on_complete);
  CompleteIfAnswered(call_id);
}

void ForwardedCalls::RemoveExpired(TimePoint now) {
  std::erase_if(calls_, [now](const auto& entry) {
    return now - entry.second.start_time > kForwardedCallTimeout;
  });
}

absl::Status ForwardedCalls::HandleFrame(Frame frame) {
  if (frame.type == MessageType::kReplyReceiver) is_registered_ = true;
  if (frame.type != MessageType::kExpertReply) return absl::OkStatus();
  ASSIGN_OR_RETURN(ExpertReply reply,
                   ParseExpertReply(std::move(frame.payload)));
  // Each row names all of its experts, so it gets one vector.
  if (reply.header->outcome != RowOutcome::kComputed ||
      reply.vectors.size() !=
          reply.row_indices.size() * layout_.output_byte_size()) {
    return absl::OkStatus();
  }
  const uint64_t call_id = reply.header->call_id;
  Call& call = calls_[call_id];
  call.answered_row_count += reply.row_indices.size();
  call.replies.push_back(std::move(reply));
  CompleteIfAnswered(call_id);
  return absl::OkStatus();
}

void ForwardedCalls::CompleteIfAnswered(uint64_t call_id) {
  using std::chrono::microseconds;
  if (const Call& call = calls_.at(call_id);
      !call.on_complete || call.answered_row_count != call.row_count) {
    return;
  }
  const Call call = std::move(calls_.extract(call_id).mapped());
  auto batch = std::make_shared<ExpertBatch>();
  batch->layer = call.layer;
  batch->row_count = call.row_count;
  batch->inputs = SharedBuffer(call.row_count * layout_.input_byte_size());
  batch->results.resize(call.row_count);
  for (const ExpertReply& reply : call.replies) {
    const std::byte* vector = reply.vectors.data();
    for (const int row : reply.row_indices) {
      if (row >= call.row_count || batch->results[row].combined) return;
      batch->results[row].combined =
          reinterpret_cast<const QuantizedVector*>(vector);
      vector += layout_.output_byte_size();
    }
    batch->result_buffers.push_back(reply.payload);
    batch->timing.compute_time +=
        microseconds(reply.header->compute_microseconds);
  }
  const ExpertReplyHeader& last = *call.replies.back().header;
  batch->timing.load_time = microseconds(last.load_microseconds);
  call.on_complete(std::move(batch), microseconds(last.host_microseconds));
}

}  // namespace moeserve
