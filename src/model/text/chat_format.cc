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
     R"(developed by IBM. You are a helpful AI assistant."})"},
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

  absl::StatusOr<ChatFormat> Read(const json::value& root) const {
    ChatFormat chat;
    RETURN_IF_ERROR(CheckKeys(
        root, {"prefix", "system", "user", "assistant", "default_system"}));
    RETURN_IF_ERROR(ReadText(root, "prefix", chat.prefix));
    RETURN_IF_ERROR(ReadText(root, "default_system", chat.default_system));
    RETURN_IF_ERROR(ReadFrame(root, "system", chat.system));
    RETURN_IF_ERROR(ReadFrame(root, "user", chat.user));
    RETURN_IF_ERROR(ReadFrame(root, "assistant", chat.assistant));
    // This rejects a format for another vocabulary, whose names are plain text.
    if (std::ranges::none_of(chat.assistant.suffix, [](Symbol symbol) {
          return symbol >= kFirstControlSymbol;
        }))
      return absl::InvalidArgumentError(
          "the suffix of assistant must have a special token of the tokenizer");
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

  absl::Status ReadText(const json::value& root, const std::string& key,
                        SymbolString& symbols) const {
    std::string text;
    RETURN_IF_ERROR(ReadOptionalField(root, key, text));
    symbols = ConvertToSymbols(text);
    return absl::OkStatus();
  }

  absl::Status ReadFrame(const json::value& root, const std::string& key,
                         MessageFrame& frame) const {
    std::vector<std::string> texts;
    RETURN_IF_ERROR(ReadRequiredField(root, key, texts));
    if (texts.size() != 2)
      return absl::InvalidArgumentError(
          fmt::format("{} must have 2 strings; got {}", key, texts.size()));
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
