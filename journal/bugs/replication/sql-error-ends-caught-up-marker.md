# One SQL error made a standby count as restarted

**Found by** an intermittent failure of `test_a_standby_takes_over_from_a_primary_that_cannot_open_connections`, which had no successor after 300 s.

**How it showed.** Only the ends of the logs were kept. The former primary had shut down cleanly and followed nobody, and both standbys were in recovery. One of them was still streaming, so
a candidate held the leader key and waited. With one member that does not follow it, a candidate waits only if another counts as `restarted`, and none had restarted. This is a deduction: loops of the test did not hit it again.

**Cause.** The marker that says "caught up since the start" was on the session with which the monitor polls its server and drops replication slots. Any error, or 3 s without an answer, closes that session.
Only a primary that admits the standby lets it be marked again, so the loss is permanent if that primary is failing. And an error is likeliest just then: while the deposed primary still runs, the candidate's monitor
drops the slots that its election creates, in a race with Patroni and with the other standby's WAL sender.

**Fix.** The marker has a session of its own, which runs no other statement. Its end is noticed on the socket.

The rule is unchanged: that session must be older than both observations that show the standby to have caught up, and still open when it is marked. So they are of one run of the server.
The model already lets a frozen member keep its state.

**Cost.** One idle connection on each standby.

**Test.** `test_a_standby_whose_monitor_gets_sql_errors_can_be_elected`. Without the fix, the candidate logs `may have restarted with an old disk` and waits for ever.
