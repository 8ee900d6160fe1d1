# `minimum: 0` turned 2e-5 into 2.0

**Found by** the tester of public reports, a model.

**Symptom.** A number with a bound lost its exponent and its seventh decimal. Any number lost its digits after the 15th or 16th.

**Cause.** A bounded number was a scaled 64-bit integer, and the limits that end a seeded model's numbers applied to all models.

**Fix.** A `DECIMAL` node checks any spelling with exact arithmetic. [The design](../../design/grammar-completeness.md) has the one restriction.

**Cost.** An integer can be written as `3.0` or `1e3`, which JSON Schema allows and some decoders refuse.

**Tests.** `DecimalStateTest`, `RandomSchemasTest`.
