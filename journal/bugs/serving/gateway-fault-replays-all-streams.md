# A gateway's own network fault of 1 s replayed all of its streams

**Found by** the design reviewer, a model: 127 to 176 moves for 170 streams, which shortened no gap.

**Cause.** A link's silence counted as a stall if any other link was healthy. A link without sessions measured no silence, and after the fault, TCP's retransmissions restored one link before the others.

**Fix.** A stall needs another link that has received a frame at least 0.2 s into the silence, and that was not itself interrupted during it. Keepalives count. Sessions that were never acknowledged still move at once, since they need no replay.

**Cost.** If all other links were interrupted too, a lost orchestrator's streams move when its connection closes, after 1.5 s instead of 0.6 s.

The same case then had no move for a silence. But with TCP's backoff, a fault of 1.1 s closes some connections at their timeout, and 70 of the 170 streams still [moved for that](gateway-fault-counts-as-loss.md).

**Test.** `StaysIfAllLinksWereSilentEvenAfterOneReturns`.
