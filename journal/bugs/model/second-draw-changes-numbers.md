# The second draw made numbers negative, null or short

**Found by** the third clients tester, a model, before the release. 0.8.0 answered these requests correctly.

**How it showed.** On Granite, with a schema that is not in the prompt, 22 degrees became `-2` and room 204 `null`: 6 of 30 unselected tasks. The phone number 555-1234 became 555, and 1,234,567 became 1.

**Cause.** After a masked token, the [second draw](../api/masked-model-drifts.md) removed all whitespace and all digits. Granite has no token for a space with a digit, so every positive number starts with the
token for a space. And a separator that the model copies is no wish to end the number. The test on Granite compared only answers that are valid without the constraint, which never reach a second draw.

**Fix.** One space stays if the masked token began with one and a number may start. Digits stay after `-` and `_`. After a comma outside arrays and objects nothing is removed, since it can only separate thousands.
Of 14 tasks with a comma after or inside an integer, all are right, as with 0.8.0; before, 12 were.

**Failed attempt.** At first nothing was removed after any comma. A tester of that fix, a model, showed that the last number of an array with `maxItems` then grew: 100 became 100.61, in 14 of 24 tasks.

[A later fix](masked-point-scales-integer.md) covers the digits after a masked point, and [another](second-draw-forces-an-end.md) replaced the rules for separators.

**Tests.** `SecondDrawKeepsTheSpaceBeforeADigit`, `SecondDrawDoesNotPostponeTheDecision`, and `test_numbers_are_right_without_the_schema_in_the_prompt` with Granite.
