# Complete output that nobody read kept its KV memory

The delivery tester, a model, left four streams of 100 tokens unread. They held 20 MB until the send timeout.

**Cause.** A session is closed when 128 tokens wait, or after the settlement. A complete one stays open so that its output can enter the
prefix cache once it is billed. Bodies do the same.

**A fix that was undone.** The session was closed once its complete output had waited 5 s. That [caused wrong bills](slow-delivery-is-not-cached.md).

**Fix.** One second after its last token, a sequence loses its reservation, and its pages become cache memory that no lookup finds. They count toward the
prefix cache's limit and its reported size, and expire after its 5 minutes. A stream takes them page by page, from the end. The bill then publishes those that remain.
So unread output holds memory only as read output does: as cache.

**Rejected.** A private branch in the cache's trie would count a conversation's cached history twice, and evict other pages for it.
Applying `--idle-timeout` to these pages would bill a slow transfer's next turn again.

**A regression.** At first a stream took these pages only after all billed ones. The tester of this fix, a model, showed that unread output then cost another tenant its
conversation: 103,428 calls instead of 3,332. They now go first while they are over a quarter of the cache.

**Superseded** by the credits of [the KV wait queue](../../design/kv-wait-queue.md#unread-output), which close the following.

**Was open.** The scheduler tester, a model, showed that the bytes only move from `kv_bytes` to `prefix_cache_bytes`: with four unread streams, the
process had 61.6 MB resident before and after the fix. `test_pages_of_unread_output_are_released` is an expected failure, with the default idle timeout and with 1 s.

**Cost.** If the cache or the memory is at its limit and such pages hold over a quarter of the cache, the oldest are evicted, and their next turn pays for them.

**Tests.** In `test_stream_limits.py`: `test_complete_unread_output_frees_its_kv_memory`, which was an expected failure, `test_output_that_is_read_late_is_cached`,
`test_pages_of_unread_output_are_not_reused_before_their_bill` and `test_next_turn_is_exact_after_pages_of_unread_output_were_evicted`. `KvCacheTest` covers the eviction.
Without the fix, all but the second fail while they wait for the release. The second guards against the fix that was undone.
