# A nearly full primary won every election, and failed each promotion

Found by the member tester, a model. With 12 MiB free, the primary crashed, kept the leader key, and failed 16 promotions in 60 s. Its first attempt had reset both standbys,
so they could not lead without it either.

## Cause

The hook reset the standbys before a promotion that needs a new WAL segment, and nothing noticed a failed promotion.

## Fix

- The hook probes the disk before it resets or promotes. It leaves a file that the monitor deletes once there is a primary, so the next hook knows of a failure.
- Yielding at once is not enough, because Patroni lets no member race while a running one has more WAL. A candidate that cannot lead keeps the key, so the others follow it, and yields once one that can lead has
  its WAL. After a failed promotion it waits 5 s for that, and then tries again.
- A completely full member may be unable to send its WAL, as that needs a slot. So PostgreSQL does not start on a failing disk while the others can elect a successor.

Patroni's tag `nofailover` would also take a member out of the race, but it is in a file on the same disk.

## Tests and cost

`test_a_crashed_primary_that_cannot_be_promoted_yields`, the fault `failed_promotion`, and `MemberThatCannotLeadHandsOverItsWal` over the model's states. With the same fault, a standby leads after 4 s, or up to 16 s on saturated cores, with no reset.

Each election takes one more `fsync`. No member is elected while all have under 48 MiB free. Two faults together can still leave no primary until one ends: a lost primary and a completely full
standby, or a candidate that is lost between its reset and its promotion.
