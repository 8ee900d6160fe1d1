#include "gateway/fake_exchange_testing.h"

#include <algorithm>
#include <boost/json/parse.hpp>

namespace moeserve {

void FakeExchange::SetAcknowledgementLimit(uint64_t write_count) {
  acknowledgement_limit_ = write_count;
}

void FakeExchange::SetWriteLimit(uint64_t write_count) {
  const bool was_blocked = IsWriteBlocked();
  write_limit_ = write_count;
  if (was_blocked && observer_ != nullptr) observer_->HandleWritable();
}

void FakeExchange::Disconnect() {
  acknowledgement_limit_ = std::min(write_count_, acknowledgement_limit_);
  is_connected_ = false;
  if (observer_ != nullptr) observer_->HandleDisconnect();
}

void FakeExchange::Poll() {
  if (is_aborting_ && is_connected_) return Disconnect();
  if (observer_ == nullptr || !watched_offset_ ||
      GetDeliveredOffset() < *watched_offset_) {
    return;
  }
  watched_offset_.reset();
  observer_->HandleDelivery();
}

std::string FakeExchange::GetHeader(const std::string& name) const {
  return std::string(
      HttpRequest{.headers = response().headers}.GetHeader(name));
}

std::vector<int> FakeExchange::GetPositions() const {
  std::vector<int> positions;
  positions.reserve(events_.size());
  for (const std::string& event : events_) {
    positions.push_back(boost::json::parse(event.substr(event.find('{')))
                            .at("position")
                            .as_int64());
  }
  return positions;
}

boost::json::value FakeExchange::GetBodyField(
    const std::string& pointer) const {
  return boost::json::parse(response().body).at_pointer(pointer);
}

uint64_t FakeExchange::StartBody(const HttpResponse& response, size_t body_size,
                                 std::span<uint64_t> offsets) {
  response_ = {response.status, response.content_type, response.headers};
  content_length_ = body_size;
  return ContinueBody(response.body, offsets);
}

uint64_t FakeExchange::ContinueBody(std::string_view piece,
                                    std::span<uint64_t> offsets) {
  response_.value().body += piece;
  for (uint64_t& offset : offsets) offset += write_count_ * kWriteSize;
  return ++write_count_ * kWriteSize;
}

uint64_t FakeExchange::WriteMappedStream(std::string_view data,
                                         size_t /*prefix_size*/,
                                         bool /*is_urgent*/) {
  if (data.starts_with(':')) return write_count_ * kWriteSize;  // A comment.
  events_.emplace_back(data);
  return ++write_count_ * kWriteSize;
}

void FakeExchange::EndStream(std::string_view data) {
  if (is_connected_) terminal_events_ = data;
}

uint64_t FakeExchange::GetDeliveredOffset() {
  ++offset_read_count_;
  if (write_count_ <= acknowledgement_limit_) return write_count_ * kWriteSize;
  return acknowledgement_limit_ * kWriteSize + delivered_body_size_;
}

}  // namespace moeserve
