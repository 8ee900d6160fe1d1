#ifndef MOESERVE_NET_HTTP_HTTP_CONNECTION_H_
#define MOESERVE_NET_HTTP_HTTP_CONNECTION_H_

#include <boost/asio/steady_timer.hpp>
#include <boost/intrusive/list_hook.hpp>
#include <memory>
#include <optional>
#include <string>

#include "net/http/client_socket.h"
#include "net/http/exchange.h"
#include "net/http/request_reader.h"

namespace moeserve {

class HttpServer;

// One client connection of an HttpServer. It implements the exchange of its
// current request; requests are served one at a time.
class HttpConnection
    : public HttpExchange,
      public std::enable_shared_from_this<HttpConnection>,
      public boost::intrusive::list_base_hook<
          boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  HttpConnection(HttpServer& server, boost::asio::ip::tcp::socket socket);

  void Start();

  // Closes the connection if its current state has timed out.
  void CheckTimeout(TimePoint now);

  // Answers an incomplete request with an error, and then closes.
  void Refuse(int status, const std::string& message);

  // Closes the connection and notifies the observer.
  void Close(bool should_reset);

  bool is_reading_request() const { return state_ == State::kReading; }
  bool is_responding() const {
    return state_ == State::kResponding || state_ == State::kFlushing;
  }
  size_t buffered_byte_count() const { return buffered_byte_count_; }
  // Returns those bytes without the piece that a billed response may hold.
  size_t CountUnreservedBytes() const;

  void SetObserver(Observer* observer) override { observer_ = observer; }
  uint64_t StartBody(const HttpResponse& response, size_t body_size,
                     std::span<uint64_t> offsets) override;
  uint64_t ContinueBody(std::string_view piece,
                        std::span<uint64_t> offsets) override;
  size_t GetMaxPieceSize() const override;
  void SetPendingByteCount(size_t byte_count) override;
  void StartStream(const HttpResponse& head) override;
  uint64_t WriteMappedStream(std::string_view data, size_t prefix_size,
                             bool is_urgent) override;
  bool ExposesChunks() const override { return exposes_chunks_; }
  void StartChunk(size_t chunk_size) override;
  void EndStream(std::string_view data) override;
  void Cork() override { socket_.Cork(); }
  void Uncork() override;
  bool IsWriteBlocked() const override {
    return socket_.is_write_blocked() || state_ == State::kAborting;
  }
  bool IsConnected() const override { return state_ != State::kClosed; }
  uint64_t GetDeliveredOffset() override;
  Duration GetRoundTripTime() override { return socket_.GetRoundTripTime(); }
  void WatchDelivery(uint64_t offset) override;
  void Abort() override { AbortUnlessDelivered(UINT64_MAX); }
  void AbortUnlessDelivered(uint64_t offset) override;

 private:
  enum class State {
    kIdle,        // No byte of the next request has arrived.
    kReading,     // The request is incomplete.
    kResponding,  // A handler holds the exchange.
    kFlushing,    // The kernel has not taken the whole response yet.
    kLingering,   // Input is discarded, so that no RST destroys the response.
    kAborting,    // Transmitted bytes await their acknowledgement.
    kClosed,
  };

  void SetState(State state);
  bool IsActive() const { return state_ < State::kAborting; }
  void DiscardBacklogIfProcessDies();
  void WaitUntilReadable();
  void PollForClose();
  void HandleReadable();
  void ParseRequest();
  void Dispatch(RequestReader::Complete complete);
  void ReleaseExchange();
  void FinishResponse();
  std::string FormatHead(const HttpResponse& response,
                         std::optional<size_t> content_length);
  uint64_t Write(std::string_view data, bool is_last = false);
  void HandleWrite();
  void WaitUntilWritable();
  void PollDelivery(Duration delay);
  bool NotifyIfDelivered();
  void ResetIfTransmissionHasStopped();
  void UpdateBufferedByteCount();

  HttpServer& server_;
  ClientSocket socket_;
  RequestReader reader_;
  State state_ = State::kIdle;
  TimePoint deadline_;
  size_t buffered_byte_count_ = 0;
  bool is_waiting_until_readable_ = false;
  bool is_waiting_until_writable_ = false;
  bool is_polling_for_close_ = false;

  Observer* observer_ = nullptr;
  HttpHeaders common_headers_;  // Of the response to the current request.
  bool supports_chunks_ = true;
  bool exposes_chunks_ = false;
  bool is_keep_alive_ = true;
  bool has_client_requested_close_ = false;
  bool is_head_request_ = false;
  bool is_response_complete_ = false;
  size_t unwritten_body_size_ = 0;
  size_t unwritten_chunk_size_ = 0;  // After StartChunk().
  size_t pending_byte_count_ = 0;
  std::optional<uint64_t> watched_offset_;
  uint64_t abort_revocation_offset_ = UINT64_MAX;  // Valid in kAborting.
  boost::asio::steady_timer delivery_timer_;
  boost::asio::steady_timer close_poll_timer_;
  // The delivered offset at the last check, if bytes were outstanding then.
  std::optional<uint64_t> stalled_offset_;
  TimePoint stall_start_time_;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_HTTP_HTTP_CONNECTION_H_
