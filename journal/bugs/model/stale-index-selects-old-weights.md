# A stale shard index took precedence over `model.safetensors`

**Found by** the dependencies tester, a model.

**Symptom.** A directory with old shards and a newer single file imported the old weights: none of 12 greedy tokens was the new model's.

**Cause.** `ListShards` tried the index first, and `transformers` tries the single file first.

**Fix.** The same order.

**Tests.** `test_single_file_takes_precedence_over_a_stale_index`.
