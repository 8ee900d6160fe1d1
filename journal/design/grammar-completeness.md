# A grammar that masks only invalid outputs

## Problem

The first grammar allowed a narrow subset of the valid texts, and its tests asked only whether an output was valid. When a mask removes a trained model's
next token, the model writes something else that is valid: other keys, numbers, URLs and calls, all with 200. A seeded model cannot show that.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Requests of 0.8.0 | New node kinds beside the old ones, which keep their meaning, and a `version`. Every new grammar has a node that 0.8.0 refuses | Compiling again on a resume: the schema is not stored, and the tokens would change |
| A keyed repeat across the upgrade | A record with an older grammar is compared by everything but the grammar, and answered with its own | The body hash alone covers the compiled grammar, so every such retry got 409. The price: for those records, a reused key with only another `response_format` gets the first answer |
| Keys that a schema allows but does not list | After the required ones, and beside `properties` only if the schema asks for them | Anywhere: a model that has not seen the schema would never reach a required key. By default: [Granite replaced optional keys with its own](../bugs/api/masked-model-drifts.md). The price is that `",` is masked after the last key, and the string can continue |
| A string that must differ from earlier keys | The precomputed mask of plain tokens, and then a check of the tokens along the earlier keys | A walk of the whole vocabulary at the start of each key |
| Escapes in keys and in an `enum` | A binary search of the sorted values by decoded character | An automaton of the values, which would be several times the size of a large `enum` |
| Numbers | Exact arithmetic on the digits so far. Only two exponents need a check, since ten times a valid multiple is a multiple | An automaton, which has no `multipleOf` with exponents |
| An invalid integer such as 2.5 | Masked at the point, which also masks `8.1e9` and `3.0` | Every spelling, or only scientific notation: Granite was then forced to add an exponent, and paid 2.5e50 for 2.5 euros. Masking only the `5` turned 8.1 billion into `8.0` |
| A model whose own token is masked | Draw without a mask first, and on a miss draw again without whitespace, escapes and further digits | One draw from the whole mask. In 22 prompts without the schema, Granite wrote 64 bytes of whitespace in every gap, `"t\u0069\u0074…"` for a key, and `-0.000…` until `max_tokens`. The comparison of valid answers could not show that |

## Results

`RandomSchemasTest` checks both directions on 500 schemas in CI, and passed once with 30,000.

Granite 3.1 1B-A400M at temperature 0, on 25 records in four modes (`test_trained_constraints.py`):

| Mode | Valid without the constraint | Changed by 0.8.0 | Changed now |
|---|---|---|---|
| `json_object` | 25 | 25 | 0 |
| A schema with required properties | 18 | 10 of the 17 that it accepted | 0 |
| A schema with optional properties | 18 | 16 of 17 | 0 |
| One tool | 25 | 14 of 23 | 1, which loses an unlisted key; 4 while the name had to be first |

`build/grammar_benchmark`, CPU time in µs, the range of three alternated runs on a loaded machine:

| | 0.8.0 | Now |
|---|---|---|
| Mask of a record, 8,000 and 152,000 tokens | 11 to 12; 18 to 19 | 20 to 22; 22 to 24 |
| Mask of `json_object` | 26 to 29; 31 to 35 | 56 to 72; 75 to 82 |
| Mask in a pattern's loop, 152,000 tokens | 10 to 14 | 15 |
| Compiling the record | 13 to 16 | 24 to 29 |
| Compiling `format: email` | 870 to 960 | 230 to 250 |
| Compiling 5,000 properties | 12,200 to 16,200 | 14,300 to 19,800 |

Goodput in tokens/s, with `standard` on 4 cores of a machine whose load average was near 120, 12 closed-loop clients and 12 s a run, alternated:
`chat` 653, 607 and 459; `structured` 561, 714 and 746. The worst pair gives 86% and the means 118%, so the noise exceeds the difference.
A mask adds about 10 to 50 µs to the several milliseconds of CPU time that a token took in those runs.
