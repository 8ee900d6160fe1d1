# `json_object` corrupted the keys of Granite's answers

**Found by** the tester of public reports, a model.

**Symptom.** 23 of 24 answers had wrong keys, such as `.name`, or were empty.

**Cause.** The model indents its JSON, and the grammar allowed only one space after `:` and `,`. The best remaining token was an unlikely one.

**Fix.** Up to 64 bytes of whitespace with two line feeds are allowed around every JSON token.

**Failed attempt.** With that alone, a model that preferred prose filled every gap with tabs and escaped the letters of keys, up to `max_tokens`. Whitespace and optional escapes now need the model's unmasked choice.

**Cost.** Indented answers have more tokens.

**Tests.** `SchemaCompilerTest.AllowsBoundedWhitespace`, `GrammarMatcherTest.SecondDrawDoesNotPostponeTheDecision`, `RandomSchemasTest.EveryValidInstanceIsAccepted`, `test_trained_constraints.py`.
