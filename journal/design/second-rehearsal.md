# The second rehearsal

## Questions

The [first rehearsal](rehearsal.md) found no passing rate, and left stalls unexplained. One machine cannot answer these, since they depend on the hypervisor and the tunnel.

1. At which rate do 14 eight-core workers pass? That sizes the full run. The load starts at half of the simulated rate.
2. Are the stalls of 0.6 to 1.1 s those of a VM? A real-time thread on each core logs its late wake-ups.
3. Where does a loaded worker's CPU time go? `perf` samples a worker and a gateway host.
