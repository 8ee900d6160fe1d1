# With `tie_word_embeddings`, a distinct `lm_head.weight` was discarded

**Found by** the dependencies tester, a model.

**Symptom.** None of 12 greedy tokens equalled those of the model with its own head, which `transformers` 5 uses.

**Cause.** The setting selected the embeddings, and the head was exempt from the check for unused tensors.

**Fix.** A stored head is always used, and the exemption is deleted.

**Tests.** `test_settings_have_their_meaning_in_transformers`.
