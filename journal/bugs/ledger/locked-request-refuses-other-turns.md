# One locked request gave 503 to the next turns of all others

**Found by** a reviewer, a model, in the code, before the release.

**How it showed.** A session held a lock on one stream's row. A prompt that extended another running request of that gateway got 503.

**Cause.** A renewal had one delay for all writes of its gateway, and a locked write kept that growing.

**Fix.** The renewal names the locked requests, and the delay describes the others.

**Cost.** A column of `leases` and a field of the renewal. With over 64 locked requests the delay grows as before, which bounds a renewal's size.

**Tests.** `test_locked_request_delays_only_its_own_next_turn` and `RowLockTest.RenewalAgeOfAPrefixIncludesTheDelayOfItsWrites`.
