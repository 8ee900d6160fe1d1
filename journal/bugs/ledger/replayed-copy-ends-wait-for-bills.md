# After a replay of a copied spool, next turns did not wait for that gateway

**Found by** the third core tester, a model, in the code, before the release.

**Cause.** The lookup took every replayed lease for that of an exited gateway. If the file was a copy, a next turn that overtook a commit of that gateway paid for its history again, for the rest of the gateway's life.

**Fix.** A lease that is renewed 3 s or more after the replay has a live owner. The margin is for an exited gateway's last renewal, which can arrive after the replay. It costs nothing.

**Still open.** Those 3 s, and a gateway that is cut off from the ledger. Its reservations are then released too, and its cancelled requests look final. A copy has no property that tells it from the file of an exited gateway.

**Tests.** `PromptPrefixTest.OwnerThatRenewsAfterAReplayOfItsSpoolIsAwaited`. `GrantTest.KnownIssueReplayedCopyOfACutOffSpoolKeepsTheCap` and `KnownIssueReplayedCopyOfASpoolMakesNoUsageFinal` are expected failures.
