# A tunnel that ended on loopback disabled TLS in a generated deployment

**Found by** a model that compiled the known bugs from the manual.

**Cause.** Nodes exempt local peers from TLS unless they have `--require-tls`, and the generator did not set it.

**Fix.** It does, unless the inventory sets `require-tls = false`.

**Cost.** Calls within a machine are encrypted too: [108 µs for 100 kB, not 38](../../design/encryption.md). Under load, calls go to other machines anyway.

**Not fixed.** Encrypted dumps and item ids need keys that outlive a cluster's secrets, and the status port of ledger members is read by hosts without the ledger's authority. Each needs a new mechanism.

**Test.** `test_every_node_requires_tls`.
