#ifndef MOESERVE_MODEL_IMPORT_TOKENIZER_SETTINGS_H_
#define MOESERVE_MODEL_IMPORT_TOKENIZER_SETTINGS_H_

#include <filesystem>
#include <string>

#include "absl/status/statusor.h"
#include "base/json/json_fields.h"
#include "model/config.h"
#include "model/text/json_tokenizer.h"

namespace moeserve {

// The files that transformers reads beside a checkpoint's tokenizer.json.
class TokenizerSettings {
 public:
  // Each of the files is optional.
  static absl::StatusOr<TokenizerSettings> Load(
      const std::filesystem::path& checkpoint_directory);

  // Returns an error if the files add or change a token of `tokenizer`, or its
  // prefix space. `row_count` is the checkpoint's vocab_size.
  absl::Status CheckTokenizer(const JsonTokenizer& tokenizer,
                              int row_count) const;

  // Sets the beginning- and end-of-sequence tokens of `config`. `root` is the
  // checkpoint's config.json.
  absl::Status ReadSpecialTokens(const json::value& root,
                                 const JsonTokenizer& tokenizer,
                                 ModelConfig& config) const;

  // Empty if there is none.
  const std::string& chat_template() const { return chat_template_; }

 private:
  json::value settings_;    // tokenizer_config.json
  json::value generation_;  // generation_config.json
  // These two are null if `settings_` has added_tokens_decoder.
  json::value special_tokens_;  // special_tokens_map.json
  json::value added_tokens_;    // added_tokens.json
  std::string chat_template_;
};

}  // namespace moeserve

#endif  // MOESERVE_MODEL_IMPORT_TOKENIZER_SETTINGS_H_
