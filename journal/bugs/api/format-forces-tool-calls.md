# An agent with a typed output repeated its tool call in every turn

**Found by** the API tester, a model.

**Symptom.** With `tools` and a `response_format`, Granite transferred one payment five times, and 0 of 4 agents answered within five turns.

**Cause.** The first token had to start the format or a call. The model preferred prose, which was masked, and `<` was more likely than `{`. A call with a probability below 1% became certain.

**Fix.** Until the output has started content or a call, the sampler draws without a mask, and falls back to the content's tokens if the grammar lacks the result. That also covers each later token of a text marker, so an answer that only starts with `<` makes no call. All 4 agents now answer.

**Cost.** A second draw and a second mask for those tokens. With a format, a model that would write text before its call answers instead.

**Tests.** `test_format_does_not_turn_a_less_likely_call_into_a_certain_one`, `test_text_marker_starts_calls_only_where_the_grammar_allows_them`, `SamplerTest.UnmaskedTokenDecidesWhetherTheFallbackApplies`.
