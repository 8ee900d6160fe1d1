#include "model/text/chat_format.h"

#include <algorithm>
#include <array>

#include "absl/strings/ascii.h"
#include "base/json/json_fields.h"
#include "fmt/format.h"
#include "model/checksum.h"

namespace moeserve {
namespace {

struct BuiltInFormat {
  std::string_view name;
  uint64_t template_checksum;  // Of the template that it was tested against.
  std::string_view text;
  // Also starts calls. Not in `text`, which model directories already store.
  std::string_view other_text_marker;
};

// Granite's default system message omits the template's line with today's date.
// Its 1B model writes two text markers, although the prompt names the token.
constexpr std::array<BuiltInFormat, 3> kBuiltInFormats = {{
    {"chatml", 0, R"({
      "system": ["<|im_start|>system\n", "<|im_end|>\n"],
      "user": ["<|im_start|>user\n", "<|im_end|>\n"],
      "assistant": ["<|im_start|>assistant\n", "<|im_end|>\n"]})"},
    {"granite-3.1", 0xcfd8ed9072b4cd0f,
     R"({
      "system": ["<|start_of_role|>system<|end_of_role|>", "<|end_of_text|>\n"],
      "user": ["<|start_of_role|>user<|end_of_role|>", "<|end_of_text|>\n"],
      "assistant":
        ["<|start_of_role|>assistant<|end_of_role|>", "<|end_of_text|>\n"],
      "default_system": "Knowledge Cutoff Date: April 2024.\nYou are Granite, )"
     R"(developed by IBM. You are a helpful AI assistant.",
      "tools": {
        "layout": "messages",
        "default_system": "Knowledge Cutoff Date: April 2024.\nYou are )"
     R"(Granite, developed by IBM. You are a helpful AI assistant with )"
     R"(access to the following tools. When a tool is required to answer )"
     R"(the user's query, respond with <|tool_call|> followed by a JSON list )"
     R"(of tools used. If a tool does not exist in the provided list of )"
     R"(tools, notify the user that you do not have the ability to fulfill )"
     R"(the request.",
        "list": ["<|start_of_role|>tools<|end_of_role|>", "<|end_of_text|>\n"],
        "result": ["<|start_of_role|>tool<|end_of_role|>", "<|end_of_text|>\n"],
        "markers": ["<|tool_call|>", "<tool_call>"],
        "calls": ["[{\"name\": \"", "\", \"arguments\": ", "}, {\"name\": \"",
                  "}]"]}})",
     "<function_call>"},
    {"qwen3", 0,
     R"({
      "system": ["<|im_start|>system\n", "<|im_end|>\n"],
      "user": ["<|im_start|>user\n", "<|im_end|>\n"],
      "assistant": ["<|im_start|>assistant\n", "<|im_end|>\n"],
      "tools": {
        "layout": "inline",
        "list": ["# Tools\n\nYou may call one or more functions to assist )"
     R"(with the user query.\n\nYou are provided with function signatures )"
     R"(within <tools></tools> XML tags:\n<tools>\n",
                 "\n</tools>\n\nFor each function call, return a json object )"
     R"(with function name and arguments within <tool_call></tool_call> XML )"
     R"(tags:\n<tool_call>\n{\"name\": <function-name>, \"arguments\": )"
     R"(<args-json-object>}\n</tool_call>"],
        "result": ["<tool_response>\n", "\n</tool_response>"],
        "markers": ["<tool_call>"],
        "text_separator": "\n",
        "calls": ["\n{\"name\": \"", "\", \"arguments\": ",
                  "}\n</tool_call>\n<tool_call>\n{\"name\": \"",
                  "}\n</tool_call>"]}})"},
}};

template <typename Key>
std::string FindBuiltInFormat(const Key& key, Key BuiltInFormat::*member) {
  const auto* format = std::ranges::find(kBuiltInFormats, key, member);
  return format == kBuiltInFormats.end()
             ? ""
             : json::serialize(json::parse(format->text));
}

bool IsControlSymbol(Symbol symbol) { return symbol >= kFirstControlSymbol; }

bool IsAsciiText(const SymbolString& symbols) {
  return std::ranges::all_of(symbols,
                             [](Symbol symbol) { return symbol < 0x80; });
}

class ChatFormatReader {
 public:
  explicit ChatFormatReader(const SpecialTokenIds& special_tokens)
      : special_tokens_(special_tokens) {}

