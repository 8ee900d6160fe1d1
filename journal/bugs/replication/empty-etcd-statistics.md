# Empty statistics of etcd restarted the primary

**Found by** a model that repeated a ledger test on overloaded cores. In one of eight runs, the primary changed without a fault.

**Cause.** etcd could not encode an infinite value in `/v2/stats/self`, and answered with an empty body. The monitor's thread raised `KeyError`,
which stops the member.

**Fix.** The transfer of etcd's leadership waits for the next poll.

**Test.** `test_empty_statistics_of_etcd_only_postpone_the_transfer`.

**A wrong guess.** I first blamed the test, which freezes the primary to copy its disk. The member's log showed the exception.
