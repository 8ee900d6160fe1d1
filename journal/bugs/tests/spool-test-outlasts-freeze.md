# A spool test could be refused on a slow disk

**Found by** the reviewer of the tests, a model, by reading. It has not failed in CI.

**Cause.** `test_killed_gateway_bills_the_acknowledged_tokens_of_running_streams` opened 16 streams in sequence while the expert hosts were frozen.
After 2 s of that, requests get 503 `no expert host is available`. With 0.25 s added to each, the ninth got it.

**Fix.** It opens them concurrently. With commits of 0.1 s, that takes 0.23 s instead of 1.66 s. The streams, limits and checks are the same.

**A wrong guess.** Admission limits were suspected. The old test passed four times on two cores with six busy loops, with AVX2 and SSE4 kernels.