  absl::StatusOr<ChatFormat> Read(const json::value& root) const {
    ChatFormat chat;
    RETURN_IF_ERROR(CheckKeys(root, {"prefix", "system", "user", "assistant",
                                     "default_system", "tools"}));
    RETURN_IF_ERROR(ReadText(root, "prefix", chat.prefix));
    RETURN_IF_ERROR(ReadText(root, "default_system", chat.default_system));
    RETURN_IF_ERROR(ReadFrame(root, "system", chat.system));
    RETURN_IF_ERROR(ReadFrame(root, "user", chat.user));
    RETURN_IF_ERROR(ReadFrame(root, "assistant", chat.assistant));
    // This rejects a format for another vocabulary, whose names are plain text.
    if (std::ranges::none_of(chat.assistant.suffix, IsControlSymbol))
      return absl::InvalidArgumentError(
          "the suffix of assistant must have a special token of the tokenizer");
    if (const json::value* tools = FindJson(root, "/tools"))
      RETURN_IF_ERROR(ReadTools(*tools, chat));
    return chat;
  }

 private:
  static absl::Status CheckKeys(const json::value& root,
                                std::initializer_list<std::string_view> keys) {
    if (!root.is_object())
      return absl::InvalidArgumentError("expected a JSON object");
    for (const auto& entry : root.get_object()) {
      const std::string_view key = entry.key();
      if (std::ranges::count(keys, key) > 0) continue;
      return absl::InvalidArgumentError(fmt::format(
          "a key must be one of {}; got {:.80}", fmt::join(keys, ", "), key));
    }
    return absl::OkStatus();
  }

  absl::Status ReadTools(const json::value& root, ChatFormat& chat) const {
    RETURN_IF_ERROR(
        CheckKeys(root, {"layout", "list", "result", "markers", "calls",
                         "text_separator", "default_system"}));
    ToolFormat& tools = chat.tools.emplace();
    RETURN_IF_ERROR(ReadCallSyntax(root, tools.call_syntax));
    RETURN_IF_ERROR(
        ReadOptionalField(root, "text_separator", tools.text_separator));
    const std::string_view layout = GetJsonString(root, "/layout");
    if (layout == "messages") {
      tools.has_own_messages = true;
      chat.default_system_with_tools = chat.default_system;
      RETURN_IF_ERROR(
          ReadText(root, "default_system", chat.default_system_with_tools));
      RETURN_IF_ERROR(ReadFrame(root, "list", chat.tool_list));
      return ReadFrame(root, "result", chat.tool_result);
    }
    if (layout != "inline") {
      return absl::InvalidArgumentError(
          fmt::format("layout must be inline or messages; got {:.80}", layout));
    }
    RETURN_IF_ERROR(
        ReadOptionalField(root, "default_system", tools.default_system));
    ASSIGN_OR_RETURN(const auto list, ReadStrings(root, "list", 2));
    ASSIGN_OR_RETURN(const auto result, ReadStrings(root, "result", 2));
    tools.list_prefix = list[0];
    tools.list_suffix = list[1];
    tools.result_prefix = result[0];
    tools.result_suffix = result[1];
    if (std::ranges::any_of(ConvertToSymbols(list[0] + list[1] + result[0] +
                                             result[1] + tools.default_system),
                            IsControlSymbol)) {
      return absl::InvalidArgumentError(
          "with the layout inline, list, result and default_system must have "
          "no special token");
    }
    return absl::OkStatus();
  }

