#include "model/import/tokenizer_settings.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/file.h"
#include "model/text/tokenizer.h"

namespace moeserve {
namespace {

constexpr char kSettingsFileName[] = "tokenizer_config.json";
constexpr char kSpecialTokensFileName[] = "special_tokens_map.json";
constexpr char kAddedTokensFileName[] = "added_tokens.json";

absl::StatusOr<json::value> ReadOptionalJsonFile(
    const std::filesystem::path& path) {
  absl::StatusOr<json::value> root = ReadJsonFile(path);
  if (absl::IsNotFound(root.status())) return json::value();
  return root;
}

// The value at `path` is the name, or an object with the name as its content.
std::string_view GetTokenName(const json::value& root,
                              const std::string& path) {
  const std::string_view name = GetJsonString(root, path);
  return name.empty() ? GetJsonString(root, path + "/content") : name;
}

bool IsFlagSet(const json::value& root, std::string_view path) {
  const json::value* value = FindJson(root, path);
  return value != nullptr && *value == true;
}

// `entry` has the keys of an element of added_tokens in tokenizer.json.
absl::Status CheckAddedToken(const char* file_name, const std::string& id,
                             const json::value& entry,
                             const JsonTokenizer& tokenizer) {
  const TokenId token =
      tokenizer.FindAddedToken(GetJsonString(entry, "/content"));
  if (token >= 0 && std::to_string(token) == id &&
      (FindJson(entry, "/special") == nullptr ||
       tokenizer.tokens()[token].is_special == IsFlagSet(entry, "/special")) &&
      !IsFlagSet(entry, "/lstrip") && !IsFlagSet(entry, "/rstrip") &&
      !IsFlagSet(entry, "/single_word")) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(fmt::format(
      "the token {:.20} of {} must equal an added token of {}; got {:.200}. "
      "Load and save the tokenizer with transformers",
      id, file_name, kJsonTokenizerFileName, json::serialize(entry)));
}

// Returns the tokens that `root` names by a role, or lists as special.
std::vector<std::string_view> ListNamedTokens(const json::value& root) {
  std::vector<std::string_view> names;
  if (!root.is_object()) return names;
  for (const auto& entry : root.get_object()) {
    const std::string_view key = entry.key_c_str();
    const json::value& value = entry.value();
    if (key.ends_with("_token")) names.push_back(GetTokenName(value, ""));
    if (!key.ends_with("_special_tokens")) continue;
    for (const json::value& element : GetJsonArray(value, ""))
      names.push_back(GetTokenName(element, ""));
    if (value.is_object())
      std::ranges::copy(ListNamedTokens(value), std::back_inserter(names));
  }
  std::erase(names, "");
  return names;
}

}  // namespace

absl::StatusOr<TokenizerSettings> TokenizerSettings::Load(
    const std::filesystem::path& checkpoint_directory) {
  const auto read_file = [&](const char* name) {
    return ReadOptionalJsonFile(checkpoint_directory / name);
  };
  TokenizerSettings result;
  ASSIGN_OR_RETURN(result.settings_, read_file(kSettingsFileName));
  ASSIGN_OR_RETURN(result.generation_, read_file("generation_config.json"));
  if (FindJson(result.settings_, "/added_tokens_decoder") == nullptr) {
    ASSIGN_OR_RETURN(result.special_tokens_, read_file(kSpecialTokensFileName));
    ASSIGN_OR_RETURN(result.added_tokens_, read_file(kAddedTokensFileName));
  }
  absl::StatusOr<std::string> source =
      ReadFile(checkpoint_directory / "chat_template.jinja");
  if (absl::IsNotFound(source.status()))
    source = std::string(GetJsonString(result.settings_, "/chat_template"));
  ASSIGN_OR_RETURN(result.chat_template_, std::move(source));
  return result;
}

absl::Status TokenizerSettings::CheckTokenizer(const JsonTokenizer& tokenizer,
                                               int row_count) const {
  if (const json::value* entries = FindJson(settings_, "/added_tokens_decoder");
      entries != nullptr && entries->is_object()) {
    for (const auto& entry : entries->get_object()) {
      RETURN_IF_ERROR(CheckAddedToken(kSettingsFileName,
                                      std::string(entry.key()), entry.value(),
                                      tokenizer));
    }
  }
  if (added_tokens_.is_object()) {
    for (const auto& entry : added_tokens_.get_object()) {
      RETURN_IF_ERROR(
          CheckAddedToken(kAddedTokensFileName, json::serialize(entry.value()),
                          json::object{{"content", entry.key()}}, tokenizer));
    }
  }
  // transformers appends an unknown name, which matters if it then has a row.
  for (const json::value* source : {&settings_, &special_tokens_}) {
    for (const std::string_view name : ListNamedTokens(*source)) {
      if (row_count <= std::ssize(tokenizer.tokens()) ||
          tokenizer.FindAddedToken(name) >= 0 ||
          std::ranges::count(tokenizer.tokens(), name,
                             &JsonTokenizer::Token::text) > 0) {
        continue;
      }
      return absl::InvalidArgumentError(
          fmt::format("the special token {:.80} must be in {}. Load and save "
                      "the tokenizer with transformers",
                      name, kJsonTokenizerFileName));
    }
  }
  // They select another file than tokenizer.json, or replace its pattern.
  for (const std::string key : {"fast_tokenizer_files", "fix_mistral_regex"}) {
    const json::value* value = FindJson(settings_, "/" + key);
    if (value == nullptr || *value == false) continue;
    return absl::InvalidArgumentError(
        fmt::format("{} of {} is not supported", key, kSettingsFileName));
  }
  const json::value* adds_space = FindJson(settings_, "/add_prefix_space");
  if (adds_space == nullptr || *adds_space == tokenizer.adds_prefix_space())
    return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("add_prefix_space of {} must be {}, as in {}; got {:.80}",
                  kSettingsFileName, tokenizer.adds_prefix_space(),
                  kJsonTokenizerFileName, json::serialize(*adds_space)));
}

