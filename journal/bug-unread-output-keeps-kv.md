# Complete output that nobody read kept its KV memory

The delivery tester, a model, left four streams of 100 tokens unread. They held 20 MB until the send timeout.

**Cause.** A session was closed when 128 tokens waited, or after the settlement. A complete one stays open so that its output can enter the
prefix cache once it is billed. Bodies had the same fault.

**Fix.** The session is closed once its complete output has waited 5 s for the client.

**Cost.** What such a client reads later is not cached, as for any paused stream.

**Test.** `test_complete_unread_output_frees_its_kv_memory`.
