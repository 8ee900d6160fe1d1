# A request's own quota debt could outlast its resume window

**Found by** the core tester, a model (O4). 0.6.0 and 0.7.0 have it.

**Symptom.** At 6,000 calls/s and `--resume-window=20`, a stream with 3,000 prompt tokens lost its gateway. Its resume got 429 for 44 s, and then 410. By calculation, the default
window needs a rate below 400 calls/s, or 13,000 for an array of 32 full contexts.

**Cause.** A resume waits for a positive balance, and a refusal did not extend the window.

| Option | Result |
|---|---|
| Admit a resume in debt, for N epochs | Interruption N + 1 still cannot complete. A tenant can collect interrupted requests, whose output was refunded, and resume them all at once |
| The same, but only within the request's own debt | Each resume then needs a lookup before its 429. The debt of an array, or of other streams, still outlasts the window |
| Add the request's cost, divided by the rate, to its window | It needs no write, but is an estimate, and misses the same debts |
| Keep all failed requests of a throttled tenant | One row for each tenant, but a busy tenant's prompts would never be deleted |
| **A 429 restarts the window of the request that it refuses** | Chosen. The quota is unchanged, so nothing evades it, and a client that follows the hints completes whatever the debt |

The earlier objection was that a 429 would write to the ledger. The response does not wait for the write, and a gateway sends at most two statements a second, with 128 items of each tenant.

**Wrong guess:** moving `ended_at` would be enough. In the reported case the request is still `running` at the first 429, since its lease has not expired, and the hint of 44 s exceeds the window
that starts later. So the time of the retry has its own column.

**Tests.** `tests/api/test_quota_debt.py`, for a resume and for the repeat of an array; both get 410 on 0.7.0. They replace `KnownIssueOwnDebtAllowsAResumeWithinItsWindow`, which
expected a shorter wait.
