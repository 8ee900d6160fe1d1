#include "net/http/request_reader.h"

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <utility>

#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"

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

struct RequestReader::Parser : http::request_parser<http::string_body> {};

RequestReader::RequestReader(const HttpLimits& limits) : limits_(limits) {}

RequestReader::~RequestReader() = default;

void RequestReader::Reset() {
  std::string().swap(input_);
  parsed_size_ = 0;
  parser_.reset();
}

RequestReader::Result RequestReader::Parse() {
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
    rest.remove_prefix(parser_->put(boost::asio::buffer(rest), error));
  }
  parsed_size_ += input_.size() - rest.size();
  input_.erase(0, input_.size() - rest.size());

  if (parser_->is_done()) return TakeRequest();
  if (error == http::error::need_more &&
      input_.size() > limits_.max_header_bytes) {
    error = http::error::header_limit;  // A chunk header or a trailer.
  }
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
  auto& message = parser_->get();
  Complete complete{.request = {.method = message.method_string(),
                                .target = message.target(),
                                .body = std::move(message.body())},
                    .supports_chunks = message.version() >= 11,
                    .is_keep_alive = message.keep_alive()};
  for (const auto& field : message) {
    absl::AsciiStrToLower(&complete.request.headers
                               .emplace_back(field.name_string(), field.value())
                               .first);
  }
  parser_.reset();
  parsed_size_ = 0;
  input_.shrink_to_fit();
  return complete;
}

}  // namespace moeserve
