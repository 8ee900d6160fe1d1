# A next turn that got 503 used the quota

**Found by** the bills tester, a model, before the release.

**How it showed.** A turn of 3,000 new tokens was refused while its previous turn's gateway was paused. The tenant's next request got 429 with `Retry-After: 21`.

**Cause.** The prefill was charged at the admission, and nothing refunded it when the lookup of the paid prefix failed.

**Fix.** A failed lookup refunds the prefill and the tokens generated meanwhile. A first attempt only described the charge in the manual, which weakened a promise.

The other prompts of an array still kept their charge (the third core tester, a model). Now every request that is refused for a fault of the service before it is recorded gets the refund.

The tester's script still failed after that. The paused gateway woke, read the charge from a connection that had been closed before the refund, and passed its debt to the others.
So the calls now stay in the reservation until the claim, and a gateway refunds the reservations of a peer that it loses.

**Cost.** The orchestrator's work during the wait of 4 s is charged to nobody. It still holds a stream slot.

**Still open.** A 429 of the accept, at a storage limit or a cap, keeps the charge (the fourth core tester, a model). Its prefill has started by then, and a tenant can stay at such a limit, so a refund would give it unbilled work at any rate.
The gateway would have to know the limit before the admission. `test_request_that_its_accept_refuses_uses_no_quota` is an expected failure.

**Tests.** `test_refused_next_turn_uses_no_quota` and `RequestRunnerTest.CallsStayReservedUntilTheAccept`.
