# A controller that woke from a pause reloaded an idle model

Found by the core tester, a model: 23 of 24 MiB were loaded again without any request.

## Cause and fix

Heartbeats that had waited in the sockets were stamped with the time of reading, so their calls looked recent and were prewarmed. The
controller now derives each heartbeat's delay from the node's uptime. The estimate decays by a tenth of a second per second, so that
neither clock drift nor a suspended node can make calls look old for long.

## Test

`PrewarmsNothingForHeartbeatsThatWaitedDuringAPause`.
