# A blocked admin write kept its gateway from seeing a revocation

**Found by** a tester of the latest fixes, a model.

**Symptom.** While a `PUT` of an unrelated tenant waited for four imports, a key worked for 1.3 to 2.0 s after its confirmed revocation.

**Cause.** A gateway's admin writes and its polls of the tenants shared one connection, so any write that waited for a lock stopped the polls.
[Letting creations wait for imports](import-delays-revocation.md) exposed that, because every `PUT` first tried to create its tenant.

**Fix.** Admin writes have their own connection. A `PUT` of an existing name no longer tries the insert. The key now works for at most 0.1 s.

**Rejected.** Every other connection also has statements that can be slow. A permanent seventh one would have lowered the number of gateways
that an existing `max_connections` allows, so this one closes after 10 s without a write.

**Two regressions,** found by a later tester, a model. The first idle timeout of 1 s closed the connection while its attempt at a frozen standby
still ran, which delayed the next write by 0.9 s. A timeout of 10 s hid that only for a shorter `connect_timeout`, so the connection now stays open while an
attempt runs (`IdleCloseDoesNotWaitForASilentHost`). And at `max_connections`, a suspension got 503. A write whose
connection is refused now uses that of the polls, where it can delay them as before (`WriteSucceedsWhileNewConnectionsAreRefused`).

**Tests.** `BlockedWriteDoesNotDelayPolls`, `UpdateDoesNotWaitForAnImportOfNewTenants` and `IdleWriteConnectionClosesAndReopens`.

**Cost.** The first admin write after a pause opens a connection, and a `PUT` takes one more query.
