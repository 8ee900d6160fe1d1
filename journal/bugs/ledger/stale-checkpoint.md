# A checkpoint could be 1.6 s old, against a promised 1 s

**Found by** a model that compared the documents: they gave a read interval of 0.7 s and a checkpoint interval of 0.9 s.

**Symptom.** A client delayed its acknowledgements, and the expert host was paused 40 times. In 9 pauses, the last token reached the
ledger over 1 s after the client, and at worst after 1.47 s. Losing the gateway and its disk then would have left it unbilled.

**Cause.** The two intervals added up. In a pause, only the next tick reads the last acknowledgement. A checkpoint with the older count could
go out just before that, and start a new interval.

**Fix.** The interval starts at the last report that the checkpoint includes. The worst of 40 pauses then took 0.91 s.

**Rejected.** Shortening both intervals to a sum of 1 s would nearly double the ledger's writes.

**Tests.** `CheckpointTest.IntervalStartsWhenTheWrittenTokensWereReported`. `CheckpointsOfEveryTokenArePaced` now counts its 800 ms from the same point.

**Cost.** By calculation, intervals are shorter by half a token gap: 3% more checkpoints at gaps of 50 ms, and 8% at 120 ms.
