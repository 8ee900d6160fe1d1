#include "model/text/tokenizer_generator.h"

#include <algorithm>
#include <random>
#include <string_view>
#include <vector>

#include "absl/strings/ascii.h"
#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"
#include "model/text/merge_table.h"
#include "model/text/tokenizer.h"
#include "model/text/tokenizer_model.pb.h"
#include "model/text/word_lists.h"

namespace moeserve {
namespace {

using Piece = wire::TokenizerModel::Piece;

constexpr size_t kTextPieceCount =
    kGeneratedVocabularySize - kByteValueCount - std::size(kSpecialPieces);

std::vector<std::string> SplitList(const char* list) {
  return absl::StrSplit(list, ' ');
}

// ASCII pieces in merge order, each of which BPE encodes as one token.
class Vocabulary {
 public:
  // Adds the merges that `text` needs, until there are kTextPieceCount pieces.
  // They rank last, so the encoding of earlier pieces does not change.
  void AddPiece(const std::string& text) {
    while (!IsFull() && merge_table_.FindPiece(text) == nullptr) {
      const auto parts = merge_table_.SplitIntoPieces(text);
      pieces_.push_back(
          parts.size() == 1
              ? text
              : text.substr(0, parts[0].size() + parts[1].size()));
      merge_table_.AddPiece(pieces_.back(),
                            {.score = -static_cast<float>(pieces_.size())});
    }
  }

  bool IsFull() const { return pieces_.size() == kTextPieceCount; }
  const std::vector<std::string>& pieces() const { return pieces_; }

 private:
  std::vector<std::string> pieces_;
  MergeTable merge_table_;
};

void AddEnglishPieces(Vocabulary& vocabulary) {
  for (char character = ' '; character <= '~'; ++character) {
    vocabulary.AddPiece(std::string(1, character));
  }
  for (const char* whitespace : {"\n", "\t", "\r", "\n\n", "\r\n"}) {
    vocabulary.AddPiece(whitespace);
  }
  for (const std::string& fragment : SplitList(kFragments)) {
    vocabulary.AddPiece(fragment);
  }
  for (std::string word : SplitList(kFunctionWords)) {
    vocabulary.AddPiece(" " + word);
    word[0] = absl::ascii_toupper(word[0]);
    vocabulary.AddPiece(" " + word);
  }
  for (const std::string& word : SplitList(kCommonWords)) {
    vocabulary.AddPiece(" " + word);
  }
  for (char letter = 'A'; letter <= 'Z'; ++letter) {
    vocabulary.AddPiece({' ', letter});
  }
  vocabulary.AddPiece("    ");
}

void FillWithInventedWords(Vocabulary& vocabulary) {
  const std::vector<std::string> part_lists[] = {
      SplitList(kOnsets), SplitList(kVowels), SplitList(kCodas),
      SplitList(kEndings)};
  // The standard specifies this engine's output, but not any distribution's.
  std::mt19937 random;
  while (!vocabulary.IsFull()) {
    std::string word = " ";
    for (const std::vector<std::string>& parts : part_lists) {
      word += parts[random() % parts.size()];
    }
    vocabulary.AddPiece(word);
  }
}

Piece MakePiece(std::string_view text, Piece::Type type, float score = 0) {
  Piece piece;
  piece.set_text(std::string(text));
  piece.set_type(type);
  piece.set_score(score);
  return piece;
}

// Returns every piece but the special ones: bytes, fragments, then words.
std::vector<Piece> BuildOrdinaryPieces() {
  Vocabulary vocabulary;
  AddEnglishPieces(vocabulary);
  FillWithInventedWords(vocabulary);

  std::vector<Piece> pieces;
  pieces.reserve(kGeneratedVocabularySize);
  for (int value = 0; value < kByteValueCount; ++value) {
    pieces.push_back(MakePiece(FormatBytePiece(value), Piece::BYTE));
  }
  float score = 0;
  for (const std::string& text : vocabulary.pieces()) {
    pieces.push_back(MakePiece(absl::StrReplaceAll(text, {{" ", kSpaceSymbol}}),
                               Piece::NORMAL, --score));
  }
  std::stable_partition(pieces.begin(), pieces.end(), [](const Piece& piece) {
    return !piece.text().starts_with(kSpaceSymbol);
  });
  return pieces;
}

}  // namespace

std::string GenerateTokenizerModel() {
  std::vector<Piece> topics[kTopicCount];
  for (const std::string_view text : kSpecialPieces) {
    topics[0].push_back(
        MakePiece(text, topics[0].empty() ? Piece::UNKNOWN : Piece::CONTROL));
  }
  int topic = 0;
  for (Piece& piece : BuildOrdinaryPieces()) {
    do {
      topic = (topic + 1) % kTopicCount;
    } while (topics[topic].size() == kTokensPerTopic);
    topics[topic].push_back(std::move(piece));
  }

  wire::TokenizerModel model;
  for (const std::vector<Piece>& pieces : topics) {
    model.mutable_pieces()->Add(pieces.begin(), pieces.end());
  }
  model.mutable_trainer()->set_algorithm(wire::TokenizerModel::Trainer::BPE);
  model.mutable_trainer()->set_vocabulary_size(kGeneratedVocabularySize);
  model.mutable_trainer()->set_byte_fallback(true);
  model.mutable_normalizer()->set_name("identity");
  model.mutable_normalizer()->set_add_dummy_prefix(false);
  model.mutable_normalizer()->set_remove_extra_whitespaces(false);
  return model.SerializeAsString();
}

}  // namespace moeserve
