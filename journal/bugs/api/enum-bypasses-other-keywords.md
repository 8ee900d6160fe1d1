# An `enum` bypassed `format` and `uniqueItems`

**Found by** the tester of public reports, a model.

**Symptom.** A `date` was `"never"`, and a set had both `1` and `1.0`.

**Cause.** The filter of an `enum` did not apply `format`, and values were compared by their text.

**Fix.** It applies all keywords of strings and numbers. Sets, `const` and the branches of `oneOf` compare a canonical form.

**Cost.** An `enum` with a `format` compiles that format's automaton.

**Tests.** `SchemaCompilerTest.FiltersEnumsByTheOtherKeywords` and `SetHasDistinctElementsInAnyOrder`.
