# `/health` ignores the connection for lookups (open)

**Found by** the core tester, a model. PostgreSQL admitted no new connection, and a gateway lost only the one for lookups. Keyed requests, cancels and prompts of 64 tokens got 503, while `/health` stayed 200.

**Cause.** Health depends on the lease, the writes and failed accepts. These requests fail before their accept.

**Option, not built.** Counting failed lookups would let one tenant's slow lookups take gateways out of the load balancer. Only failures to connect should count, and `postgres::Worker` does not report them.

**Test.** `test_a_gateway_whose_lookups_keep_failing_is_unhealthy` is an expected failure.
