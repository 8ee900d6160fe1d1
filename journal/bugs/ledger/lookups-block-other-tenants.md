# One tenant's status polls delayed every tenant's keyed requests

**Found by** the overload tester, a model.

**Symptom.** With 4,000 polls of a request of 96,000 tokens in progress, another tenant's keyed requests took 8 to 34 s.

**Cause.** A status and a cancel read all output tokens, and all tenants shared one queue whose batches were bounded by count. One statement returned 200 MB.

**Fix.** A status, a cancel, a listing's cursor and the check for a repeat read no tokens. A statement of lookups ends after 1 MiB of content, and one of accepts after 8 MiB of payloads, but never inside an
array, whose prompts need one snapshot. Tenants enter each statement round-robin, and a full queue still has room for a tenant with few items. A relayed poll of the tenants carries only those that have changed.
The keyed requests now take 0.04 s at the median, and 0.3 s at most.

**Prefix lookups,** found by the core tester, a model: 250 second turns after one popular prompt each compared up to 256 outputs, and delayed other tenants' first tokens by 0.4 s. Their cost shows only in the server, so a statement
starts no further lookup after 20 ms. A batch size that adapts to the measured time was rejected: a long round trip would shrink it.

**Tests.** `LookupTest`.

**Cost.** Two allocations for each queued call. Many large resumes of one tenant take more statements.
