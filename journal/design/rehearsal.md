# Rehearsal on 19 machines

## Questions

One machine cannot answer these, because the cost of a call between VMs is mostly in their tunnel, and a lost machine is silent.

1. At which rate do 14 eight-core workers pass, against 0.7.0 on the same VMs? The simulation predicts 160 requests/s against under 135. That sizes the full run.
2. Do datagrams, KV transfers and the C++ ledger member work between real machines?
3. How long do streams and new requests wait when the ledger's primary, a worker or a gateway host is destroyed under load?

Fourteen workers are the smallest layout that earlier runs have measured.
