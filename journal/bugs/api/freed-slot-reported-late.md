# A client within `max_streams` gets 429 from another gateway

**Found by** the core tester, a model. It is open, and 0.6.0 has it too.

**Symptom.** At `max_streams` = 1, a client sent each request to another gateway as soon as it had read the last response. With 4 gateways, 9 to 17% got a retryable 429; with 24, about 40%.

**Cause.** A gateway delays its reports by up to 2 ms for each peer, and a refusal does not wait for an exchange.

**Not built.** An exchange before each such refusal. It turns a tenant's 429s into messages to all gateways, and delays them by 50 ms beside a silent peer. It also needs a second exchange
if the first began before the slot was freed. Its effect on other tenants could not be measured before the release.

**Test.** `KnownIssueFreedSlotIsAvailableOnAnotherGatewayAtOnce`.
