# An accepted loss skipped a member that was starting

**Found by** the full test run, once, in `test_accepting_a_loss_waits_for_a_member_that_is_starting`. The member with the oldest WAL was promoted, and the newest one set its data aside.

**Cause.** Patroni's `GET /patroni` retries its query while the server starts, and then outlasts the request's timeout. The candidate counted that member as `unreachable`, which `accept-data-loss` waives.

**Fix.** Under that consent, an unreachable member whose `GET /liveness` succeeds counts as `starting`. Other elections treat both states alike, so they get no further request.
Remembering the last state was rejected: the candidate's log shows that it had never seen `starting`.

**Cost.** Such an election waits one more timeout for a silent host. A member whose PostgreSQL hangs delays it until Patroni's liveness fails, or the member is stopped.

**Test.** `test_accepting_a_loss_waits_for_a_member_whose_status_times_out`.
