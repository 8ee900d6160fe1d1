# A gateway's own pauses counted as lost orchestrators

**Found by** a tester of moves, a model. Three pauses of 2 s during one slow prefill ended the request with "three orchestrators were lost", although all were healthy.

**Cause.** Orchestrators close the connection of a silent gateway, and [the limit on failovers](failovers-without-a-limit.md) counted every disconnect.

**Fix.** A disconnect does not count if the gateway has paused for 1 s of the last 2 s. The stall timeout still bounds the request. The pause meter now starts with its pool: before the first timer it had reported a pause since the clock's epoch.

**Cost.** A crash right after such a pause is not counted. **Not fixed:** a fault of the gateway's own network still counts, and each pause restarts the prefill, as in 0.8.0.

**Test.** `DisconnectsAfterGatewayPausesAreNoLosses`.
