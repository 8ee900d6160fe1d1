# Ordinary Zod and Pydantic schemas got a 400

**Found by** the tester of public reports, a model.

| Schema | Cause | Fix | Test of `SchemaCompilerTest` |
|---|---|---|---|
| A Zod tuple | `items` as an array and `additionalItems` were unknown | They are read as `prefixItems` and `items` | `ReadsTuplesOfDraft7` |
| An optional value of Zod 3 | Every `not` was refused | `{"not": {}}` equals `false`, and such a branch is dropped | `DropsBranchesAndPropertiesWithoutAValue` |
| A map with a key pattern, a size or an `enum` of keys | A map had no state | The `MEMBERS` node counts and compares keys | `ConstrainsTheKeysAndSizeOfAMap` |
| A nested discriminated union | The check of `oneOf` did not follow inner branches | It compares each pair of innermost alternatives | `SeparatesNestedUnions` |

**Cost.** The check of `oneOf` is quadratic in its alternatives, within the limit of compilation steps.
