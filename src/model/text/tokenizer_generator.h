#ifndef MOESERVE_MODEL_TEXT_TOKENIZER_GENERATOR_H_
#define MOESERVE_MODEL_TEXT_TOKENIZER_GENERATOR_H_

#include <string>

namespace moeserve {

// Topic `t` is the ids [t * kTokensPerTopic, (t + 1) * kTokensPerTopic).
inline constexpr int kTopicCount = 32;
inline constexpr int kTokensPerTopic = 256;
inline constexpr int kGeneratedVocabularySize = kTopicCount * kTokensPerTopic;

// Returns the contents of kTokenizerFileName: a SentencePiece BPE model with
// byte fallback, no normalization and no dummy prefix. The result is the same
// on every call and machine. The special tokens come first; every topic has
// about the same number of tokens of each other TokenKind, mostly words.
std::string GenerateTokenizerModel();

}  // namespace moeserve

#endif  // MOESERVE_MODEL_TEXT_TOKENIZER_GENERATOR_H_
