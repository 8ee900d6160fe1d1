# `minimum: 0` turned 2e-5 into 2.0

**Found by** the tester of public reports, a model.

**Symptom.** A number with a bound lost its exponent and its seventh decimal. Any number lost its digits after the 15th or 16th.

**Cause.** A bounded number was a scaled 64-bit integer, and the limits that end a seeded model's numbers applied to all models.

**Fix.** A `DECIMAL` node checks any spelling with exact arithmetic.

**Still open.** An `integer` cannot be spelled 8.1e9, [nor a number up to 1 as 2e-5](masked-model-drifts.md). The first version of the fix allowed it, and Granite then turned an amount of 2.5 euros into 2.5e50: a mask must decide at the `1` or `5`, before it knows whether an exponent follows. `test_integer_may_have_a_fraction_before_its_exponent` is expected to fail.

**Cost.** An integer can be written as `1e3`, which JSON Schema allows and some decoders refuse.

**Tests.** `DecimalStateTest`, `RandomSchemasTest`.
