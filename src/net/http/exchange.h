#ifndef MOESERVE_NET_HTTP_EXCHANGE_H_
#define MOESERVE_NET_HTTP_EXCHANGE_H_

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/clock.h"

namespace moeserve {

using HttpHeaders = std::vector<std::pair<std::string, std::string>>;

struct HttpRequest {
  // Returns the first value of the header `lowercase_name`, or "".
  std::string_view GetHeader(std::string_view lowercase_name) const {
    for (const auto& [name, value] : headers) {
      if (name == lowercase_name) return value;
    }
    return {};
  }

  std::string method;
  std::string target;   // The path and the query, still percent-encoded.
  HttpHeaders headers;  // Names are in lower case.
  std::string body;
};

struct HttpResponse {
  int status = 200;
  std::string content_type = "application/json";
  HttpHeaders headers;  // Values must not contain line breaks.
  std::string body;
};

// The response side of one HTTP request. Destroying it lets the connection
// read its next request, or resets the connection if the response is
// incomplete. Writes never block, and do nothing after a disconnect.
//
// An offset counts the bytes that the connection has sent over its lifetime.
class HttpExchange {
 public:
  // Its methods run on the event loop, never inside a method of the exchange.
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void HandleDisconnect() = 0;
    // IsWriteBlocked() has become false.
    virtual void HandleWritable() = 0;
    // The offset given to WatchDelivery() was acknowledged.
    virtual void HandleDelivery() = 0;
  };

  virtual ~HttpExchange() = default;

  // `observer` must outlive the exchange.
  virtual void SetObserver(Observer* observer) = 0;

  // Sends a complete response and returns its end offset.
  uint64_t SendResponse(const HttpResponse& response) {
    return StartBody(response, response.body.size(), {});
  }

  // Like SendResponse(), but `response.body` is only the first piece of
  // `body_size` bytes. `offsets` are sizes of prefixes of the piece, in
  // ascending order and before the body's end. Each is replaced by the offset
  // whose acknowledgement lets the client read that prefix. Any requires an
  // observer.
  virtual uint64_t StartBody(const HttpResponse& response, size_t body_size,
                             std::span<uint64_t> offsets) = 0;

  // Likewise sends the next piece, which must not be empty.
  virtual uint64_t ContinueBody(std::string_view piece,
                                std::span<uint64_t> offsets) = 0;

  // A response that writes at most this much at a time, and nothing while
  // IsWriteBlocked(), is never dropped for the server's memory limit.
  virtual size_t GetMaxPieceSize() const = 0;

  // Counts `byte_count` bytes, which the caller keeps for later pieces, against
  // that limit until the next call. They can get the connection reset.
  virtual void SetPendingByteCount(size_t /*byte_count*/) {}

  // Sends the status and headers of a response whose length is unknown.
  virtual void StartStream(const HttpResponse& head) = 0;

  // Sends `data`, which must not be empty, and returns its end offset.
  // `is_urgent` costs a second packet and avoids a delayed acknowledgement.
  uint64_t WriteStream(std::string_view data, bool is_urgent) {
    return WriteMappedStream(data, data.size(), is_urgent);
  }

  // Like WriteStream(), but returns the offset whose acknowledgement lets the
  // client read the first `prefix_size` bytes of `data`.
  virtual uint64_t WriteMappedStream(std::string_view data, size_t prefix_size,
                                     bool is_urgent) = 0;

  // True if the client may see the framing of a stream's chunks. Precede data
  // that must not be interrupted, and takes several writes, by StartChunk().
  virtual bool ExposesChunks() const { return false; }
  virtual void StartChunk(size_t /*chunk_size*/) {}

  // Makes the writes between Cork() and Uncork() share a system call and their
  // packets. Call both in one handler.
  virtual void Cork() {}
  virtual void Uncork() {}

  // Sends `data`, which may be empty, and completes the response.
  virtual void EndStream(std::string_view data) = 0;

  // True while the kernel takes no more bytes, or an abort is pending. Further
  // writes are buffered without limit, so a stream should wait for
  // HandleWritable().
  virtual bool IsWriteBlocked() const = 0;

  virtual bool IsConnected() const = 0;

  // Returns the offset that the client's TCP stack has acknowledged. Costs a
  // system call. Stays valid after a disconnect.
  virtual uint64_t GetDeliveredOffset() = 0;

  // Returns the kernel's estimate. Costs a system call.
  virtual Duration GetRoundTripTime() = 0;

  // Requests one HandleDelivery(). Replaces an earlier request.
  virtual void WatchDelivery(uint64_t offset) = 0;

  // Discards unsent bytes and later writes, and resets the connection once the
  // client has acknowledged all that it will receive, or after the send
  // timeout. HandleDisconnect() follows; the delivered offset is then final.
  virtual void Abort() = 0;

  // Like Abort(), but if the client acknowledges `offset` before the reset, and
  // no write has been discarded, the response may continue.
  virtual void AbortUnlessDelivered(uint64_t /*offset*/) { Abort(); }
};

}  // namespace moeserve

#endif  // MOESERVE_NET_HTTP_EXCHANGE_H_
