# Controller failover without disturbing streams

## Problem

The table is soft state, but a wrong table does harm: a leader that knows one host of eight would move every layer to it. A restarted controller is in exactly that state for its first half second, and so is a leader that a partition has cut off from most hosts.

## Options

| Option | Verdict |
|---|---|
| Store the table in PostgreSQL | Not built. The leader must work while PostgreSQL is down, and the stored table would then be stale when it matters |
| Wait a fixed time before the first table | Not built. It delays every start, and a wait that is too short fails silently |
| Read the table back from the nodes | Chosen. Heartbeats carry the table version. A new leader sends a node nothing until it has read that node's table, and a standby copies each table as it appears |

A new node that connects first does get a table of its own. For its first 2 s, a leader therefore replaces its placement with any running one that it finds.

Members that the leader cannot reach stay in the table as `unreachable`, and their replicas move only if no orchestrator reports a connection to them. That costs 0.75 s in a real failure, during which orchestrators have already failed over on their own.

Epochs come from the lease. If the ledger is restored from a backup, they could go backward and nodes would ignore every later leader, so a new leader raises its epoch above any that nodes report.

## Measurements

Shared machine, for tuning only; 12 streams on `standard`. With the leader frozen, the standby had published its table after 2.86 s and 2.89 s. With the leader killed and restarted by `up`, it led again after 1.92 s and 0.36 s. An idle controller used 0.39% of a core with 4 nodes, and 1.5% and 1.7% with 18 and 32 nodes, since heartbeats do not slow down when idle.

At 500 simulated machines, parsing heartbeats and planning took 2-3% of a core, and the longest round of planning 3-8 ms. Full tables are sent, not differences: one is 26 kB, and a host failure sends 26 MB in total. Expert hosts get no table, and gateways only get one when the members change.
