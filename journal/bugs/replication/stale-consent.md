# The consent of `accept-data-loss` outlived its command

Found by the failover tester, a model. The command's host lost power, and the ledger recovered by itself. A later failover
found the consent, promoted a stale member, and discarded 20 confirmed requests.

## Cause and fix

The consent was the name of an idle session, which the server keeps for two hours if its client vanishes. That session now has an
`idle_session_timeout` of 5 s. The consent also needs a key in etcd, which lives for 60 s and which every promotion deletes. So a command
that still runs, but has missed an election, covers no second one. The key alone would stay valid after Ctrl-C.

## Tests and cost

`test_the_consent_of_a_silent_command_expires_and_covers_no_later_election`. Each promotion makes one more request to etcd. During
a rolling upgrade, an upgraded candidate ignores the command of 0.6.0.
