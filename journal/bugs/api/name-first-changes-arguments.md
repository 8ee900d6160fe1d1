# With several tools, forcing the name first changes the arguments (open)

**Found by** the comparison of Granite's constrained and unconstrained answers.

**Symptom.** Granite prefers `{"arguments": …, "name": …}`. With four tools and the name forced first, 6 of its 11 unconstrained answers had other arguments, such as `bob@example.com` for `bob`. All called the same tools.

**Attempt.** A grammar with both orders for every tool, as for a single one. All 11 answers then equalled the unconstrained ones. But the mask allows arguments that are valid for any tool, and they then select the name:

| Request, with `deposit` (an integer up to 100) and `withdraw` (any number) | Name first | Either order |
|---|---|---|
| Deposit 50 | `deposit` 50 | `deposit` 50 |
| Deposit 500 | `deposit` 50 | **`withdraw` 500** |
| Deposit 12.5 | `deposit` 12 | **`withdraw` 12.5** |

A call of the wrong tool is worse than other arguments, so the attempt was dropped. Allowing it only for tools with disjoint keys does not remove the risk: a key that the model invents can be another tool's,
and `{}` selects a tool without required parameters. A fix must discard the arguments once the model names a tool for which they are invalid, so it needs the same rollback as [numbers](copied-number-loses-exponent.md).

**Test.** `test_arguments_may_precede_the_name_of_one_of_several_tools` is expected to fail.
