# An escaped emoji became a Korean syllable

**Found by** the API tester, a model.

**Symptom.** Granite copied `\ud83c\udf89` as `\ud070`, in 6 of 6 texts.

**Cause.** The string's state had no surrogate pairs, so only U+D000 to U+D7FF could complete `\ud`. Keys, values of an `enum` and the strings of a set allowed no optional escape at all.

**Fix.** One `CharacterDecoder` serves all of them, with pairs. All 6 answers now equal the unconstrained ones. The tester's script still exits with 1, because it expects the emoji, which the model omits by itself in 2 of the 6; a copy that expects the unconstrained text exits with 0.

**Cost.** Part of the mask's time in [the design](../../design/grammar-completeness.md).

**Tests.** `SchemaCompilerTest.AllowsSurrogatePairs`, `RandomSchemasTest.EveryValidInstanceIsAccepted`.
