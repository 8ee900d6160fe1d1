# An unsuspension that had timed out undid a later suspension

**Found by** the core tester, a model.

**Symptom.** The first call got 503. Its statement ran later, after a confirmed suspension.

**Cause.** A client's timeout does not stop a statement that is delayed in the network or waits for a lock.

**Fix.** The client first reads the server's clock, and sets its deadline on that clock in the session. The trigger checks it once it has the lock
that orders all changes of tenants and keys. `statement_timeout` would not do, since it starts only when the statement arrives.

**Tests.** `RotationThatTimedOutDoesNotTakeEffectLater`.

**Cost.** Two more round trips for each change.
