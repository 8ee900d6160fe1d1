# `accept-data-loss` passed over a member that was still replaying

Found by the failover tester, a model. The command promoted a stale member while the newest one was `starting`, and 20 confirmed
requests were set aside with it.

## Cause and fix

A member reports no position until it has replayed its WAL, so the one with the most WAL reports last. The rule treated it like an
unreachable one. An accepted loss now waits while any member is `starting` or still a primary, and the command names that member if it times out.

## Tests and cost

`test_accepting_a_loss_waits_for_a_member_that_is_starting` and a unit test of the rule. The operator must stop a member that can never start.