absl::Status TokenizerSettings::ReadSpecialTokens(
    const json::value& root, const JsonTokenizer& tokenizer,
    ModelConfig& config) const {
  // An output ends at any token that one of the files names.
  std::vector<TokenId> tokens;
  const auto add_token = [&](TokenId token) {
    if (std::ranges::count(tokens, token) == 0) tokens.push_back(token);
  };
  TokenId bos_token = -1;
  for (const auto& [file_name, source] :
       {std::pair(+kSettingsFileName, &settings_),
        std::pair(+kSpecialTokensFileName, &special_tokens_)}) {
    if (const auto name = GetTokenName(*source, "/bos_token"); !name.empty())
      bos_token = tokenizer.FindSpecialToken(name);
    const std::string_view name = GetTokenName(*source, "/eos_token");
    if (name.empty()) continue;
    const TokenId token = tokenizer.FindSpecialToken(name);
    if (token < 0) {
      return absl::InvalidArgumentError(fmt::format(
          "eos_token of {} must be a special token of {}; got {:.80}",
          file_name, kJsonTokenizerFileName, name));
    }
    add_token(token);
  }
  for (const json::value* source : {&generation_, &root}) {
    const json::value* ids = FindJson(*source, "/eos_token_id");
    if (ids == nullptr) continue;
    for (const json::value& id :
         ids->is_array()
             ? std::span(ids->get_array().data(), ids->get_array().size())
             : std::span(ids, 1)) {
      ASSIGN_OR_RETURN(const TokenId token,
                       ConvertJson<TokenId>(id, "eos_token_id"));
      add_token(token);
    }
  }
  if (tokens.empty())
    return absl::InvalidArgumentError("eos_token_id is missing");
  config.eos_token = tokens[0];
  config.other_eos_tokens.assign(tokens.begin() + 1, tokens.end());
  if (bos_token < 0)
    RETURN_IF_ERROR(ReadOptionalField(root, "bos_token_id", bos_token));
  const bool has_bos_token = bos_token >= 0 &&
                             bos_token < std::ssize(tokenizer.tokens()) &&
                             tokenizer.tokens()[bos_token].is_special;
  config.bos_token = has_bos_token ? bos_token : config.eos_token;
  return absl::OkStatus();
}

}  // namespace moeserve
