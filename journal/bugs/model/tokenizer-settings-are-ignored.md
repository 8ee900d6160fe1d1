# Tokens that only `tokenizer_config.json` adds were dropped

**Found by** the dependencies tester, a model.

**Symptom.** Such a token was encoded as single bytes, and its rows were cut off as padding.

**Cause.** Only `eos_token` and `chat_template` of that file were read.

**Fix.** `TokenizerSettings` reads each file that `transformers` reads. It refuses an added token or `add_prefix_space` that `tokenizer.json` lacks, and takes an end-of-sequence token from `special_tokens_map.json` too.

**Tests.** `test_bad_checkpoint_is_named_and_keeps_previous_model`.
