#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <string>
#include <string_view>

#include "net/http/request_reader.h"
#include "net/http/request_target.h"

namespace {

constexpr char kRepeatMarker = '\xff';
// Twice the size of a socket read, and of the longest field that Beast stores.
constexpr size_t kMaxInputSize = size_t{128} << 10;

// Covers each size up to 128 bytes, and multiples of 1 KiB up to 128 KiB.
size_t DecodeSize(uint8_t code) {
  return code < 128 ? code + 1 : size_t{code - 127U} << 10;
}

// Replaces kRepeatMarker and a size code with repeats of the previous byte, so
// that a short input of the fuzzer describes a long request.
std::string ExpandRepeats(std::string_view encoded) {
  std::string bytes;
  for (size_t index = 0; index < encoded.size(); ++index) {
    if (encoded[index] == kRepeatMarker && index + 1 < encoded.size() &&
        !bytes.empty() && bytes.size() < kMaxInputSize) {
      bytes.append(DecodeSize(encoded[++index]), bytes.back());
    } else {
      bytes += encoded[index];
    }
  }
  return bytes;
}

void CheckRequest(const moeserve::HttpRequest& request,
                  const moeserve::HttpLimits& limits) {
  size_t head_size = request.method.size() + request.target.size();
  for (const auto& [name, value] : request.headers) {
    head_size += name.size() + value.size();
  }
  if (head_size > limits.max_header_bytes ||
      request.body.size() > limits.max_body_bytes) {
    std::abort();
  }
  const auto target = moeserve::RequestTarget::Parse(request.target);
  if (target.ok()) target->Match("/v1/requests/*/stream");
}

}  // namespace

// The first two bytes select the sizes of the reads in which the rest arrives,
// alternately.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using moeserve::RequestReader;
  if (size < 2) return 0;
  const moeserve::HttpLimits limits{.max_header_bytes = 512,
                                    .max_body_bytes = 256};
  RequestReader reader(limits);
  const std::string input =
      ExpandRepeats({reinterpret_cast<const char*>(data) + 2, size - 2});
  std::string_view rest = input;
  for (int read_index = 0; !rest.empty(); ++read_index) {
    const std::string_view piece =
        rest.substr(0, DecodeSize(data[read_index % 2]));
    rest.remove_prefix(piece.size());
    reader.Append(piece);
    RequestReader::Result result = reader.Parse();
    while (const auto* complete =
               std::get_if<RequestReader::Complete>(&result)) {
      CheckRequest(complete->request, limits);
      result = reader.Parse();
    }
    if (const auto* invalid = std::get_if<RequestReader::Invalid>(&result)) {
      if (invalid->status >= 500) std::abort();  // The parser has thrown.
      break;
    }
  }
  return 0;
}
