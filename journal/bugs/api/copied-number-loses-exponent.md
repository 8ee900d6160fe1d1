# A number that a model copied from its prompt loses its exponent (open)

**Found by** the grammar tester, a model.

**Symptom.** With `maximum: 1`, Granite turned 2e-5 into 0.0002, and 4.7e-12 into zeros until `max_tokens`. As an `integer`, 1.496e8 became 1496000000.

**Cause.** The mask decides at the `2`, before it knows whether `e-5` or the `5` of 25 percent follows. It [masked the digit](masked-model-drifts.md), and the model then miscounted zeros.

**Attempt,** in commit ab85714c. The prompt stands in for that lookahead: a number may also start like one that the prompt spells with an exponent, if that one is valid for the schema.

Granite 3.1 1B-A400M at temperature 0, on 36 records with a bounded number or an integer. 22 ask for a number in scientific notation; the others have percentages, prices or "8.1 billion", and
10 of the 36 have both kinds, 6 of them with the same first digit on purpose.

| Option | Right values |
|---|---|
| Before | 14 |
| The prompt's numbers, only for the model's unmasked token | 27. Granite often starts a string, and its second draw then had to count zeros |
| Also in a second draw, unless the masked token has a digit | 29 |
| Tried last: also in every second draw, which needs no further mask | 29 |
| Every spelling, with the nearest valid exponent forced on an invalid number | Not built: 5 percent would be 5e-1, and Granite now writes 0.05. A resumed output also does not show whether its `e` was forced |
| Generating the whole number unmasked, and discarding it if it is invalid | Not built. It alone meets the invariant, but an orchestrator would have to withhold tokens and roll back KV positions |

**Cost.** An invalid number that starts like one of the prompt can become that one: "the learning rate is 5e-5 and the warmup 5%" gives 5e-5 twice (before: 0.005 and 0.05), and so did one more record,
which was also wrong before. No record that was right became wrong. Seeded models and requests of 0.8.0 keep their tokens. A session scans its prompt once. In `grammar_benchmark`, whose prompts are empty, three alternated runs took 23 to 26 µs before and 24 to 25 µs after for a record, and 68 to 98 and 56 to 91 µs for `json_object`.

**Why it was undone.** The gateway tester, a model, showed that any unrelated number with an exponent then captured other fields, in 4 of 6 cases. "The noise floor is 7e-6. Set the volume to 70 percent"
gave 7e-6, where 0.7 had been right, and an integer price of 2.99 beside 2.5e8 became 2.5e8000. One shared first digit suffices, so logs and tool results would open most digits.
Binding the exponent to the prompt's would fix only the last case. The errors of the old bug are smaller, and a second heuristic would only move them again.

**Tests.** Two expected failures in `test_imported_tools.py`.
