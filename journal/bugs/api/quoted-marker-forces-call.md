# An answer that quoted `<tool_call>` became a call

**Found by** the clients tester, a model, from a lead of the API tester.

**Symptom.** Asked to summarize a sentence about the tag, Granite called `delete_file`, in 5 of 5 such questions.

**Cause.** The last byte of a text marker started the grammar, which then required a call.

**Fix.** The calls start with the two bytes after the marker, `[{`. A quoted marker and `<tool_call>[]` stay text.

**Cost.** A call whose model writes other whitespace right after the marker is content.

**Tests.** `TextMarkerFinderTest.QuotedMarkerAndEmptyListStartNoCall`, `test_text_marker_starts_calls_only_where_the_grammar_allows_them`.
