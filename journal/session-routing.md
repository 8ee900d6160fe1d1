# Choosing an orchestrator

A prefix is cached per orchestrator, so a tenant's prompts should meet. But tenant sizes are Zipf(1.1),
and the busiest orchestrator sets the rate that the cluster can sustain, so a plain hash will not do.

The gateway uses rendezvous hashing of (tenant, first 32 tokens), weighted by threads, and skips an
orchestrator that has 3% plus 2 sessions more than its share, or a prefill queue 100 ms above the mean.
A hot prefix spills to its second choice, which all gateways agree on, and is then cached there too.
Rendezvous hashing needs no ring, and a pass over a few hundred candidates per request is cheap.

Load reports are up to 100 ms old, so a gateway counts its own sessions exactly and takes only the
other gateways' from the report. Without that, all replays after a failure would go to the same
survivor. In the unit test, 1,600 sessions with one key stay within the bound on three orchestrators.

Those bounds were first guesses, and they failed on 64 machines of unequal speed: the slowest orchestrator
has the fewest sessions. The order is now: not full, the prefill queue in steps of 250 ms, the session
bound, the hash. [between-machines.md](between-machines.md) has the runs.

## A session that misses the expert deadline

An orchestrator without any expert host reports that, and its sessions move within seconds. One that
reaches only hosts that cannot serve a call does not, and its streams failed although another
orchestrator could have continued them. They are now retried once for each position. Trying every
orchestrator would multiply the documented deadline by their number; with every host down, none is a
candidate, so that deadline is unchanged.

## A link that is alive but useless

In a fault run, one gateway's sessions on one orchestrator went unanswered for up to 20 s over half a
minute, while the connection stayed open. It had been opened while packets were being damaged, at a
byte that in a SYN precedes the window scale option; the likely result was a window of a few hundred
bytes. My first guess, a replay starving in the prefill queue, was wrong: new requests of that one
gateway hung too. Any trickle of bytes satisfies the liveness check, so the gateway now also closes a
connection on which a `StartSession` is unanswered for 3 s. Counting answers instead of their age
would miss a link that is merely very slow.
