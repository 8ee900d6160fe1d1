# Tool calls lost arguments, and invented others

**Found by** the API tester, a model.

**Symptom.** With optional properties in another order than Granite's own, 4 of 4 calls lacked a stated argument, or had it appended to a string.

**Cause.** An object was a chain of nodes, so a skipped property was unreachable. Keys that the schema allowed but did not list were masked too, and with them the `",` that ends the last string.

**Fix.** A `MEMBERS` node has the set of used keys. It also ends the repeated keys of maps. The comparison on Granite then found the same mistake one level up: it writes `arguments` before `name`, and the forced name changed 4 of 25 calls, one from `grün` to `rot`. The only callable tool now has both orders.

**Not changed.** With several tools the name stays first. Arguments that are invalid for the intended tool and valid for another would otherwise force the other's name.

**Cost.** A schema whose `additionalProperties` allows other keys can get them, after its required ones. Without that keyword they [stay masked](masked-model-drifts.md).

**Tests.** `SchemaCompilerTest.AllowsAnyOrderIfAPropertyIsOptional` and `KeysOfAMapAreDistinct`, `RandomSchemasTest`, `test_qwen3_format_makes_parallel_calls_and_renders_them`, `test_trained_constraints.py`.
