# Replays closed the link to the remaining orchestrator

**Found by** the overload tester, a model.

**How it showed.** Twelve tenants ran 3,072 choices with a schema of 248 KB. After one of two orchestrators was killed, the gateway closed its link to the other 35 to 40 times, and every tenant's streams stalled for 20 s or failed.

**Cause.** Each `StartSession` carried the whole grammar, and all were queued on the connection at once. Above 256 MiB it closed itself, and the retries overflowed the next one. A smaller backlog
could close it too, because all starts that were sent had to be acknowledged within 3 s.

**Fix.**
- `OrchestratorLink` keeps at most 1 MiB of starts unacknowledged. The acknowledgements existed already, so the transport needed no new signal. The others wait in a `StartQueue`, in round robin order by tenant, and time in it does not count toward the recovery timeout. A link is closed only if it passes less than 256 KiB of waiting starts in 3 s.
- `SetGrammar` stores a grammar on the connection while a session uses it. The start's own `grammar` is then one malformed byte, so an orchestrator of 0.8.0 refuses it instead of generating unconstrained output. Gateways of 0.8.0 send the grammar inline, as before.

**The other senders.** Relayed ledger calls, their replies and requests for KV pages had no bound, and now fail while `Connection::IsBacklogged()`. The list of detached sessions was one frame of any size, and is now divided.
KV replies, spool and pair updates and reattached tokens already checked the backlog. Expert calls are bounded by the cohorts in flight, and their replies by the calls.

**Cost.** One queue insertion for each start. A link starts at most 1 MiB of sessions in a round trip.

**Tests.** `orchestrator_link_test.cc`; `SessionUsesAStoredGrammarAndNeverRunsWithoutIt` in `gateway_link_test.cc`.
