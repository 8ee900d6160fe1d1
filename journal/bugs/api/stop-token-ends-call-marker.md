# A stop token inside a text marker lost the call

**Found by** the third clients tester, a model.

**Symptom.** With the id of `<`, `_` or `>` in `stop_token_ids`, Granite's output ended inside `<tool_call>`, with `stop` and without a call. [Stop strings](stop-string-matches-call-marker.md) did not do that.

**Cause.** The decoder ended at a stop token before the marker finder saw it.

**Fix.** A stop token that lies wholly within a possible marker is deferred. If the calls start, it is dropped; otherwise the text ends where that token began. A token that is the whole marker still stops at once,
since listing it can only mean that. A request with a grammar of version 0 keeps its old ending.

**Cost.** Where the marker turns out to be text, the output ends up to a marker's length later. Those tokens have no text, and are billed, as after a stop string.

**Still open.** `min_tokens` excludes the stop tokens from the first tokens of free text, so together with a stop token of the marker it prevents the call. The sampler would have to allow a token that may
then turn out to be a stop before `min_tokens`. `test_min_tokens_does_not_suppress_a_text_marker` is expected to fail.

**Tests.** `OutputDecoderTest.StopTokenAppliesToAMarkerOnlyOnceItIsText` and `test_stop_token_does_not_end_a_text_marker`.
