#include "model/text/json_tokenizer.h"

#include <utf8proc.h>

#include <algorithm>

#include "absl/strings/str_join.h"
#include "absl/strings/str_replace.h"
#include "fmt/format.h"
#include "model/manifest.h"
#include "model/text/nfc_normalizer.h"
#include "model/text/tokenizer.h"

namespace moeserve {
namespace {

// The pattern that the ByteLevel pre-tokenizer implies.
constexpr char kByteLevelPattern[] =
    R"('s|'t|'re|'ve|'m|'ll|'d| ?\p{L}+| ?\p{N}+| ?[^\s\p{L}\p{N}]+|\s+(?!\S)|\s+)";

absl::Status MakeUnsupportedError(std::string_view name,
                                  const json::value& value) {
  return absl::InvalidArgumentError(fmt::format(
      "{} is not supported; got {:.200}", name, json::serialize(value)));
}

// Quotes the text of a token for an error message.
std::string QuoteToken(std::string_view text) {
  return fmt::format("{:.80}", json::serialize(json::string(text)));
}

// Published vocabularies omit some control characters and the leading bytes of
// planes 4 to 16. Without another byte, text would be lost, and a grammar could
// reach a state that no token continues.
bool IsRequiredByte(int byte) {
  return byte == '\t' || byte == '\n' || byte == '\r' ||
         (byte >= ' ' && byte <= 0xf0 && byte != 0xc0 && byte != 0xc1);
}

bool GetJsonFlag(const json::value& root, std::string_view path,
                 bool default_value = false) {
  const json::value* value = FindJson(root, path);
  return value == nullptr ? default_value : *value == true;
}

// Calls `read` with the step at `path` or, if it is a Sequence, with each of
// its `elements`.
absl::Status ReadSteps(
    const json::value& root, std::string_view path, std::string_view elements,
    absl::FunctionRef<absl::Status(const json::value&)> read) {
  const json::value* step = FindJson(root, path);
  if (step == nullptr) return absl::OkStatus();
  if (GetJsonString(*step, "/type") != "Sequence") return read(*step);
  for (const json::value& element : GetJsonArray(*step, elements))
    RETURN_IF_ERROR(read(element));
  return absl::OkStatus();
}

// A byte-level vocabulary writes a printable byte as the code point of the same
// value, and the others as consecutive code points from 256. Returns the byte
// of each code point, or -1.
std::vector<int> ListBytesByCodePoint() {
  std::vector<int> bytes(kByteValueCount, -1);
  for (int byte = 0; byte < kByteValueCount; ++byte) {
    if ((byte > ' ' && byte < 0x7f) || (byte > 0xa0 && byte != 0xad)) {
      bytes[byte] = byte;
    } else {
      bytes.push_back(byte);
    }
  }
  return bytes;
}

}  // namespace

absl::StatusOr<JsonTokenizer> JsonTokenizer::Parse(std::string_view text) {
  ASSIGN_OR_RETURN(const json::value root, ParseJson(text));
  const json::value* model = FindJson(root, "/model");
  if (model == nullptr) return absl::InvalidArgumentError("model is missing");
  JsonTokenizer result;
  RETURN_IF_ERROR(ReadSteps(
      root, "/normalizer", "/normalizers",
      [&](const json::value& step) { return result.ReadNormalizer(step); }));
  RETURN_IF_ERROR(ReadSteps(
      root, "/pre_tokenizer", "/pretokenizers",
      [&](const json::value& step) { return result.ReadPreTokenizer(step); }));
  ASSIGN_OR_RETURN(const PieceIds piece_ids, result.ReadPieceIds(*model));
  RETURN_IF_ERROR(
      result.ReadAddedTokens(GetJsonArray(root, "/added_tokens"), piece_ids));
  RETURN_IF_ERROR(result.AddPieces(piece_ids));
  RETURN_IF_ERROR(
      result.ReadMerges(GetJsonArray(*model, "/merges"), piece_ids));
  RETURN_IF_ERROR(ReadSteps(
      root, "/post_processor", "/processors",
      [&](const json::value& step) { return result.ReadPostProcessor(step); }));
  return result;
}

absl::Status JsonTokenizer::ReadNormalizer(const json::value& normalizer) {
  const std::string_view type = GetJsonString(normalizer, "/type");
  if (type == "NFC") {
    applies_nfc_ = true;
  } else if (type == "Prepend" &&
             GetJsonString(normalizer, "/prepend") == kSpaceSymbol) {
    space_prefix_ = SpacePrefix::kAlways;
  } else if (type == "Replace" &&
             GetJsonString(normalizer, "/pattern/String") == " " &&
             GetJsonString(normalizer, "/content") == kSpaceSymbol) {
    has_space_symbol_ = has_space_normalizer_ = true;
  } else {
    return MakeUnsupportedError("the normalizer", normalizer);
  }
  return absl::OkStatus();
}

absl::Status JsonTokenizer::ReadPreTokenizer(const json::value& step) {
  const std::string_view type = GetJsonString(step, "/type");
  // A later step would see the transformed text.
  if (is_byte_level_ || has_space_symbol_)
    return MakeUnsupportedError("the position of the pre_tokenizer", step);
  if (type == "ByteLevel" && !GetJsonFlag(step, "/add_prefix_space", true)) {
    is_byte_level_ = true;
    merge_table_.SplitIntoBytes();
    return GetJsonFlag(step, "/use_regex", true)
               ? AddSplitter(kByteLevelPattern)
               : absl::OkStatus();
  }
  if (type == "Digits")
    return AddSplitter(GetJsonFlag(step, "/individual_digits") ? R"(\p{N})"
                                                               : R"(\p{N}+)");
  const std::string pattern(GetJsonString(step, "/pattern/Regex"));
  if (type == "Split" && !pattern.empty() &&
      GetJsonString(step, "/behavior") == "Isolated")
    return AddSplitter(pattern);
  const std::string_view scheme = GetJsonString(step, "/prepend_scheme");
  if (type == "Metaspace" && splitters_.empty() && !scheme.empty() &&
      !GetJsonFlag(step, "/split", true) &&
      GetJsonString(step, "/replacement") == kSpaceSymbol) {
    has_space_symbol_ = true;
    if (scheme == "always") space_prefix_ = SpacePrefix::kIfAbsent;
    if (scheme == "first") space_prefix_ = SpacePrefix::kFirstIfAbsent;
    return absl::OkStatus();
  }
  return MakeUnsupportedError("the pre_tokenizer", step);
}

absl::Status JsonTokenizer::AddSplitter(const std::string& pattern) {
  ASSIGN_OR_RETURN(TextSplitter splitter, TextSplitter::Compile(pattern));
  splitters_.push_back(std::move(splitter));
  return absl::OkStatus();
}

absl::Status JsonTokenizer::AssignId(TokenId id, const std::string& name) {
  if (id < 0 || id >= kMaxVocabularySize) {
    return absl::InvalidArgumentError(fmt::format(
        "a token id must be in [0, {}]; got {}", kMaxVocabularySize - 1, id));
  }
  if (name.empty())
    return absl::InvalidArgumentError(fmt::format("the token {} is empty", id));
  if (id >= std::ssize(tokens_)) tokens_.resize(id + 1);
  if (!tokens_[id].text.empty() && tokens_[id].text != name) {
    return absl::InvalidArgumentError(
        fmt::format("the tokens {} and {} have the same id, {}",
                    QuoteToken(tokens_[id].text), QuoteToken(name), id));
  }
  tokens_[id] = {.is_special = false, .text = name};
  return absl::OkStatus();
}

absl::StatusOr<JsonTokenizer::PieceIds> JsonTokenizer::ReadPieceIds(
    const json::value& model) {
  const json::value* vocabulary = FindJson(model, "/vocab");
  const bool has_fallback =
      has_space_symbol_ && GetJsonFlag(model, "/byte_fallback");
  if (GetJsonString(model, "/type") != "BPE" || vocabulary == nullptr ||
      !vocabulary->is_object() || is_byte_level_ == has_fallback ||
      GetJsonNumber(model, "/dropout") != 0 ||
      !GetJsonString(model, "/continuing_subword_prefix").empty() ||
      !GetJsonString(model, "/end_of_word_suffix").empty()) {
    return MakeUnsupportedError(
        "a model other than BPE with byte-level pieces or byte fallback",
        model);
  }
  ignores_merges_ = GetJsonFlag(model, "/ignore_merges");
  PieceIds piece_ids;
  for (const auto& entry : vocabulary->get_object()) {
    const std::string piece(entry.key());
    ASSIGN_OR_RETURN(const TokenId id,
                     ConvertJson<TokenId>(entry.value(), piece));
    RETURN_IF_ERROR(AssignId(id, piece));
    piece_ids[piece] = id;
  }
  return piece_ids;
}

absl::Status JsonTokenizer::ReadAddedTokens(const json::array& entries,
                                            const PieceIds& piece_ids) {
  TokenId next_id = static_cast<TokenId>(piece_ids.size());
  for (const json::value& entry : entries) {
    TokenId id = 0;
    Token token{.is_special = GetJsonFlag(entry, "/special")};
    RETURN_IF_ERROR(ReadRequiredField(entry, "id", id));
    RETURN_IF_ERROR(ReadRequiredField(entry, "content", token.text));
    RETURN_IF_ERROR(AssignId(id, token.text));
    if (!added_ids_.emplace(token.text, id).second) {
      return absl::InvalidArgumentError(fmt::format(
          "the added token {} is listed twice", QuoteToken(token.text)));
    }
    // `tokenizers` ignores the listed id, and assigns this one.
    const auto piece = piece_ids.find(token.text);
    const bool is_piece = piece != piece_ids.end();
    if (const TokenId expected_id = is_piece ? piece->second : next_id;
        id != expected_id) {
      return absl::InvalidArgumentError(fmt::format(
          "the added token {} must have {}, {}; got {}", QuoteToken(token.text),
          is_piece ? "its id in vocab" : "the next id", expected_id, id));
    }
    next_id = std::max(next_id, id + 1);
    const bool is_normalized = GetJsonFlag(entry, "/normalized");
    if (is_normalized && !token.is_special && has_space_normalizer_) {
      return MakeUnsupportedError(
          "a normalized added token with a Replace normalizer", entry);
    }
    if (GetJsonFlag(entry, "/lstrip") || GetJsonFlag(entry, "/rstrip") ||
        GetJsonFlag(entry, "/single_word")) {
      return MakeUnsupportedError(
          "an added token with lstrip, rstrip or single_word", entry);
    }
    if (!token.is_special && is_normalized)
      normalized_tokens_.ids.emplace(Normalize(token.text), id);
    if (!token.is_special && !is_normalized) raw_tokens_.ids[token.text] = id;
    token.is_added = true;
    tokens_[id] = std::move(token);
  }
  for (AddedTokens* added : {&raw_tokens_, &normalized_tokens_}) {
    if (added->ids.empty()) continue;
    std::vector<std::string> patterns;
    for (const auto& [text, id] : added->ids)
      patterns.push_back(TextSplitter::Escape(text));
    // The longest match wins, so a token precedes its prefixes.
    std::ranges::sort(patterns, std::greater());
    ASSIGN_OR_RETURN(added->splitter,
                     TextSplitter::Compile(absl::StrJoin(patterns, "|")));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::string> JsonTokenizer::DecodePiece(
    std::string_view piece) const {
  if (!is_byte_level_) {
    // It would have the bytes of the piece with a space symbol.
    if (piece.find(' ') != std::string_view::npos)
      return MakeUnsupportedError("a piece with a space", json::string(piece));
    return absl::StrReplaceAll(std::string(piece), {{kSpaceSymbol, " "}});
  }
  static const std::vector<int> kBytes = ListBytesByCodePoint();
  std::string bytes;
  for (std::string_view rest = piece; !rest.empty();) {
    utf8proc_int32_t code_point = 0;
    const utf8proc_ssize_t size =
        utf8proc_iterate(reinterpret_cast<const utf8proc_uint8_t*>(rest.data()),
                         std::ssize(rest), &code_point);
    if (size <= 0 || code_point >= std::ssize(kBytes) || kBytes[code_point] < 0)
      return MakeUnsupportedError("the byte-level piece", json::string(piece));
    bytes += static_cast<char>(kBytes[code_point]);
    rest.remove_prefix(size);
  }
  return bytes;
}

absl::Status JsonTokenizer::AddPieces(const PieceIds& piece_ids) {
  for (int byte = 0; !is_byte_level_ && byte < kByteValueCount; ++byte) {
    const auto entry = piece_ids.find(FormatBytePiece(byte));
    if (entry == piece_ids.end()) {
      return absl::InvalidArgumentError("byte_fallback needs the piece " +
                                        FormatBytePiece(byte));
    }
    byte_tokens_[byte] = entry->second;
    tokens_[entry->second] = {.is_special = false,
                              .text = std::string(1, static_cast<char>(byte)),
                              .is_byte_fallback = true};
  }
  for (TokenId id = 0; id < std::ssize(tokens_); ++id) {
    Token& token = tokens_[id];
    if (token.is_special || token.is_byte_fallback ||
        !piece_ids.contains(token.text))
      continue;
    // Some added tokens are listed with their plain text, which no merge forms.
    const absl::StatusOr<std::string> bytes = DecodePiece(token.text);
    if (token.is_added && !bytes.ok()) continue;
    RETURN_IF_ERROR(bytes.status());
    token.text = *bytes;
    merge_table_.AddPiece(*bytes, {id});
    if (is_byte_level_ && bytes->size() == 1)
      byte_tokens_[static_cast<uint8_t>(bytes->front())] = id;
  }
  for (int byte = 0; byte < kByteValueCount; ++byte) {
    if (byte_tokens_[byte] >= 0 || !IsRequiredByte(byte)) continue;
    return absl::InvalidArgumentError(fmt::format(
        "vocab must have an ordinary token for the byte 0x{:02X}", byte));
  }
  return absl::OkStatus();
}

absl::Status JsonTokenizer::ReadMerges(const json::array& merges,
                                       const PieceIds& piece_ids) {
  bool has_pair = false;
  for (int rank = 0; rank < std::ssize(merges); ++rank) {
    const json::value& merge = merges[rank];
    std::string left(GetJsonString(merge, "/0"));
    std::string right(GetJsonString(merge, "/1"));
    const std::string_view line = GetJsonString(merge, "");
    if (const size_t space = line.find(' '); space != std::string_view::npos) {
      left = line.substr(0, space);
      right = line.substr(space + 1);
    }
    if (left.empty() || right.empty() || FindJson(merge, "/2") != nullptr)
      return MakeUnsupportedError("the merge", merge);
    for (const std::string& piece : {left, right, left + right}) {
      const auto entry = piece_ids.find(piece);
      if (entry == piece_ids.end()) {
        return absl::InvalidArgumentError(
            fmt::format("merges[{}] needs the token {}, which is not in vocab",
                        rank, QuoteToken(piece)));
      }
      if (tokens_[entry->second].is_byte_fallback)
        return MakeUnsupportedError("a merge of a fallback byte", merge);
    }
    ASSIGN_OR_RETURN(const std::string left_bytes, DecodePiece(left));
    ASSIGN_OR_RETURN(const std::string right_bytes, DecodePiece(right));
    // The result may be a special token, to which no text encodes.
    if (merge_table_.FindPiece(left_bytes + right_bytes) == nullptr) continue;
    merge_table_.AddPair(left_bytes, right_bytes, static_cast<float>(-rank));
    has_pair = true;
  }
  return has_pair ? absl::OkStatus()
                  : absl::InvalidArgumentError("merges must not be empty");
}

absl::Status JsonTokenizer::ReadPostProcessor(const json::value& processor) {
  const std::string_view type = GetJsonString(processor, "/type");
  if (type == "ByteLevel") return absl::OkStatus();  // It only changes offsets.
  const json::array& parts = GetJsonArray(processor, "/single");
  if (type != "TemplateProcessing" || parts.empty() ||
      FindJson(parts.back(), "/Sequence") == nullptr)
    return MakeUnsupportedError("the post_processor", processor);
  for (const json::value& part : std::span(parts.data(), parts.size() - 1)) {
    const std::string_view name = GetJsonString(part, "/SpecialToken/id");
    const json::value* entries = FindJson(processor, "/special_tokens");
    const json::value* entry =
        entries != nullptr && entries->is_object()
            ? entries->get_object().if_contains(std::string(name))
            : nullptr;
    const TokenId id = FindSpecialToken(name);
    if (id < 0 || entry == nullptr ||
        GetJsonArray(*entry, "/ids") != json::array(1, id)) {
      return absl::InvalidArgumentError(fmt::format(
          "the post_processor's {} must be a special token, and have its id",
          QuoteToken(name)));
    }
    prompt_prefix_.push_back(id);
  }
  return absl::OkStatus();
}

TokenId JsonTokenizer::FindAddedToken(std::string_view name) const {
  const auto entry = added_ids_.find(std::string(name));
  return entry == added_ids_.end() ? -1 : entry->second;
}

TokenId JsonTokenizer::FindSpecialToken(std::string_view name) const {
  const TokenId token = FindAddedToken(name);
  return token >= 0 && tokens_[token].is_special ? token : -1;
}

std::vector<TokenId> JsonTokenizer::Encode(std::string_view text,
                                           bool is_first) const {
  std::vector<TokenId> output;
  const auto split = [&](const AddedTokens& added, std::string_view source,
                         const auto& encode) {
    if (source.empty()) return;
    if (!added.splitter) return encode(source);
    added.splitter->Split(source, [&](std::string_view part, bool is_match) {
      is_match ? output.push_back(added.ids.at(std::string(part)))
               : encode(part);
    });
  };
  split(raw_tokens_, text, [&](std::string_view raw) {
    split(normalized_tokens_, Normalize(raw), [&](std::string_view part) {
      AppendWords(ConvertSpaces(part, is_first && output.empty()), splitters_,
                  output);
    });
  });
  return output;
}

std::string JsonTokenizer::Normalize(std::string_view text) const {
  return applies_nfc_ ? NormalizeToNfc(text) : std::string(text);
}

std::string JsonTokenizer::ConvertSpaces(std::string_view text,
                                         bool is_first) const {
  std::string result(text);
  if (has_space_symbol_) absl::StrReplaceAll({{kSpaceSymbol, " "}}, &result);
  const bool needs_space =
      space_prefix_ == SpacePrefix::kIfAbsent ||
      (space_prefix_ == SpacePrefix::kFirstIfAbsent && is_first);
  if (space_prefix_ == SpacePrefix::kAlways ||
      (needs_space && !result.starts_with(' ')))
    result.insert(result.begin(), ' ');
  return result;
}

void JsonTokenizer::AppendWords(std::string_view text,
                                std::span<const TextSplitter> splitters,
                                std::vector<TokenId>& output) const {
  if (splitters.empty()) return AppendWord(text, output);
  splitters[0].Split(text, [&](std::string_view part, bool /*is_match*/) {
    AppendWords(part, splitters.subspan(1), output);
  });
}

void JsonTokenizer::AppendWord(std::string_view word,
                               std::vector<TokenId>& output) const {
  if (const MergeTable::Entry* entry =
          ignores_merges_ ? merge_table_.FindPiece(word) : nullptr)
    return output.push_back(entry->token);
  // Like `tokenizers`, this drops the bytes that a vocabulary omits.
  std::string bytes(word);
  std::erase_if(bytes, [this](uint8_t byte) { return byte_tokens_[byte] < 0; });
  for (const std::string_view piece : merge_table_.SplitIntoPieces(bytes)) {
    if (const MergeTable::Entry* entry = merge_table_.FindPiece(piece)) {
      output.push_back(entry->token);
    } else {
      for (const uint8_t byte : piece) output.push_back(byte_tokens_[byte]);
    }
  }
}

}  // namespace moeserve
