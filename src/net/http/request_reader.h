#ifndef MOESERVE_NET_HTTP_REQUEST_READER_H_
#define MOESERVE_NET_HTTP_REQUEST_READER_H_

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>
#include <variant>

#include "net/http/exchange.h"
#include "net/http/http_limits.h"

namespace moeserve {

// Splits the bytes of one connection into requests. Holds no memory between
// requests. Performs no I/O.
class RequestReader {
 public:
  struct Incomplete {};
  // The client waits for "100 Continue" before it sends the body.
  struct ContinueExpected {};
  struct Complete {
    HttpRequest request;
    bool supports_chunks = true;  // False for HTTP/1.0.
    bool is_keep_alive = true;
  };
  // The rest of the connection's bytes cannot be interpreted.
  struct Invalid {
    int status = 400;
    std::string message;
  };
  using Result = std::variant<Incomplete, ContinueExpected, Complete, Invalid>;

  // `limits` must outlive the reader.
  explicit RequestReader(const HttpLimits& limits);
  ~RequestReader();

  void Append(std::string_view bytes) { input_.append(bytes); }

  // Consumes appended bytes, up to the end of the next request.
  Result Parse();

  // Returns what has been parsed of an incomplete or invalid request's head.
  HttpRequest GetHead() const;

  // Discards all bytes.
  void Reset();

  // Returns the number of appended bytes that no Complete result has taken.
  size_t GetBufferedByteCount() const { return input_.size() + parsed_size_; }
  // Returns how many of those Parse() has not consumed yet.
  size_t GetUnparsedByteCount() const { return input_.size(); }

 private:
  struct Parser;

  Result ParseInput();
  Result TakeRequest();

  const HttpLimits& limits_;
  std::string input_;
  size_t parsed_size_ = 0;
  std::unique_ptr<Parser> parser_;
};

}  // namespace moeserve

#endif  // MOESERVE_NET_HTTP_REQUEST_READER_H_
