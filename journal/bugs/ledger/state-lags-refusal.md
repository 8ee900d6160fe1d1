# A tenant that was refused at its cap was still `active`

**Found by** a review of weakened tests, by a model: an immediate assertion had become a wait of 15 s.

**Cause.** Only maintenance set the state, and the admin API read the gateway's copy.

**Fix.** The denial sets the state in its own transaction, unless another holds the lock of tenants. A `GET` of a capped tenant first refreshes the gateway's copy.

**Cost.** That `GET` reads the ledger, and waits for it in the first seconds of an outage.

**Tests.** `DenialSetsTheStateUnlessThatWouldWait`, `test_state_is_cap_reached_as_soon_as_a_request_is_refused`.
