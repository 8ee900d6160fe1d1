# Some of Granite's tool calls were returned as content

**Found by** the API tester, a model.

**Symptom.** After a system message, 11 of 17 outputs had `<function_call>[…]` as their content.

**Cause.** The model has two text markers, and a chat format could have one.

**Fix.** A format can list several. The built-in format gets the second when it is loaded, so stored model directories need no new import and stay readable by 0.8.0.

**Cost.** `<f` is withheld like `<t` until the next token decides it.

**Tests.** `OutputDecoderTest.GraniteFormatHasASecondTextMarker`, `TextMarkerFinderTest.FindsEachSpelling`, `test_text_marker_starts_calls_only_where_the_grammar_allows_them`.
