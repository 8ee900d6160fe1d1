# Refused requests stayed in the ledger

**Found by** the billing tester and the delivery tester, both models. The last two cases were known.

A refused request was listed, and counted in `requests` and `prompt_tokens`, in three cases:

| Trigger | Cause | Fix |
|---|---|---|
| A suspension, cap, drain or generation failure while the accept is in flight | The client got the error at once, and the accept was then settled as `client_disconnected` | `Ledger::WithdrawAccept` writes the undo to the spool before the error is sent, and runs it when the accept returns |
| The gateway alone is cut off after the commit | Its lease was relayed, but its undo was not, so the request stayed `running` | A peer runs the undo. As for a spool, it first terminates the server process that might still commit the accept |
| The gateway exits, and its spool is replayed after the resume window | The claim id was deleted with the stream | `unsettled_accepts` keeps the claim ids of accepts that were never settled or taken over |

**Rejected.** Deleting any `gateway_lost` request without tokens needs no table, but would also delete one that a repeat took over, whose
client has a 200. A first version also withdrew the accept of a client that disconnects. That client got no refusal, and an existing test
expects its record.

**What remains.** A request stays `failed`, with no calls, if its spool is lost, or if a keyed repeat took it over before the undo and then
failed too. A gateway that reaches neither the ledger nor a peer cannot undo until it does.

**Tests.** `RequestRunnerTest.RequestRefusedDuringItsAcceptIsNotRecorded`, and in `ClaimUndoerTest`: `WithdrawnAcceptIsUndoneAfterItsGatewayExits`,
`GatewayWithoutAConnectionUndoesThroughAPeer`, `UndoesOnlyItsOwnAcceptAfterTheResumeWindow`, `LateUndoKeepsARequestThatARepeatTookOver`.

**Cost.** One table, with a row for each request that a gateway lost and nobody resumed. One field in the relay protocol, which a 0.6.0
peer ignores.
