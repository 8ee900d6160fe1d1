# At a low open-file limit, idle clients made a gateway stop accepting

**Found by** the core tester, a model.

**Symptom.** With 110 orchestrators and a limit of 1,024, connection 884 and then `/health` got no response until idle connections timed out.

**Cause.** The gateway reserved an eighth of the limit for its other descriptors, however many links it had. So `accept` failed below the connection limit, and nothing was evicted.

**Fix.** That failure lowers the limit to 15/16 of the open connections, which evicts idle ones. The limit returns within a second.

**Failed attempt.** It first returned only once half of the connections had closed. After a short shortage with four streams open, the gateway then reset every new client
until those ended (the tester of that fix, a model). `test_gateway_accepts_again_after_a_shortage_of_descriptors` shows that.

**Rejected.** Counting `/proc/self/fd` takes time in proportion to the connections, on the event loop.

**Tests.** `test_idle_clients_are_closed_when_other_descriptors_exceed_their_reserve`.
