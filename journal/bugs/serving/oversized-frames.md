# A frame above 16 MiB closed a gateway's link in a loop

**Found by** the core tester, a model. After a gateway's crash, the repeat of 32 prompts with 20 logprobs closed the other gateway's
link 16 to 22 times, and stalled another tenant for up to 7 s.

**Cause.** All tokens of all sessions that one handler reattached went into one frame.

**Fix.** A frame has at most 2,048 tokens. The same loop would have returned at the connection's limit of 256 MiB unread, so
recoveries are refused while 32 MiB are unread, and the gateway retries them.

| Other frames | Largest size |
|---|---|
| Session commands | Were limited to 128 commands. With a `logit_bias` for a vocabulary of 16,000 tokens that passes 16 MiB, so they are now limited to about 4 MiB too |
| Expert calls and replies | `GetMaxCallRowCount()` limits both |
| Routing reports | 2 MiB each |
| Relayed checkpoints | 1,024 requests; about 8 MiB with contexts of 4,096 tokens |
| Heartbeats, quota reports, relayed tenants, status | They grow by 60 to 300 bytes per tenant, by my estimate. The status would reach the limit first, above 50,000 active tenants. Not changed |

**Tests.** `ReattachesInBoundedFramesAsFastAsTheGatewayReads` and `DividesLargeStartCommandsAmongFrames`.

**Cost.** None measured. The tester's repeat takes 2.0 s instead of 7.5 to 11.9.
