#include "gateway/api/exact_json_parser.h"

#include <charconv>
#include <string>

#include "boost/json.hpp"
#include "boost/json/basic_parser_impl.hpp"

namespace moeserve {
namespace {

namespace json = boost::json;

// The handler of a json::basic_parser, which dictates these names.
// NOLINTBEGIN(readability-identifier-naming)
class ExactValueBuilder {
 public:
  static constexpr size_t max_object_size = json::object::max_size();
  static constexpr size_t max_array_size = json::array::max_size();
  static constexpr size_t max_key_size = json::string::max_size();
  static constexpr size_t max_string_size = json::string::max_size();

  using Error = json::error_code;
  using Text = json::string_view;

  ExactValueBuilder() { stack_.reset(); }

  static bool on_document_begin(Error&) { return true; }
  static bool on_document_end(Error&) { return true; }
  static bool on_object_begin(Error&) { return true; }
  static bool on_array_begin(Error&) { return true; }
  static bool on_comment_part(Text, Error&) { return true; }
  static bool on_comment(Text, Error&) { return true; }

  bool on_object_end(size_t size, Error&) {
    stack_.push_object(size);
    return true;
  }
  bool on_array_end(size_t size, Error&) {
    stack_.push_array(size);
    return true;
  }
  bool on_key_part(Text text, size_t, Error&) {
    stack_.push_chars(text);
    return true;
  }
  bool on_key(Text text, size_t, Error&) {
    stack_.push_key(text);
    return true;
  }
  bool on_string_part(Text text, size_t, Error&) {
    stack_.push_chars(text);
    return true;
  }
  bool on_string(Text text, size_t, Error&) {
    stack_.push_string(text);
    return true;
  }
  // The input is one buffer, so a complete number has no earlier part.
  static bool on_number_part(Text, Error&) { return true; }
  bool on_int64(int64_t number, Text, Error&) {
    stack_.push_int64(number);
    return true;
  }
  bool on_uint64(uint64_t number, Text, Error&) {
    stack_.push_uint64(number);
    return true;
  }
  // Out of range, `number` stays infinite or zero.
  bool on_double(double number, Text text, Error&) {
    std::from_chars(text.begin(), text.end(), number);
    stack_.push_double(number);
    return true;
  }
  bool on_bool(bool value, Error&) {
    stack_.push_bool(value);
    return true;
  }
  bool on_null(Error&) {
    stack_.push_null();
    return true;
  }

  json::value TakeValue() { return stack_.release(); }

 private:
  json::value_stack stack_;
};
// NOLINTEND(readability-identifier-naming)

}  // namespace

JsonParseResult ParseJsonExactly(std::string_view text, size_t max_depth) {
  json::parse_options options;
  options.max_depth = max_depth;
  json::basic_parser<ExactValueBuilder> parser(options);
  JsonParseResult result;
  result.error_offset =
      parser.write_some(/*more=*/false, text.data(), text.size(), result.error);
  if (!result.error && result.error_offset < text.size())
    result.error = json::error::extra_data;
  if (!result.error) result.value = parser.handler().TakeValue();
  return result;
}

}  // namespace moeserve
