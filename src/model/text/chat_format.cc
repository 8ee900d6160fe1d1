#include "model/text/chat_format.h"

#include <algorithm>
#include <array>

#include "base/json/json_fields.h"
#include "fmt/format.h"
#include "model/checksum.h"

namespace moeserve {
namespace {

struct BuiltInFormat {
  std::string_view name;
  uint64_t template_checksum;  // Of the template that it was tested against.
  std::string_view text;
};

// Granite's default system message omits the template's line with today's date.
constexpr std::array<BuiltInFormat, 2> kBuiltInFormats = {{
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
        "default_system": "Knowledge Cutoff Date: April 2024.\nYou are )"
     R"(Granite, developed by IBM. You are a helpful AI assistant with )"
     R"(access to the following tools. When a tool is required to answer )"
     R"(the user's query, respond with <|tool_call|> followed by a JSON list )"
     R"(of tools used. If a tool does not exist in the provided list of )"
     R"(tools, notify the user that you do not have the ability to fulfill )"
     R"(the request.",
        "list": ["<|start_of_role|>tools<|end_of_role|>", "<|end_of_text|>\n"],
        "result":
          ["<|start_of_role|>tool_response<|end_of_role|>", "<|end_of_text|>\n"],
        "call": ["<|tool_call|>[{\"name\": \"", "\", \"arguments\": ",
                 "}, {\"name\": \"", "}]"]}})"},
}};

template <typename Key>
std::string FindBuiltInFormat(const Key& key, Key BuiltInFormat::*member) {
  const auto* format = std::ranges::find(kBuiltInFormats, key, member);
  return format == kBuiltInFormats.end()
             ? ""
             : json::serialize(json::parse(format->text));
}

class ChatFormatReader {
 public:
  explicit ChatFormatReader(const SpecialTokenIds& special_tokens)
      : special_tokens_(special_tokens) {}

  absl::StatusOr<ParsedChatFormat> Read(const json::value& root) const {
    ParsedChatFormat result;
    ChatFormat& chat = result.chat;
    RETURN_IF_ERROR(CheckKeys(root, {"prefix", "system", "user", "assistant",
                                     "default_system", "tools"}));
    RETURN_IF_ERROR(ReadText(root, "prefix", chat.prefix));
    RETURN_IF_ERROR(ReadText(root, "default_system", chat.default_system));
    RETURN_IF_ERROR(
        ReadTexts(root, "system", {&chat.system.prefix, &chat.system.suffix}));
    RETURN_IF_ERROR(
        ReadTexts(root, "user", {&chat.user.prefix, &chat.user.suffix}));
    RETURN_IF_ERROR(ReadTexts(
        root, "assistant", {&chat.assistant.prefix, &chat.assistant.suffix}));
    // This rejects a format for another vocabulary, whose names are plain text.
    if (std::ranges::none_of(chat.assistant.suffix, [](Symbol symbol) {
          return symbol >= kFirstControlSymbol;
        }))
      return absl::InvalidArgumentError(
          "the suffix of assistant must have a special token of the tokenizer");
    if (const json::value* tools = FindJson(root, "/tools")) {
      ASSIGN_OR_RETURN(result.tools, ReadTools(*tools, chat));
    }
    return result;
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

  absl::StatusOr<ToolFormat> ReadTools(const json::value& root,
                                       ChatFormat& chat) const {
    ToolFormat format{.has_own_messages = true};
    ToolCallSyntax& call = format.call_syntax;
    RETURN_IF_ERROR(
        CheckKeys(root, {"default_system", "list", "result", "call"}));
    RETURN_IF_ERROR(
        ReadText(root, "default_system", chat.default_system_with_tools));
    RETURN_IF_ERROR(ReadTexts(
        root, "list", {&chat.tool_list.prefix, &chat.tool_list.suffix}));
    RETURN_IF_ERROR(ReadTexts(
        root, "result", {&chat.tool_result.prefix, &chat.tool_result.suffix}));
    RETURN_IF_ERROR(
        ReadTexts(root, "call",
                  {&call.prefix, &call.infix, &call.separator, &call.suffix}));
    if (call.prefix.empty() || call.prefix[0] < kFirstControlSymbol ||
        call.infix.find_first_of(U"\"\n(") != 0 ||
        call.separator.size() <= call.suffix.size()) {
      return absl::InvalidArgumentError(
          "call must have a prefix that starts with a special token, an infix "
          "that starts with a quote, a newline or a parenthesis, and a "
          "separator that is longer than its suffix");
    }
    call.marker = static_cast<TokenId>(call.prefix[0] - kFirstControlSymbol);
    call.prefix.erase(0, 1);
    return format;
  }

  absl::Status ReadText(const json::value& root, const std::string& key,
                        SymbolString& symbols) const {
    std::string text;
    RETURN_IF_ERROR(ReadOptionalField(root, key, text));
    symbols = ConvertToSymbols(text);
    return absl::OkStatus();
  }

  absl::Status ReadTexts(const json::value& root, const std::string& key,
                         std::initializer_list<SymbolString*> targets) const {
    std::vector<std::string> texts;
    RETURN_IF_ERROR(ReadRequiredField(root, key, texts));
    if (texts.size() != targets.size())
      return absl::InvalidArgumentError(
          fmt::format("{} must have {} strings; got {}", key, targets.size(),
                      texts.size()));
    for (size_t i = 0; i < texts.size(); ++i)
      *targets.begin()[i] = ConvertToSymbols(texts[i]);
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

absl::StatusOr<ParsedChatFormat> ParseChatFormat(
    std::string_view text, const SpecialTokenIds& special_tokens) {
  ASSIGN_OR_RETURN(const json::value root, ParseJson(text));
  absl::StatusOr<ParsedChatFormat> format =
      ChatFormatReader(special_tokens).Read(root);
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
