# One expert host's hung disk failed every request

**Found by** the core tester, a model, who stopped the FUSE server under one of three hosts. Every request got no token and failed
after 30 s, while all nodes looked healthy.

**Cause.** The host answered "waiting for a load" and kept answering pings. Only silence moved a call, so this wait had no deadline,
and the next batch went to the same host.

**Fix.** A call that is incomplete after a sixth of the expert deadline times out. While it stays unanswered, its host is the last choice
for the experts that are not warm there, in every layer; otherwise each layer would cost another 5 s. A timed-out call that does not
wait on a load makes the host the last choice for everything. The call stays outstanding, so its reply ends that state, and a single
slow host loses nothing. The log and the stream's error name the host, and `MoeserveWeightLoadsStalled` reports it.

I first designed a read timeout on the host. It would have missed a disk that crawls and compute threads that hang, and would have
failed the rows of a host that has no alternative.

Each partial reply at first restarted the timeout. The core tester then showed that a disk of 2 to 4 MB/s, which finishes a few rows
at a time, delayed a first token by 30 to 115 s. That now takes 5.9 s. A disk that loads each layer in just under 5 s is still not left.

**Tests.** `CallTimeoutTest`, and `test_hung_loads_move_to_another_host`, which was an expected failure.

**Cost.** Each orchestrator stalls once for 5 s. A legitimate load of over 5 s is repeated on a second host. The controller does not
move the host's layers; fallback hosts serve them.
