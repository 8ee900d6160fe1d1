# A burst exceeds a tenant's limits (open)

**Known from** earlier test runs: 662 KiB of stored prompts against a limit of 200, and up to twice `max_streams` for rapid resumes or simultaneous admissions.

**Cause.** An accept reads the payload total of the last maintenance, up to 2 s old. Gateways admit from replicated quotas, and lend a slot to a takeover.

**First attempt.** The query that would add the tenant's pending `payload_changes` was timed with a new index, among 20,000 rows and on a busy machine. It took 7 µs
without pending rows, and 246 µs with 2,400, which the largest tenant has at 5,000 requests/s. The present check takes 4 µs. That cost grows with the square of
a tenant's rate, and concurrent accepts would still miss each other, so it was not kept. No change to the stream slots or the buckets was built.

**Fix, for stored prompts.** That query runs only within 1 GiB of the limit, once for each tenant of a batch, and reads at most 5,000 rows. The requests of a batch count
one by one, and an array as a whole. Batches that other gateways commit at the same moment still miss each other.

**Tests.** `test_burst_between_two_maintenance_runs_keeps_the_limit` and `PayloadLimitCountsEachRequestOfABurstAndWholeArrays`.

**Still open: rapid resumes.** A resume has its own slot from its admission until the earlier owner gets its notice. Passing the slot on needs the takeover's result, which follows the admission. Limiting each request to one
such overlap a second lowers only the average, and refuses honest resumes. Delaying the replay until the earlier slot is free bounds the generating streams, but not the connections, and adds up to 2 s to a resume from a frozen gateway.
Neither was built. `test_resume_takes_no_second_slot_before_its_takeover` is an expected failure. [A starting gateway](starting-gateway-has-full-bucket.md) is fixed.

**Second attempt, for rapid resumes.** A prototype passed the slot on at the admission: a resume that exceeded `max_streams` superseded its request's owner on the same gateway at once. With `max_streams` = 1, a resume whose
`starting_after` was past the end got its 400, and had by then ended the healthy stream after 1 of 600 tokens; without the prototype that stream completes. The expected failure, which freezes the ledger, also still failed.
An owner on another gateway would need a further message. The prototype was dropped: only the takeover shows that a resume is valid, so until then either both have a slot, or a refused resume harms a stream.
