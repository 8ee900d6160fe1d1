# Tokens that only `tokenizer_config.json` adds were dropped

**Found by** the dependencies tester, a model.

**Symptom.** Such a token was encoded as single bytes, and its rows were cut off as padding.

**Cause.** Only `eos_token` and `chat_template` of that file were read.

**Fix.** `TokenizerSettings` reads each file that `transformers` reads. It refuses an added token or `add_prefix_space` that `tokenizer.json` lacks, and takes an end-of-sequence token from `special_tokens_map.json` too.

**Tests.** `test_bad_checkpoint_is_named_and_keeps_previous_model`.

## What the tester of that fix, a model, found

| Input | Was | Is | Test |
|---|---|---|---|
| `special: false` for a special token; a special token that only `additional_special_tokens` or a role names | Ignored | Refused, the second only if the model has a row for it | `test_unknown_special_token_is_refused_if_the_model_has_a_row_for_it` |
| A normalized added token whose content NFC changes | Never matched | Its content is normalized too | `test_normalized_added_token_is_matched` |
| A normalized added token with `Metaspace`, as after a plain `add_tokens` on Mixtral | Refused | Matched before the spaces are converted | The same |
