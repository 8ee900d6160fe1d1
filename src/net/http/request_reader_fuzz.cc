#include <cstddef>
#include <cstdint>
#include <cstdlib>
#include <string_view>

#include "net/http/request_reader.h"
#include "net/http/request_target.h"

// The first byte selects the size of the pieces in which the rest arrives.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using moeserve::RequestReader;
  if (size == 0) return 0;
  const moeserve::HttpLimits limits{.max_header_bytes = 512,
                                    .max_body_bytes = 256};
  RequestReader reader(limits);
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  const size_t piece_size = data[0] + 1;
  for (size_t offset = 1; offset < size; offset += piece_size) {
    reader.Append(input.substr(offset, piece_size));
    RequestReader::Result result = reader.Parse();
    while (const auto* complete =
               std::get_if<RequestReader::Complete>(&result)) {
      if (complete->request.body.size() > limits.max_body_bytes) std::abort();
      const auto target =
          moeserve::RequestTarget::Parse(complete->request.target);
      if (target.ok()) target->Match("/v1/requests/*/stream");
      result = reader.Parse();
    }
    if (std::holds_alternative<RequestReader::Invalid>(result)) break;
  }
  return 0;
}
