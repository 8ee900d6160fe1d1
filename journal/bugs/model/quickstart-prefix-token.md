# The quickstart's evaluation gave Granite a perplexity that was 27% too high

**Found by** the API tester, a model.

**Symptom.** `/tokenizer_info` had no `bos_token_id`, which left the quickstart's literal 1, Granite's `<fim_prefix>`.

**Cause.** The endpoint reported the first token of the prompt prefix, which is empty for such tokenizers. The importer also never read the id, and stored 0.

**Fix.** The importer stores the checkpoint's id, or else the end-of-sequence token, as lm-evaluation-harness does for local models. The endpoint reports it, and the quickstart reads it from there.

**Cost.** A new import of a checkpoint whose id is not 0 has another fingerprint than one by 0.8.0.

**Tests.** `test_tokenizer_info_has_a_prefix_token_that_prompts_lack`.
