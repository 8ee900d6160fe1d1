# A node that could not create a thread aborted

Found by the control plane tester, a model. With `RLIMIT_NPROC` lowered after the start, expert hosts died at their
next call, and a gateway at its next connection to PostgreSQL.

**Cause.** Both create threads in steady state, and `std::thread` throws. An idle expert host ends its compute threads
to free their memory, and each connection attempt has a thread per host.

**Fix.** Both do the work on the calling thread instead, and try threads again the next time. `TaskPool` does not
continue with a part of its threads: the core arbiter would hand cores to the missing workers, and count them as polling.

**Tests.** `TaskPoolTest.RunsJobsInlineWhileThreadsCannotBeCreated` and
`PostgresConnectionTest.ConnectsWhileThreadsCannotBeCreated`. `RLIMIT_NPROC` does not apply to root, so they set a
default stack size that cannot be mapped.

**Cost.** While the limit lasts, an expert host computes on one core, and a lost PostgreSQL host delays a connection
by `connect_timeout`.
