# Complete output that nobody reads keeps its KV memory

The delivery tester, a model, left four streams of 100 tokens unread. They held 20 MB until the send timeout.

**Cause.** A session is closed when 128 tokens wait, or after the settlement. A complete one stays open so that its output can enter the
prefix cache once it is billed. Bodies do the same.

**A fix that was undone.** The session was closed once its complete output had waited 5 s. That [caused wrong bills](bug-slow-delivery-is-not-cached.md).

**Still open.** The pages are either kept or paid for again. They are the first that an orchestrator reclaims when another stream needs memory.

**Test.** `test_complete_unread_output_frees_its_kv_memory`, an expected failure.
