# A lost connection with an `Idempotency-Key` took its request back from resumes

**Found by** the billing tester and the clients tester, both models.

**Symptom.** 26 resumes in a row ended with `request_superseded` during their replay, and a resumed stream ended when an expert host paused for 4 s.

**Cause.** A superseded connection with a key took the request back after 2 s without progress, even if it could deliver nothing itself.

**Fix.** It takes a running request back only if its client has acknowledged every byte, keep-alives included, and it has a token to send. The first condition
also applies to a failed request, where it could race with the next resume.

**What remains.** A non-streamed connection sends nothing before its body, so it cannot be seen to be lost, and can supersede a stalled resume. Its client's
documented retry is a keyed POST, which pauses instead of failing.

**Test.** `PausedConnectionTest`.

**Cost.** A paused repeat whose client reads slowly continues only once that client has caught up.
