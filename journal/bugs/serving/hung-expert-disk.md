# One expert host's hung disk failed every request

**Found by** the core tester, a model, who stopped the FUSE server under one of three hosts. Every request got no token and failed
after 30 s, while all nodes looked healthy.

**Cause.** The host answered "waiting for a load" and kept answering pings. Only silence moved a call, so this wait had no deadline,
and the next batch went to the same host.

**Fix.** A call without a reply for a sixth of the expert deadline times out. While it stays unanswered, its host is the last choice
for the experts that are not warm there, in every layer; otherwise each layer would cost another 5 s. A timed-out call that does not
wait on a load makes the host the last choice for everything. The call stays outstanding, so its reply ends that state, and a single
slow host loses nothing. The log and the stream's error name the host, and `MoeserveWeightLoadsStalled` reports it.

I first designed a read timeout on the host. It would have missed a disk that crawls and compute threads that hang, and would have
failed the rows of a host that has no alternative.

**Still open: one slow disk.** Each partial reply restarts the timeout. The core tester showed that a disk of 2 to 4 MB/s, which finishes a few
rows at a time, delays a first token by 30 to 115 s. Counting from the call's start cut that to 5.9 s. But the scheduler tester, a model, then gave all
three hosts such a disk: each loaded the others' layers, and a cold start took 263 s instead of 57. Equal disks are the common case, so I undid it.
An orchestrator cannot tell the two cases apart, since the other hosts' layers are prefetched while it waits. A fix needs each host's load rate.
`RepeatsNoProgressingLoadOnEquallySlowHost` guards the second case, and `KnownIssueLeavesSlowDiskForFastOne` shows the first.
A reported load rate would not suffice either: in both tests the spare has never loaded a block, so it has no rate. Only a trial read tells them apart, and the
second test forbids a repeated load. Hosts would have to measure their disks while idle. That was not built.

**Tests.** `CallTimeoutTest`, and `test_hung_loads_move_to_another_host`, which was an expected failure.

**Cost.** Each orchestrator stalls once for 5 s. A legitimate load of over 5 s is repeated on a second host. The controller does not
move the host's layers; fallback hosts serve them.
