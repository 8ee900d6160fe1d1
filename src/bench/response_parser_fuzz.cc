#include "bench/response_parser.h"
#include "bench/trace.h"

namespace moeserve::bench {

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view input(reinterpret_cast<const char*>(data), size);
  for (const bool is_strict : {false, true}) {
    RequestRecord record;
    std::string events(input);
    ResponseParser(record, is_strict).ConsumeEvents(events, 0);
    ResponseParser(record, is_strict).ParseResponse(200, input, 0);
  }
  ParseTrace(input).IgnoreError();
  return 0;
}

}  // namespace moeserve::bench
