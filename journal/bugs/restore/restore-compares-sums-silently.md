# A restore past retention left calls unbilled without a warning

**Found by** the author of [the merge](restore-merge-rewrite.md), a model. [A later entry](two-losses-underbill-silently.md) has the present state.

**Symptom.** Two requests have 1 token each. The first reaches 5, a dump is taken, and a restore discards that. The second then reaches 9. Once their
records are past retention, a restore of that dump bills 10 tokens, not 14. It never bills too much.

**Cause.** The ledger has only the sum 10. That can be 1 + 9, which needs 4 more, or 5 + 5, which needs none. Both ledgers have the same rows, so no
merge of them with this dump is exact.

**Change.** Both kinds of restore print a warning whenever they compare sums, with the number of tenants and the time range. Equal sums count too,
since 5 + 1 equals 1 + 5.

**Rejected, without an attempt.**

- Permanent records of the requests: that is what retention deletes.
- Refusing whenever sums are compared: 5 + 5 is every ordinary old dump. Its only alternative is an empty ledger, which loses all later bills and revocations.
- Recording what each restore discards: new permanent state that both kinds of restore must carry, also through the schema of 0.6.0. It would still
  miss an accepted loss and the restores of 0.6.0, and was too large to test before the release.

**Tests.** `test_a_restore_warns_if_it_can_only_compare_sums`. `test_expired_requests_keep_the_bills_of_different_branches` stays an expected failure.
