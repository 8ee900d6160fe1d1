# A `$ref` below an embedded `$id` gave an invalid output

**Found by** the tester of public reports, a model.

**Symptom.** 8 of 8 outputs had the type of the root's definition with the same pointer.

**Cause.** Every pointer started at the root.

**Fix.** It starts at the nearest enclosing `$id`. If that schema lacks the target, the root is still tried, so no accepted schema is now refused.

**Cost.** One more walk of the schema.

**Test.** `SchemaCompilerTest.ResolvesAReferenceInItsOwnResource`.
