# The second draw cut numbers, blocked escapes and reordered keys

**Found by** the fourth clients tester, a model, on Granite. Release 0.8.0 answered these requests correctly.

| Symptom | Cause | Fix |
|---|---|---|
| 15,500 as an object's last value became 15 | After any masked token but a few listed ones, the [second draw](second-draw-changes-numbers.md) removed all that continues a number | Outside an array, a comma keeps the digits that beat every end of the number |
| 4.5 × 10^-3 became 4.5 | The same | After a multiplication sign, as after `-`, the model chooses from the whole mask |
| A pattern that needs a quote or a tab ran to `max_tokens` | Every backslash was removed | Where only such a character leads closer to the pattern's end, only `\u` is |
| An `enum` could not continue with a space alone | Its values did not count as strings | They do |
| With one optional property, `answer` preceded `reasoning` in 10 of 12 tasks | Any order is valid then. The model started a key of its own, and the second draw guessed among the schema's | It takes the first missing required key. A valid key that the model starts by itself stays |

Whitespace now stays inside a number, because it ends the number. It is how Granite usually does that, and removing it had favored the digits.

**Result,** at temperature 0, on 50 facts in four modes that were written for this fix:

| Facts | Tasks | 0.8.0 | Before | Now |
|---|---|---|---|---|
| A computed number above 1,000 | 60 | 24 | 11 | 18 |
| A power of ten | 28 | 21 | 13 | 20 |
| One number among several, or with a unit | 112 | 99 | 105 | 105 |

The 180 tasks of [the masked point](masked-point-scales-integer.md) still have 138 right values, and the cases of all earlier testers pass.

**Failed attempt.** Keeping every digit after a comma in an object, as 0.8.0 did. "128 GB, 8 GB RAM" then became 128 with zeros until `max_tokens`: the model wanted a further key, and `0` was 0.4 above `}`.
A real separator's digit was 5 or more above it, so an object needs a margin of 2. That margin was chosen on the tasks above, and changed two of them.

**Two defects of the first version,** found by a tester of it, a model. It left the whole mask after every masked word, so a bare number before a unit (12kg) got zeros until `max_tokens` in 13 of 60 tasks.
And it kept the backslash wherever a tab could follow, so a pattern with `\s` filled 16 of 56 strings with `\u00a0`.

**Rejected.** Ordering the required keys in the grammar would mask answers that are valid without it. Removing the second draw's rules would restore the whitespace, escapes and zeros [that they prevent](../../design/grammar-completeness.md).

**Cost.** A masked word ends a number, so a bare `integer` for "8 billion" is 8; 0.8.0 was right in 1 of 8 such tasks. An object with required and optional keys sets a bit for each required one when it opens.

**Still open.** A model that copies `08` writes 0, as in 0.8.0. The `0` is valid, and the mask learns only from the next token that it was a leading zero. Accepting such zeros and omitting them from the text
would make the text differ from the tokens, their logprobs and the next turn's prompt, so it was not built. `test_leading_zero_does_not_end_an_integer` is expected to fail.

**Tests.** `NumberContinuesOnlyAfterASeparatorOrAFactor`, `SecondDrawKeepsWhatAStringNeeds`, `SecondDrawSelectsTheNextRequiredKey`, `SecondDrawKeepsDigitsAfterACommaOnlyOutsideArrays`.

**Also open.** A bare integer before `x` or `-year` can get further zeros, as in 0.8.0 (the tester of the last change, a model). `KnownIssueNumberGetsNoDigitInPlaceOfAFactor` is its expected failure.
