#include "bench/request_stream.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <random>
#include <utility>

#include "absl/strings/numbers.h"
#include "base/crypto.h"
#include "bench/request_body.h"

namespace moeserve::bench {

namespace {

constexpr size_t kReadSize = 4096;
// A gateway sends no keep-alive while it replays a stream; see docs/api.md.
constexpr Duration kMinResumeStatusTimeout = std::chrono::seconds(30);
// Nor while a POST waits for a failover of the ledger.
constexpr Duration kMinPostStatusTimeout = std::chrono::seconds(11);
// The backoff doubles. At a fixed interval, the retries of a ledger outage
// would delay new requests; see journal/design/cluster-runner.md.
constexpr double kMinBackoffSeconds = 0.2;
constexpr double kMaxBackoffSeconds = 8;
constexpr double kMaxBackoffJitter = 0.25;
constexpr int kMaxBackoffCount = 10;

double DrawFraction() {
  return static_cast<double>(GenerateRandomUint64()) * 0x1p-64;
}

// Spreads the streams of a lost address over all other addresses of `server`.
size_t DrawSkippedAddressCount(const RemoteServer& server) {
  return GenerateRandomUint64() %
         std::max<size_t>(server.endpoints.size() - 1, 1);
}

}  // namespace

RequestStream::RequestStream(boost::asio::io_context& event_loop,
                             const Deployment& deployment,
                             const ClientOptions& options, TimePoint start_time,
                             RequestRecord& record)
    : deployment_(deployment),
      options_(options),
      start_time_(start_time),
      record_(record),
      response_parser_(record, deployment.is_moeserve),
      connection_(event_loop),
      timer_(event_loop) {
  if (options.is_resume_enabled) idempotency_key_ = GenerateRandomHex(16);
}

void RequestStream::Start(int server_index, std::function<void()> on_finish) {
  thread_local std::minstd_rand generate_address_index(GenerateRandomUint64());
  server_index_ = server_index;
  first_address_index_ = generate_address_index();
  on_finish_ = std::move(on_finish);
  record_.is_streaming = options_.format.is_streaming;
  record_.send_time_s = ToSeconds(Clock::now() - start_time_);
  Connect();
}

void RequestStream::CheckTimeout(TimePoint now) {
  const Duration timeout = std::max(options_.read_timeout, min_read_timeout_);
  if (now - last_activity_time_ < timeout) return;
  connection_.Close();  // The pending operation fails.
}

void RequestStream::Stop() {
  if (record_.outcome == Outcome::kPending) {
    record_.outcome = Outcome::kUnfinished;
  }
  connection_.ShutDownSending();
  Finish();
}

ClientRequest RequestStream::BuildRequest() const {
  const RemoteServer& server = deployment_.servers[server_index_];
  const std::string& key = deployment_.tenants[record_.request.tenant].api_key;
  if (!record_.id.empty() && record_.is_streaming) {
    std::string path = fmt::format("/v1/requests/{}/stream", record_.id);
    if (!record_.tokens.empty()) {
      path += fmt::format("?starting_after={}", record_.tokens.size() - 1);
    }
    return BuildHttpRequest(server, http::verb::get, path, key);
  }
  ClientRequest request = BuildHttpRequest(
      server, http::verb::post,
      options_.format.IsChat(record_.request) ? "/v1/chat/completions"
                                              : "/v1/completions",
      key,
      FormatRequestBody(record_.request, options_.format, deployment_,
                        options_.tokenizer));
  if (options_.is_resume_enabled) {
    request.set("Idempotency-Key", idempotency_key_);
  }
  return request;
}

void RequestStream::Connect() {
  last_activity_time_ = Clock::now();
  http_request_ = BuildRequest();
  has_header_ = false;
  min_read_timeout_ = {};
  buffer_.clear();
  http_parser_.emplace();
  http_parser_->eager(true);
  http_parser_->body_limit(std::numeric_limits<uint64_t>::max());
  connection_.Connect(
      deployment_.servers[server_index_], first_address_index_,
      [self = shared_from_this()](ErrorCode error) {
        if (error == boost::asio::error::no_descriptors) {
          return self->HandleBrokenConnection(
              "cannot open a socket; above the open-file limit, use --shard");
        }
        if (error) return self->HandleBrokenConnection(error.message());
        self->RecordConnection();
        self->connection_.WriteRequest(
            self->http_request_,
            [self](ErrorCode write_error) { self->HandleWrite(write_error); });
      });
}

void RequestStream::RecordConnection() {
  const auto& endpoints = deployment_.servers[server_index_].endpoints;
  record_.server_address =
      endpoints[connection_.address_index()].address().to_string();
  record_.connect_time_s = ToSeconds(Clock::now() - start_time_);
}

void RequestStream::HandleWrite(ErrorCode /*error*/) {
  // A server may answer and close before it has read the body. If the
  // connection is really broken, the read fails too.
  if (options_.is_resume_enabled) {
    min_read_timeout_ = http_request_.method() == http::verb::get
                            ? kMinResumeStatusTimeout
                            : kMinPostStatusTimeout;
  }
  http_request_ = {};
  Read();
}

// http::async_read_some() does not fit: with an eager parser it returns only at
// the end of a chunked body, and otherwise several times for each chunk.
void RequestStream::Read() {
  if (!on_finish_) return;
  connection_.ReadSome(
      buffer_.prepare(kReadSize),
      [self = shared_from_this()](ErrorCode error, size_t size) {
        self->buffer_.commit(size);
        self->HandleRead(error);
      });
}

RequestStream::ErrorCode RequestStream::ParseHttp(ErrorCode read_error) {
  ErrorCode error;
  if (read_error == boost::asio::error::eof && http_parser_->got_some()) {
    http_parser_->put_eof(error);
    return error;
  }
  if (read_error) return read_error;
  while (!error && buffer_.size() > 0 && !http_parser_->is_done()) {
    buffer_.consume(http_parser_->put(buffer_.data(), error));
  }
  return error == http::error::need_more ? ErrorCode() : error;
}

void RequestStream::HandleRead(ErrorCode read_error) {
  if (!on_finish_) return;
  if (const ErrorCode error = ParseHttp(read_error)) {
    return HandleBrokenConnection(error.message());
  }
  last_activity_time_ = Clock::now();
  if (!http_parser_->is_header_done()) return Read();
  if (!std::exchange(has_header_, true)) HandleHeader();

  const double now_s = ToSeconds(last_activity_time_ - start_time_);
  const size_t previous_token_count = record_.token_times_s.size();
  std::string& body = http_parser_->get().body();
  if (record_.http_status == 200 && record_.is_streaming) {
    response_parser_.ConsumeEvents(body, now_s);
    if (record_.outcome == Outcome::kPending &&
        record_.request.cancel_after_tokens == 0) {
      record_.outcome = Outcome::kCancelled;
    }
  } else if (http_parser_->is_done()) {
    if (record_.resume_count > 0 && record_.http_status == 503) {
      return HandleBrokenConnection("status 503 on resume");
    }
    response_parser_.ParseResponse(record_.http_status, body, now_s);
  }
  if (record_.outcome != Outcome::kPending) return Finish();
  if (http_parser_->is_done()) {
    return HandleBrokenConnection("the stream has no terminal event");
  }

  const size_t token_count =
      record_.token_times_s.size() - previous_token_count;
  if (token_count > 0) failed_attempt_count_ = backoff_count_ = 0;
  if (record_.request.read_delay_ms == 0) return Read();
  const Duration delay =
      FromSeconds(record_.request.read_delay_ms * 1e-3 * token_count);
  last_activity_time_ += delay;
  RunAfter(delay, &RequestStream::Read);
}

void RequestStream::HandleHeader() {
  min_read_timeout_ = {};
  record_.header_time_s = ToSeconds(last_activity_time_ - start_time_);
  const auto& response = http_parser_->get();
  record_.http_status = static_cast<int>(response.result_int());
  if (int seconds = 0; absl::SimpleAtoi(
          std::string(response[http::field::retry_after]), &seconds)) {
    record_.retry_after_s = seconds;
  }
  if (record_.http_status != 200 || !deployment_.is_moeserve) return;
  const std::string id(response["x-request-id"]);
  if (!record_.id.empty() && id != record_.id) {
    record_.AddViolation(fmt::format("a resume has the request id \"{}\"", id));
  }
  record_.id = id;
}

void RequestStream::HandleBrokenConnection(const std::string& reason) {
  if (!on_finish_) return;
  if (!options_.is_resume_enabled || backoff_count_ == kMaxBackoffCount) {
    record_.outcome = Outcome::kDisconnected;
    record_.error = Clock::now() - last_activity_time_ >= options_.read_timeout
                        ? "read timeout"
                        : reason;
    return Finish();
  }
  connection_.Close();
  ++record_.resume_count;
  server_index_ = (server_index_ + 1) % deployment_.servers.size();
  first_address_index_ =
      connection_.address_index() + 1 +
      DrawSkippedAddressCount(deployment_.servers[server_index_]);
  RunAfter(ChooseRetryDelay(), &RequestStream::Connect);
}

Duration RequestStream::ChooseRetryDelay() {
  // Every address is tried before the first backoff, unless one asks for it.
  const int retry_after_s =
      has_header_ && record_.http_status == 503 ? record_.retry_after_s : 0;
  const auto address_count =
      std::ssize(deployment_.servers) *
      std::ssize(deployment_.servers[server_index_].endpoints);
  if (++failed_attempt_count_ < address_count && retry_after_s <= 0) return {};
  const double backoff_s = std::ldexp(
      std::max<double>(retry_after_s, kMinBackoffSeconds), backoff_count_++);
  return FromSeconds(std::min(backoff_s, kMaxBackoffSeconds) *
                     (1 + kMaxBackoffJitter * DrawFraction()));
}

void RequestStream::RunAfter(Duration delay, void (RequestStream::*action)()) {
  timer_.expires_after(delay);
  timer_.async_wait([self = shared_from_this(), action](ErrorCode) {
    if (self->on_finish_) (self.get()->*action)();
  });
}

void RequestStream::Finish() {
  if (!on_finish_) return;
  record_.end_time_s = ToSeconds(Clock::now() - start_time_);
  connection_.Close();
  timer_.cancel();
  std::exchange(on_finish_, nullptr)();
}

}  // namespace moeserve::bench
