# The next turn paid again for a tool call

**Found by** the third clients tester, a model, before the release.

**How it showed.** With one tool on Granite, 288 of 370 paid tokens were cached. The excess grew with the arguments.

**Cause.** The grammar had begun to allow the arguments before the name, and other markers. The history was always rendered with the name first and the usual marker, so it differed from the output.

**Fix.** The id of such a call gets a suffix with its marker and its order, and the history follows it. Forcing the name first again would have changed valid answers, and would not have covered the markers.
A client that replaces the ids still pays for that call again, as for any edited history.

**Tests.** `test_qwen3_format_makes_parallel_calls_and_renders_them` and `test_text_marker_starts_calls_only_where_the_grammar_allows_them`.
