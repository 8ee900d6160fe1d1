# An integer field turned 21.5 into 215

**Found by** the third clients tester, a model. Release 0.8.0 wrote 21 there, but 1999 for 19.99.

**Cause.** The point of an `integer` is masked. The [second draw](second-draw-changes-numbers.md) then kept the digits, for the sake of "8.1 billion", and removed whitespace. All of its candidates are
improbable, often below 1e-4, and the first digit of the fraction was usually the best. In a `uniqueItems` array, the second draw did not know that it was in a number at all.

**Fix.** The masked point says that the integer part has ended. A digit overrules that only if the model considers it by itself: its logit must be at most 3.5 below the point's, which is 3% of the probability.
The rule reads only the logits of its own position, so a resume and the reference draw the same token.

That threshold came from 96 tasks on Granite 3.1 1B-A400M. Where the answer had a fraction, the best digit was at least 3.6 below the point. Where the model was converting, as from 3.4 million or from 2.5 km to meters,
it was 0.4 to 3.1 below, with one exception at 5.4.

**Result,** at temperature 0 on 45 other facts, which were not run before the rule was fixed. Each was asked with a format of one and of two properties, with a bare `integer`, and with a tool. A value within 1 of the true one is right.

| Facts | Tasks | 0.8.0 | Before | Now |
|---|---|---|---|---|
| A fraction: 87.3%, 27.40 pounds | 104 | 35 | 37 | 93 |
| A scale: 1.4 billion, 7.2e6 | 32 | 14 | 12 | 12 |
| Another unit in the key: cents, `timeout_ms` | 24 | 16 | 16 | 13 |
| Integers, also with a point between thousands | 20 | 20 | 20 | 20 |
| All | 180 | 85 | 85 | 138 |

**Cost.** Dropping the point was right by accident for cents: 49.95 euros is now 49, unless the model converts it. The three such losses had a bare `integer`, so the model never saw the unit. With a bare `integer`,
1.4 billion is 1 and 4.5 billion is 4, which 0.8.0 had right, and which were 14 and 4500 before. A tester of this fix, a model, found a larger loss: in English text, a point between thousands (24.990 €) is as certain as that of a fraction, and 18 of 40 such values are right (0.8.0: 38; before: 37).
In four other languages all 40 are, and of that tester's 40 fractions 37 are (0.8.0: 21; before: 9). One position's logits cannot tell the two apart, and fractions are more common, so the rule stays.
It adds one comparison for each digit token of a second draw.

**Still open.** Of the 11 wrong fractions, 8 had a digit within the threshold (6.25 became 625 in a call), and in 3 the model wrote another number by itself. In an array with a single value, Granite takes the comma that ends the integer
for a decimal comma, as in 0.8.0: 92.5 becomes `[92, 5]`. Lists of several values were right in 12 of 14 tasks (before: 7; 0.8.0: 9).
The rule does not help `8.1e9`, [`2e-5` with a maximum](../api/copied-number-loses-exponent.md) or [arguments before the name](../api/name-first-changes-arguments.md), where a later token decides whether the masked one was valid.

**Rejected.**

| Option | Why |
|---|---|
| No digit after a masked point | 3.4 million would be 3, and 2.5 km 2 meters, where the model considers the right digit |
| The same threshold after a masked `-` or `,` | The right digit of an ISBN or of 1,234,567 is 5 to 11 below the separator |

**Tests.** `test_point_between_thousands_does_not_end_an_integer` is expected to fail. The fix is shown by `MaskedPointEndsAnIntegerUnlessADigitIsLikely`, `test_masked_point_ends_an_integer_unless_a_digit_is_likely`, and with Granite `test_numbers_are_right_without_the_schema_in_the_prompt`.
