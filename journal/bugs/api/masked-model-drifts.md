# A wider grammar let Granite drift into wrong values

**Found by** the grammar tester, a model, before the grammar's version 1 was released. Release 0.8.0 answered these requests correctly.

**Cause.** The schema is not in the prompt, so the mask is how a model learns it. Each of these valid spellings postponed the mask until only a wrong value was left.

| Symptom | Fix |
|---|---|
| Invented keys replaced optional properties, or followed the required ones until `max_tokens` | Beside `properties`, other keys need `additionalProperties` |
| 70 percent in [0, 1] became `70e-5`, and 3e-4 became `-0.000` | A number starts like a valid one without an exponent, and has no sign with a minimum of 0. The second draw removes exponents first |
| The integer 8.1 billion became `8.0` | An integer has no point, and the second draw after a point keeps the digits 1 to 9 |
| 03/05/2026 became the year 326, and order 4711 `ORD-1111` | No year before 1000. The second draw in a pattern removes escapes |
| `www.python.org:downloads` | A `uri` without a `pattern` has a common scheme |

**Failed attempts** for integers. Keeping digits after any masked token turned the year 2010 into 20100000… until `max_tokens`. Keeping `0` after a point turned 19.0 into 190,
and keeping whitespace turned $12.50 into 12 cents.

**Cost.** Those valid outputs are masked, as in 0.8.0; `docs/structured-output.md` lists them. An integer of 2.5 can become 2500, as in 0.8.0.

**Still open.** With `maximum: 1`, Granite writes 2e-5 as `1e-5` (0.8.0: 0.0002), since the mask cannot tell its `2` from that of 25 percent.
[An attempt](copied-number-loses-exponent.md) was undone. `test_number_may_exceed_its_maximum_before_its_exponent` is expected to fail.

**Tests.** `AllowsUnlistedKeysOnlyIfTheSchemaAsksForThem`, `RareStartOfAFormatNeedsAnotherKeyword`, `MasksDigitsThatOnlyAnExponentMakesValid`, `SecondDrawDoesNotPostponeTheDecision`.
