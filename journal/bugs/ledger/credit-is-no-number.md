# A credit was printed as `-4.-767199`

**Found by** the restore tester, a model, after [restores could post negative adjustments](../restore/newer-dump-misbills-requests.md).

**Cause.** `moeserve usage` formatted the quotient and the remainder of an amount separately, and rounded as if it were positive. Its CSV
output would also have escaped the minus sign as a formula.

**Fix.** The sign is formatted once, the magnitude is rounded half up, and a negative decimal number is not escaped.

**Tests.** `BillingTest.CreditCancelsItsCharge`, `ReportTest.NegativeAmountIsNoCsvFormula`.
