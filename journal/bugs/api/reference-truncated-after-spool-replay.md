# A reference resolved to a truncated answer after a gateway's crash

**Found by** the escrow tester, a model. A gateway was killed after 150 tokens of a Responses stream, and its restart replayed the spool. A next turn with an `item_reference` got 200 with 1 of those tokens in its prompt.

**Cause.** `DecodeAnswer` detects missing tokens by comparing them with the billed count. A spool's count of a running request is only recorded, and is billed when the lease expires, 12 s later.

**Fix.** A lookup with the payload, which no API response shows, counts the reported tokens too. The reference then gets the documented 400, also on gateways of 0.8.0. A new column would have changed the result type under running gateways.

**Open.** That 400 ends a conversation whose client sends only references. The gateway would have to generate the missing tokens again, under the tenant's quota, and store them. That was not built;
the expected failure is `test_reference_resolves_after_a_spool_has_reported_later_tokens`.

**Cost.** None. **Test.** `test_reference_is_refused_once_a_spool_has_reported_later_tokens`.
