#include "net/http/request_reader.h"

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <optional>
#include <utility>

#include "absl/status/statusor.h"
#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"
#include "base/catch_exceptions.h"

namespace moeserve {
namespace {

namespace http = boost::beast::http;

RequestReader::Invalid DescribeError(const boost::system::error_code& error,
                                     const HttpLimits& limits) {
  if (error == http::error::header_limit) {
    return {431, absl::StrCat("request headers must be at most ",
                              limits.max_header_bytes, " bytes")};
  }
  if (error == http::error::body_limit) {
    return {413, absl::StrCat("request body must be at most ",
                              limits.max_body_bytes, " bytes")};
  }
  return {400, absl::StrCat("malformed HTTP request: ", error.message())};
}

}  // namespace

struct RequestReader::Parser : http::request_parser<http::string_body> {
  // Copied at the end of the head, because Beast merges trailers into it.
  std::optional<Complete> head;

  Complete CopyHead() const {
    const auto& message = get();
    Complete result = {.request = {.method = message.method_string(),
                                   .target = message.target()},
                       .supports_chunks = message.version() >= 11,
                       .is_keep_alive = message.keep_alive()};
    for (const auto& field : message) {
      absl::AsciiStrToLower(
          &result.request.headers
               .emplace_back(field.name_string(), field.value())
               .first);
    }
    return result;
  }
};

RequestReader::RequestReader(const HttpLimits& limits) : limits_(limits) {}

RequestReader::~RequestReader() = default;

HttpRequest RequestReader::GetHead() const {
  return parser_ ? parser_->CopyHead().request : HttpRequest();
}

void RequestReader::Reset() {
  std::string().swap(input_);
  parsed_size_ = 0;
  parser_.reset();
}

RequestReader::Result RequestReader::Parse() {
  absl::StatusOr<Result> result = CatchExceptions(
      [this]() -> absl::StatusOr<Result> { return ParseInput(); });
  if (result.ok()) return *std::move(result);
  return Invalid{500, absl::StrCat("cannot parse the HTTP request: ",
                                   result.status().message())};
}

RequestReader::Result RequestReader::ParseInput() {
  if (!parser_) {
    // RFC 9112 section 2.2: empty lines may precede a request.
    input_.erase(0, input_.find_first_not_of("\r\n"));
    if (input_.empty()) return Incomplete{};
    parser_ = std::make_unique<Parser>();
    parser_->header_limit(limits_.max_header_bytes);
    parser_->body_limit(limits_.max_body_bytes);
  }
  const bool had_header = parser_->is_header_done();
  std::string_view rest = input_;
  boost::system::error_code error;
  while (!rest.empty() && !error && !parser_->is_done()) {
    // Beast wrongly asserts that a partial last chunk has at least 5 bytes.
    if (parser_->is_header_done() && parser_->chunked() &&
        (rest == "0\r\n" || rest == "0\r\n\r")) {
      break;
    }
    // Beast applies its limit to each piece of the head and not to a chunk
    // header or trailer, and it throws on a field of 64 KiB.
    const size_t max_size =
        limits_.max_header_bytes - (parser_->head ? 0 : parsed_size_);
    const size_t size =
        parser_->put(boost::asio::buffer(rest, max_size), error);
    if (error == http::error::need_more && rest.size() >= max_size) {
      error = http::error::header_limit;
    }
    rest.remove_prefix(size);
    parsed_size_ += size;
    if (parser_->is_header_done() && !parser_->head)
      parser_->head = parser_->CopyHead();
  }
  input_.erase(0, input_.size() - rest.size());

  if (parser_->is_done()) return TakeRequest();
  if (error && error != http::error::need_more) {
    return DescribeError(error, limits_);
  }
  if (!had_header && parser_->is_header_done() &&
      parser_->get().version() >= 11 &&
      boost::beast::iequals(parser_->get()[http::field::expect],
                            "100-continue")) {
    return ContinueExpected{};
  }
  return Incomplete{};
}

RequestReader::Result RequestReader::TakeRequest() {
  Complete complete = *std::move(parser_->head);
  complete.request.body = std::move(parser_->get().body());
  parser_.reset();
  parsed_size_ = 0;
  input_.shrink_to_fit();
  return complete;
}

}  // namespace moeserve
