# An answer that quoted `<tool_call>` became a call

**Found by** the clients tester, a model.

**Symptom.** Asked to summarize a sentence about the tag, Granite called `delete_file`, in 5 of 5 such questions.

**Cause.** The last byte of a text marker started the grammar, which then required a call.

**Fix.** The calls start with the two bytes after the marker, `[{`. A quoted marker and `<tool_call>[]` stay text.

**Failed attempt.** That alone returned 1 of 17 calls as content, because Granite sometimes omits the `[`. A token that follows the marker with other JSON punctuation is now drawn again from the format's text.

**Cost.** A call whose model writes a token of only whitespace right after the marker is content.

**Tests.** `GrammarMatcherTest.RedrawsATokenThatMisspellsTheOpeningOfACall`, `TextMarkerFinderTest.QuotedMarkerAndEmptyListStartNoCall`, `test_text_marker_starts_calls_only_where_the_grammar_allows_them`.
