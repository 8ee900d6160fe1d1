# A next turn paid again when an outage fell between two reads

**Found by** the fault harness, once in the `autoscaling` run. A next turn arrived 46 ms before PostgreSQL restarted, while its previous turn still ran. It got 133 cached tokens, not 147.

**Cause, from the history and the code.** Its first read saw a punctual owner. The second returned after the outage, just behind a renewal that had waited for the server and so had an old delay of writes.
No read saw the lateness, so the lookup ended before the owner's checkpoint.

**Fix.** If the renewal time jumps by over 1.5 s between two reads, the wait starts again, once.

**Cost.** Such a turn waits 1 to 2 s longer after an outage. **Test.** `OutageBetweenTwoReadsNeedsAFurtherRenewal`.
