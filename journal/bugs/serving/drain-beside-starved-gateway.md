# A drain beside a starved gateway left the shared port without a listener

**Found by** the gateway tester, a model, in the change that made starved gateways leave that port.

**Symptom.** With the default `--min-drain-time`, SIGTERM of the only healthy gateway refused connections for up to 0.2 s, in 4 of 8 rounds.

**Cause.** The drain was reported at the next tick of 500 ms, and the starved gateway acted at its own next tick. The draining one leaves the port after 0.52 s.

**Fix.** A drain is reported at once, and a gateway that sheds checks its peers at each probe of its event loop.

**Test.** `test_starved_gateway_leaves_shared_port_while_another_has_capacity[drain]`. Without the fix it fails only if the ticks fall badly.
