#ifndef MOESERVE_GATEWAY_FAKE_EXCHANGE_TESTING_H_
#define MOESERVE_GATEWAY_FAKE_EXCHANGE_TESTING_H_

#include <boost/json/value.hpp>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "net/http/exchange.h"

namespace moeserve {

// A client whose acknowledgements the test controls. Its limits count writes:
// each piece is one, and by default a token event or a body has one piece.
class FakeExchange : public HttpExchange {
 public:
  static constexpr uint64_t kNoLimit = std::numeric_limits<uint64_t>::max();

  // Acknowledges the first `write_count` writes, present or future.
  void SetAcknowledgementLimit(uint64_t write_count);
  // Acknowledges a part of a body whose write is not acknowledged.
  void set_delivered_body_size(size_t size) { delivered_body_size_ = size; }
  // Blocks after `write_count` writes.
  void SetWriteLimit(uint64_t write_count);
  void set_max_piece_size(size_t size) { max_piece_size_ = size; }
  void Disconnect();
  // Delivers a due HandleDisconnect() or HandleDelivery().
  void Poll();
  // Call it when the gateway releases the exchange.
  void Release() {
    observer_ = nullptr;
    is_released_ = true;
  }

  std::string GetHeader(const std::string& name) const;
  // Returns the `position` of each token event.
  std::vector<int> GetPositions() const;
  // Returns the value at a JSON pointer in the response body.
  boost::json::value GetBodyField(const std::string& pointer) const;

  int offset_read_count() const { return offset_read_count_; }
  uint64_t write_count() const { return write_count_; }
  size_t pending_byte_count() const { return pending_byte_count_; }
  size_t content_length() const { return content_length_; }
  bool is_released() const { return is_released_; }
  const HttpResponse& response() const { return response_.value(); }
  bool has_response() const { return response_.has_value(); }
  const std::vector<std::string>& events() const { return events_; }
  const std::string& terminal_events() const { return terminal_events_; }

  void SetObserver(Observer* observer) override { observer_ = observer; }
  uint64_t StartBody(const HttpResponse& response, size_t body_size,
                     std::span<uint64_t> offsets) override;
  uint64_t ContinueBody(std::string_view piece,
                        std::span<uint64_t> offsets) override;
  size_t GetMaxPieceSize() const override { return max_piece_size_; }
  void SetPendingByteCount(size_t count) override {
    pending_byte_count_ = count;
  }
  void StartStream(const HttpResponse& head) override { response_ = head; }
  uint64_t WriteMappedStream(std::string_view data, size_t prefix_size,
                             bool is_urgent) override;
  void EndStream(std::string_view data) override;
  bool IsWriteBlocked() const override { return write_count_ >= write_limit_; }
  bool IsConnected() const override { return is_connected_; }
  uint64_t GetDeliveredOffset() override;
  Duration GetRoundTripTime() override { return Duration::zero(); }
  void WatchDelivery(uint64_t offset) override { watched_offset_ = offset; }
  void Abort() override { is_aborting_ = true; }

 private:
  // The offsets of a write, whatever its size.
  static constexpr uint64_t kWriteSize = uint64_t{1} << 32;

  Observer* observer_ = nullptr;
  bool is_connected_ = true;
  bool is_aborting_ = false;
  bool is_released_ = false;
  int offset_read_count_ = 0;  // Calls of GetDeliveredOffset().
  uint64_t write_count_ = 0;
  uint64_t acknowledgement_limit_ = kNoLimit;
  size_t delivered_body_size_ = 0;
  size_t max_piece_size_ = SIZE_MAX;
  size_t content_length_ = 0;
  size_t pending_byte_count_ = 0;
  uint64_t write_limit_ = kNoLimit;
  std::optional<uint64_t> watched_offset_;
  std::optional<HttpResponse> response_;
  std::vector<std::string> events_;
  std::string terminal_events_;
};

}  // namespace moeserve

#endif  // MOESERVE_GATEWAY_FAKE_EXCHANGE_TESTING_H_
