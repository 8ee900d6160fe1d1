# A stop token inside a text marker lost the call

**Found by** the third clients tester, a model.

**Symptom.** With the id of `<`, `_` or `>` in `stop_token_ids`, Granite's output ended inside `<tool_call>`, with `stop` and without a call. [Stop strings](stop-string-matches-call-marker.md) did not do that.

**Cause.** The decoder ended at a stop token before the marker finder saw it.

**Fix.** A stop token that lies wholly within a possible marker is deferred. If the calls start, it is dropped; otherwise the text ends where that token began. A token that is the whole marker still stops at once,
since listing it can only mean that. A request with a grammar of version 0 keeps its old ending.

**Cost.** Where the marker turns out to be text, the output ends up to a marker's length later. Those tokens have no text, and are billed, as after a stop string.

**Tests.** `OutputDecoderTest.StopTokenAppliesToAMarkerOnlyOnceItIsText` and `test_stop_token_does_not_end_a_text_marker`.
