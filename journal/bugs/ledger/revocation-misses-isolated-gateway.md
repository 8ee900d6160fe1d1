# A revocation does not reach a gateway that is wholly cut off (open)

**Found by** a model that compared the documents: a revocation ends requests within 1 s, but such a gateway keeps its last keys.

**Symptom.** The gateway refuses new requests and resumes, but continues the key's streams, and still lists models for it.

**Cause.** Changes of keys reach a gateway only from PostgreSQL, or through a peer that reaches it.

**Not fixed.** A gateway that reaches neither cannot tell whether a revocation was committed or PostgreSQL is down. To keep the 1 s, it would have to
end every stream in both cases, but tokens must keep flowing in an outage. Relaying through orchestrators would leave the same gap whenever
those are cut off with it, and was not built.

**Test.** `test_key_rotation_reaches_a_gateway_without_a_ledger_and_peers` is an expected failure.
