#ifndef MOESERVE_BENCH_REQUEST_STREAM_H_
#define MOESERVE_BENCH_REQUEST_STREAM_H_

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/clock.h"
#include "bench/response_parser.h"
#include "bench/workload.h"
#include "model/text/tokenizer.h"
#include "net/client/client_connection.h"
#include "net/client/deployment.h"

namespace moeserve::bench {

struct ClientOptions {
  RequestFormat format;
  const Tokenizer* tokenizer = nullptr;  // Required for chat.
  // After a broken connection, continues on the next gateway.
  bool is_resume_enabled = false;
  // A connection that is silent for this long counts as broken.
  Duration read_timeout = std::chrono::seconds(120);
};

// Sends one request and records its response. Lives on one event loop.
class RequestStream : public std::enable_shared_from_this<RequestStream> {
 public:
  // The references must outlive the stream. Times in `record` are relative to
  // `start_time`.
  RequestStream(boost::asio::io_context& event_loop,
                const Deployment& deployment, const ClientOptions& options,
                TimePoint start_time, RequestRecord& record);

  // Calls `on_finish` once, when the record has an outcome.
  void Start(int server_index, std::function<void()> on_finish);

  // Breaks a silent connection. The owner calls this periodically, which is
  // cheaper than a timer for each read.
  void CheckTimeout(TimePoint now);

  // Disconnects. The outcome is kUnfinished unless there already is one.
  void Stop();

  const RequestRecord& record() const { return record_; }

 private:
  using ErrorCode = boost::system::error_code;

  ClientRequest BuildRequest() const;
  void Connect();
  void RecordConnection();
  void HandleWrite(ErrorCode error);
  void Read();
  ErrorCode ParseHttp(ErrorCode read_error);
  void HandleRead(ErrorCode read_error);
  void HandleHeader();
  void HandleBrokenConnection(const std::string& reason);
  Duration ChooseRetryDelay();
  void RunAfter(Duration delay, void (RequestStream::*action)());
  void Finish();

  const Deployment& deployment_;
  const ClientOptions& options_;
  const TimePoint start_time_;
  RequestRecord& record_;
  ResponseParser response_parser_;
  ClientConnection connection_;
  boost::asio::steady_timer timer_;
  boost::beast::flat_buffer buffer_;
  ClientRequest http_request_;
  std::optional<http::response_parser<http::string_body>> http_parser_;
  std::function<void()> on_finish_;  // Empty once finished.
  std::string idempotency_key_;
  int server_index_ = 0;
  size_t first_address_index_ = 0;  // Of the next connection.
  int failed_attempt_count_ = 0;    // Since the last token.
  int backoff_count_ = 0;           // Of those, the ones that a delay followed.
  bool has_header_ = false;
  Duration min_read_timeout_{};  // Raised while it waits for a status.
  TimePoint last_activity_time_;
};

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_REQUEST_STREAM_H_
