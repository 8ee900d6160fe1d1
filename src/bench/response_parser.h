#ifndef MOESERVE_BENCH_RESPONSE_PARSER_H_
#define MOESERVE_BENCH_RESPONSE_PARSER_H_

#include <string>
#include <string_view>

#include "base/json/json_fields.h"
#include "bench/request_record.h"

namespace moeserve::bench {

// Reads a `usage` object of a completion, or the body of /v1/usage.
Usage ParseUsage(const json::value& usage);

// Fills a RequestRecord from response bodies. A strict parser expects
// moeserve's extensions, and records a violation for a token out of order or a
// malformed stream; otherwise any OpenAI-compatible server will do.
class ResponseParser {
 public:
  ResponseParser(RequestRecord& record, bool is_strict)
      : record_(record), is_strict_(is_strict) {}

  // Parses and erases the complete lines of a server-sent event stream. Sets
  // the record's outcome at a terminal event.
  void ConsumeEvents(std::string& text, double now_s);

  // Parses a whole response that is not an event stream, and sets the outcome.
  void ParseResponse(int http_status, std::string_view body, double now_s);

 private:
  void ParseEvent(std::string_view data, double now_s);
  void ParseChunk(const json::value& chunk, double now_s);
  void AppendTokens(const json::value& choice, double now_s);
  void Complete();

  RequestRecord& record_;
  bool is_strict_;
  bool has_finish_reason_ = false;
};

}  // namespace moeserve::bench

#endif  // MOESERVE_BENCH_RESPONSE_PARSER_H_
