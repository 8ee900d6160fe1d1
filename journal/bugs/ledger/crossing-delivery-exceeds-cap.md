# The delivery that crosses a cap exceeds it by its whole size (open)

**Found in** an earlier test run: one delivery exceeded a cap by 8,284 calls.

**Cause.** A delivery is granted whole while one call of the cap is left, so that the cap can be reached.

**Attempt.** `allocate_budget` granted only what fits, and denied the rest as `cap_reached`. With a cap of 20,000 calls on a real cluster:

| Request | Bill | Result |
|---|---|---|
| A body of 300 tokens | 0 | Generated in full, and then refused with a final "has reached its cap". The next request got 200 |
| A stream | 19,964 | Ended with `insufficient_quota`, and the tenant's `state` stayed `active` |

The cap held, but `insufficient_quota` no longer meant that it was spent, `cap_reached` was never reported, and a tenant could repeat unbilled
work without limit. That breaks two promises to tighten one, so it was not kept. It needs an error of its own, given before the generation.

**Other options,** not built. A body's length is unknown before its generation, so each breaks another promise:

| Option | Breaks |
|---|---|
| Refuse a body whose `max_tokens` does not fit | A large `max_tokens` keeps no tenant from spending its cap |
| End the body at the cap | A seed gives the same answer |
| Post the excess to the next month, as for [a late spool](late-spool-exceeds-cap.md) | A request counts in the period of its creation; every tenant that reaches its cap would start the next month in debt |

**Test.** `test_body_that_is_larger_than_the_cap_keeps_the_cap`, an expected failure.
