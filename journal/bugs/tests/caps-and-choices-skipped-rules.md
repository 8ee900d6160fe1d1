# The fault harness skipped rules for caps and choices, and excused too many quota errors

**Found by** the reviewer of changed checks, a model.

| Gap | Now |
|---|---|
| Tenants near a cap, and requests with choices, had no `silent_ending`, `never_completed` or time rules. Their clients stopped retrying with the load | All apply. A client retries until its deadline; only a reservation that outlasts the load by 45 s stops it, and only a lost spool excuses that |
| The wait for a grant was unchecked | It is at most 65 s, and ends within 5 s of the last event or fault that can have held the reservation |
| `cap_exceeded` allowed an excess equal to the largest delivery of any request, and nothing was checked during a gateway's upgrade | The excess is less than a billed delivery that can have been the last grant, in every run |
| A `rate_limit_exceeded` event was excused on any connection of a logprobs request that had two | Only on a keyed POST, after another connection got the last token. With `max_streams`, the tenant's other connections must fill its slots |

**What they showed.** Two runs with the time rules had about 200 such tenants and 21 faults. The longest wait for a grant was 12 s, in a ledger outage, and no wait outlasted its cause by 1 s.
Two defects were the harness's. It began to watch the release of idle memory only after reading every tenant's ledger. And it had no rule for the documented 503 of a follower whose request reaches the cap.

**What remains loose.** The history does not show which delivery crossed the cap, nor a tenant's balance of expert calls when a follower is throttled.

**Tests.** `test_capped_stream_waits_only_while_a_grant_is_held`, `test_quota_ends_no_stream_of_an_owner`, `test_follower_is_throttled_only_with_all_slots_taken`,
`test_catches_a_stream_that_ends_without_its_cap_error` and `test_catches_an_excess_of_the_whole_crossing_delivery`.