  absl::Status ReadCallSyntax(const json::value& root,
                              ToolCallSyntax& syntax) const {
    ASSIGN_OR_RETURN(const auto parts, ReadStrings(root, "calls", 4));
    syntax.prefix = ConvertToSymbols(parts[0]);
    syntax.infix = ConvertToSymbols(parts[1]);
    syntax.separator = ConvertToSymbols(parts[2]);
    syntax.suffix = ConvertToSymbols(parts[3]);
    // ToolCallParser relies on these.
    if (syntax.infix.empty() || syntax.separator.empty() ||
        absl::ascii_isalnum(parts[1][0]) ||
        parts[1].find_first_of("_-.:") == 0 ||
        syntax.suffix.size() > syntax.separator.size()) {
      return absl::InvalidArgumentError(
          "calls[1] must start with a character that no tool name has, and "
          "calls[2] must be neither empty nor shorter than calls[3]");
    }
    std::vector<std::string> markers;
    RETURN_IF_ERROR(ReadRequiredField(root, "markers", markers));
    if (markers.empty())
      return absl::InvalidArgumentError("markers must not be empty");
    for (const std::string& marker : markers) {
      const SymbolString symbols = ConvertToSymbols(marker);
      if (symbols.size() == 1 && IsControlSymbol(symbols[0]) &&
          !syntax.marker) {
        syntax.marker = symbols[0] - kFirstControlSymbol;
      } else if (marker.starts_with('<') &&
                 IsAsciiText(symbols + syntax.prefix) &&
                 std::ranges::count_if(markers, [&](const std::string& other) {
                   return other.starts_with(marker);
                 }) == 1) {
        (syntax.text_marker.empty()
             ? syntax.text_marker
             : syntax.other_text_markers.emplace_back()) = marker;
      } else {
        return absl::InvalidArgumentError(fmt::format(
            "markers may have one special token, and texts of which none "
            "starts another, and each starts "
            "with < and is ASCII, as calls[0] must then be; got {:.80}",
            marker));
      }
    }
    return absl::OkStatus();
  }

  static absl::StatusOr<std::vector<std::string>> ReadStrings(
      const json::value& root, const std::string& key, size_t count) {
    std::vector<std::string> texts;
    RETURN_IF_ERROR(ReadRequiredField(root, key, texts));
    if (texts.size() == count) return texts;
    return absl::InvalidArgumentError(fmt::format(
        "{} must have {} strings; got {}", key, count, texts.size()));
  }

  // An absent `key` keeps `symbols`.
  absl::Status ReadText(const json::value& root, const std::string& key,
                        SymbolString& symbols) const {
    if (FindJson(root, "/" + key) == nullptr) return absl::OkStatus();
    std::string text;
    RETURN_IF_ERROR(ReadRequiredField(root, key, text));
    symbols = ConvertToSymbols(text);
    return absl::OkStatus();
  }

  absl::Status ReadFrame(const json::value& root, const std::string& key,
                         MessageFrame& frame) const {
    ASSIGN_OR_RETURN(const auto texts, ReadStrings(root, key, 2));
    frame = {ConvertToSymbols(texts[0]), ConvertToSymbols(texts[1])};
    return absl::OkStatus();
  }

  SymbolString ConvertToSymbols(std::string_view text) const {
    SymbolString symbols;
    while (!text.empty()) {
      Symbol symbol = static_cast<uint8_t>(text[0]);
      size_t name_size = 0;
      for (const auto& [name, token] : special_tokens_) {
        if (name.size() <= name_size || !text.starts_with(name)) continue;
        symbol = ConvertToSymbol(token);
        name_size = name.size();
      }
      symbols += symbol;
      text.remove_prefix(std::max<size_t>(name_size, 1));
    }
    return symbols;
  }

  const SpecialTokenIds& special_tokens_;
};

}  // namespace

absl::StatusOr<ChatFormat> ParseChatFormat(
    std::string_view text, const SpecialTokenIds& special_tokens) {
  ASSIGN_OR_RETURN(const json::value root, ParseJson(text));
  absl::StatusOr<ChatFormat> format =
      ChatFormatReader(special_tokens).Read(root);
  for (const BuiltInFormat& built_in : kBuiltInFormats) {
    if (format.ok() && !built_in.other_text_marker.empty() &&
        root == json::parse(built_in.text)) {
      format->tools->call_syntax.other_text_markers.emplace_back(
          built_in.other_text_marker);
    }
  }
  if (format.ok()) return format;
  return absl::InvalidArgumentError("the chat format is invalid: " +
                                    std::string(format.status().message()));
}

std::vector<std::string_view> ListBuiltInChatFormats() {
  std::vector<std::string_view> names(kBuiltInFormats.size());
  std::ranges::transform(kBuiltInFormats, names.begin(), &BuiltInFormat::name);
  return names;
}

std::string GetBuiltInChatFormat(std::string_view name) {
  return FindBuiltInFormat(name, &BuiltInFormat::name);
}

std::string GetChatFormatOfTemplate(std::string_view jinja_source) {
  return FindBuiltInFormat(ComputeChecksum(jinja_source),
                           &BuiltInFormat::template_checksum);
}

}  // namespace moeserve
