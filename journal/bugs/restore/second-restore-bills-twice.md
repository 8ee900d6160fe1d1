# A second restore billed an expired request again

**Found by** a tester of the restore fixes, a model. Another model found the other two cases by reading.

**Symptom.** A request ran in a dump, and retention had deleted its record. The first restore kept 288,920 calls; the second gave 331,504.
Two point-in-time restores did the same. So did a dump of another ledger, if the record had expired since its first restore.

**Cause.** A restore removes the running requests before the replaced ledger's `retained_since`, but rewound that bound itself, and
maintenance pauses for 15 minutes afterwards. For a dump of another ledger, it removed none.

**Fix.** The bound is kept. Another ledger's expired request is removed if the replaced ledger has added usage for its tenant and creation
time. I read the other bounds and counters: `final_time`, the start of the usage by second and the capped months were already kept, and
tenant ids and leader epochs follow the clock. The cursors of the archive and of the purge must go back with their rows.

**Test.** `test_repeated_restores_bill_an_expired_request_once`.

**Cost.** A listing warns that requests before the bound may be missing, even those that the restore has brought back.
