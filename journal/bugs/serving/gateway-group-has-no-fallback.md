# A gateway group that lost its orchestrators ignored the others

**Found by** the control-plane tester, a model.

**Symptom.** With 108 orchestrators and no controller, the 54 of one group were killed. Its six gateways answered 503.

**Cause.** Other groups' orchestrators were a last resort, but only a new table could create a link to one.

**Fix.** After 1 s without an available orchestrator of its own, a gateway connects to all in its last table. It closes those links as before, once
they are idle and one of its own is available.

**Test.** `PoolUsesOtherGroupsWhenItsOwnIsLostWithoutANewTable`.

**Cost.** While all expert hosts are down, every gateway is connected to every orchestrator.
