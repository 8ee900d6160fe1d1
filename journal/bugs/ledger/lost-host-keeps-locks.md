# The session of a lost `restore` or `backup` host kept its locks

**Found by** the operator and failover testers, both models.

**Symptom.** After the restore's host lost power, every request got 503 for the 180 s of the test. A dump's snapshot stayed too.

**Cause.** `psql` and `pg_dump` lacked the server-side TCP timeouts of our own sessions, so the kernel's 2 hours applied.

**Fix.** They get keepalives and a timeout: 10 s for the restore, and 60 s for a dump, which may pause while it writes its file.

**Tests.** `test_the_session_of_a_lost_host_ends`.

**Cost.** A dump whose output blocks for 60 s can fail.
