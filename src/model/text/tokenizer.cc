#include "model/text/tokenizer.h"

#include <algorithm>
#include <iterator>

#include "absl/strings/ascii.h"
#include "absl/strings/str_replace.h"
#include "base/file.h"
#include "base/status_macros.h"
#include "fmt/format.h"
#include "model/checksum.h"
#include "model/grammar/grammar_matcher.h"
#include "model/manifest.h"
#include "model/text/json_tokenizer.h"
#include "model/text/tokenizer_model.pb.h"
#include "model/text/utf8_decoder.h"

namespace moeserve {
namespace {

using ModelPiece = wire::TokenizerModel::Piece;

absl::Status MakeModelError(std::string_view problem) {
  return absl::DataLossError(fmt::format("{} {}", kTokenizerFileName, problem));
}

absl::Status ValidateModel(const wire::TokenizerModel& model) {
  if (model.trainer().algorithm() != wire::TokenizerModel::Trainer::BPE ||
      model.normalizer().name() != "identity" ||
      model.normalizer().add_dummy_prefix() ||
      model.normalizer().remove_extra_whitespaces()) {
    return MakeModelError("must be a BPE model that does not normalize text");
  }
  for (TokenId token = 0; token < std::ssize(kSpecialPieces); ++token) {
    if (token >= model.pieces_size() ||
        model.pieces(token).text() != kSpecialPieces[token]) {
      return MakeModelError(
          fmt::format("must have {} at id {}", kSpecialPieces[token], token));
    }
  }
  return absl::OkStatus();
}

std::string FormatByteLabel(std::string_view bytes) {
  std::string label = "bytes:";
  for (const uint8_t byte : bytes) label += fmt::format("\\x{:02x}", byte);
  return label;
}

// <s>, then the role's token, the content and </s> of each message.
ChatFormat MakeSeededChatFormat() {
  const auto make_frame = [](TokenId role) {
    return MessageFrame{{ConvertToSymbol(role)}, {ConvertToSymbol(kEosToken)}};
  };
  return {.prefix = {ConvertToSymbol(kBosToken)},
          .system = make_frame(kSystemToken),
          .user = make_frame(kUserToken),
          .assistant = make_frame(kAssistantToken),
          .tools = MakeSeededToolFormat()};
}

bool IsWord(std::string_view text) {
  return text.size() >= 3 && text[0] == ' ' &&
         std::all_of(text.begin() + 1, text.end(), absl::ascii_isalpha);
}

}  // namespace

std::string FormatBytePiece(int value) {
  return fmt::format("<0x{:02X}>", value);
}

absl::StatusOr<Tokenizer> Tokenizer::Load(
    const std::filesystem::path& model_directory) {
  ASSIGN_OR_RETURN(const ModelManifest manifest, LoadManifest(model_directory));
  const std::filesystem::path path =
      model_directory / (manifest.config.IsImported() ? kJsonTokenizerFileName
                                                      : kTokenizerFileName);
  ASSIGN_OR_RETURN(const std::string serialized_model, ReadFile(path));
  RETURN_IF_ERROR(CompareChecksums(path.string(), manifest.tokenizer_checksum,
                                   ComputeChecksum(serialized_model)));
  if (manifest.config.IsImported())
    return ParseImported(serialized_model, manifest);
  ASSIGN_OR_RETURN(Tokenizer tokenizer, Parse(serialized_model));
  tokenizer.eos_tokens_ = {manifest.config.eos_token};
  return tokenizer;
}

absl::StatusOr<Tokenizer> Tokenizer::ParseImported(
    std::string_view json_text, const ModelManifest& manifest) {
  ASSIGN_OR_RETURN(JsonTokenizer source, JsonTokenizer::Parse(json_text));
  Tokenizer tokenizer;
  SpecialTokenIds special_tokens;
  for (const auto& [is_special, text, is_byte_fallback, is_added] :
       source.tokens()) {
    const TokenId token = tokenizer.vocabulary_size();
    if (is_special) {
      special_tokens[text] = token;
      tokenizer.pieces_.push_back(
          {TokenKind::kSpecial, "",
           text.empty() ? fmt::format("<unused{}>", token) : text});
      continue;
    }
    const bool is_text = !is_byte_fallback && ReplaceInvalidUtf8(text) == text;
    const TokenKind kind =
        IsWord(text) ? TokenKind::kWord : TokenKind::kFragment;
    tokenizer.pieces_.push_back(
        {kind, text, is_text ? text : FormatByteLabel(text)});
    tokenizer.max_token_size_ =
        std::max(tokenizer.max_token_size_, text.size());
  }
  tokenizer.prompt_prefix_ = source.prompt_prefix();
  tokenizer.json_tokenizer_ =
      std::make_shared<JsonTokenizer>(std::move(source));
  tokenizer.eos_tokens_ = manifest.config.other_eos_tokens;
  tokenizer.eos_tokens_.insert(tokenizer.eos_tokens_.begin(),
                               manifest.config.eos_token);
  for (const TokenId token : tokenizer.eos_tokens_) {
    // A grammar would allow it as text, and the output would end there.
    if (token < tokenizer.vocabulary_size() &&
        tokenizer.GetKind(token) != TokenKind::kSpecial) {
      return absl::InvalidArgumentError(
          fmt::format("eos_token_id must be a special token of {}; got {}",
                      kJsonTokenizerFileName, token));
    }
  }
  if (manifest.chat_format.empty()) return tokenizer;
  ASSIGN_OR_RETURN(tokenizer.chat_format_,
                   ParseChatFormat(manifest.chat_format, special_tokens));

  return tokenizer;
}

absl::StatusOr<Tokenizer> Tokenizer::Parse(std::string_view serialized_model) {
  wire::TokenizerModel model;
  if (!model.ParseFromArray(serialized_model.data(), serialized_model.size())) {
    return MakeModelError("is not a SentencePiece model");
  }
  RETURN_IF_ERROR(ValidateModel(model));

  Tokenizer tokenizer;
  tokenizer.output_bounds_ = kSeededOutputBounds;
  tokenizer.chat_format_ = MakeSeededChatFormat();
  absl::flat_hash_map<std::string, TokenId> byte_pieces;
  for (TokenId token = 0; token < model.pieces_size(); ++token) {
    const ModelPiece& piece = model.pieces(token);
    if (piece.type() != ModelPiece::NORMAL) {
      if (piece.type() == ModelPiece::BYTE) byte_pieces[piece.text()] = token;
      tokenizer.pieces_.push_back({TokenKind::kSpecial, "", piece.text()});
      continue;
    }
    const std::string text =
        absl::StrReplaceAll(piece.text(), {{kSpaceSymbol, " "}});
    tokenizer.pieces_.push_back(
        {IsWord(text) ? TokenKind::kWord : TokenKind::kFragment, text, text});
    tokenizer.merge_table_.AddPiece(text, {token, piece.score()});
    tokenizer.max_token_size_ =
        std::max(tokenizer.max_token_size_, text.size());
  }

  for (int value = 0; value < kByteValueCount; ++value) {
    const auto entry = byte_pieces.find(FormatBytePiece(value));
    if (entry == byte_pieces.end()) {
      return MakeModelError("must have the piece " + FormatBytePiece(value));
    }
    tokenizer.byte_tokens_[value] = entry->second;
    const std::string bytes(1, static_cast<char>(value));
    tokenizer.pieces_[entry->second] = {TokenKind::kByte, bytes,
                                        FormatByteLabel(bytes)};
  }
  return tokenizer;
}

std::vector<TokenId> Tokenizer::Encode(std::string_view text,
                                       bool is_first) const {
  if (json_tokenizer_) return json_tokenizer_->Encode(text, is_first);
  std::vector<TokenId> tokens;
  for (const std::string_view piece : merge_table_.SplitIntoPieces(text)) {
    if (const MergeTable::Entry* entry = merge_table_.FindPiece(piece)) {
      tokens.push_back(entry->token);
    } else {
      for (const char byte : piece) tokens.push_back(GetByteToken(byte));
    }
  }
  return tokens;
}

TokenFilter Tokenizer::MakeFilter(
    std::shared_ptr<const Grammar> grammar) const {
  if (!grammar) return nullptr;
  return std::bind_front(
      &GrammarMatcher::ComputeAllowedTokens,
      std::make_shared<GrammarMatcher>(std::move(grammar), GetTokenIndex()));
}

const TokenIndex& Tokenizer::GetTokenIndex() const {
  std::call_once(token_index_->flag, [this] {
    std::vector<std::string> token_bytes(vocabulary_size());
    for (TokenId token = 0; token < vocabulary_size(); ++token)
      token_bytes[token] = GetBytes(token);
    token_index_->index = std::make_shared<TokenIndex>(std::move(token_bytes));
  });
  return *token_index_->index;
}

std::string Tokenizer::Decode(std::span<const TokenId> tokens) const {
  std::string bytes;
  for (const TokenId token : tokens) bytes += GetBytes(token);
  return ReplaceInvalidUtf8(bytes);
}

}  // namespace moeserve
