# A renewal through a gateway of 0.8.0 hid its owner's late writes

**Found by** a reviewer, a model, in the code, before the release.

**Cause.** A renewal carries how far its owner's writes lag, so that a next turn waits for them. A peer of 0.8.0 relays it without that argument, whose default was zero. The next turn could then pay for those tokens again.

**Fix.** Without the argument, the lag grows by the time since the last renewal.

**Test.** `test_renewal_through_a_previous_gateway_keeps_the_write_delay`.
