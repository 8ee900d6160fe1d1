# The rule `repaid_history` expected tokens that a next turn did not contain

**Found by** a full test run.

**Symptom.** Three turns "paid again" for one token, with no fault near them.

**Cause.** The rule, not the bill. A paused client had read 7 events, and had handled 5 when the next turn was built from them. That turn's `cached_tokens` covered all 5, but the rule counted 7.

**Fix.** The history records how many tokens of the reply each turn contains, and the rule counts no more.

**Tests.** `test_next_turn_must_not_pay_for_its_history`.
