# A configuration without `rms_norm_eps` was refused

**Found by** the dependencies tester, a model.

**Symptom.** An OLMoE checkpoint without that key failed to import, although `transformers` loads it. So did a `rope_scaling` of type `default`.

**Cause.** The importer required keys for which each configuration class has a default.

**Fix.** Each family has those defaults, for all settings that the tensors' shapes do not check.

## The same mistake, in the other direction

We listed each key that the four models, the masks and the cache of `transformers` 5.9 read. These were misread silently:

| Setting | Was | Is |
|---|---|---|
| `use_sliding_window: false`, outside Qwen3 | Disabled the window | Ignored, so the window limits the context |
| Qwen3's `use_sliding_window: true` without a size; `attention_chunk_size` | No limit | Limits the context, to 4,096 in the first case |
| `rope_parameters.type`, and parameters for each layer type | Ignored | Refused, as is any key there that is not understood |
| `is_causal: false`, `transformers_weights`, `configuration_files`, an `adapter_config.json` | Ignored | Refused |

A top-level key that `transformers` does not read is still ignored, since published files have many.

**Tests.** `test_settings_have_their_meaning_in_transformers`.
