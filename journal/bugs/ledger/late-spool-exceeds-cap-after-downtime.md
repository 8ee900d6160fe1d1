# After a long downtime, a late spool exceeded a monthly cap

**Found by** the fourth operator tester, a model, before the release.

**How it showed.** The cluster was down for 12 hours once. Later, a spool returned after its grants had expired and the cap of 20,000 was spent. The month had 24,864 calls, and the next one none.

**Cause.** Only usage of a final period can move to the next month. Grants expired after the finality delay, but periods become final later by any downtime that nobody has confirmed. In between, a request was neither reserved nor deferred.

**Fix.** A grant expires only once its request's period is final.

**Cost.** A lost disk's reservations last as much longer as final periods do, until `moeserve retention --confirm-clock`.

**Test.** `GrantTest.OnlyTheOldGrantOfALostOwnerExpires`.
