# A request's own quota debt can outlast its resume window

**Found by** the core tester, a model. It is open, and 0.6.0 has it too.

**Symptom.** At 6,000 calls/s and `--resume-window=20`, a stream with 3,000 prompt tokens lost its gateway. Its resume got 429 for 44 s, and then 410. By calculation, the default
window needs a rate below 400 calls/s, or 13,000 for an array of 32 full contexts.

**Cause.** A resume waits for a positive balance, and a refusal does not extend the window.

**Not built.** Admitting a resume in debt would let a tenant replay its prompts without a limit, unless gateways shared a count of each request's resumes. Extending the window would make
a 429 write to the ledger.

**Test.** `KnownIssueOwnDebtAllowsAResumeWithinItsWindow`.
