# The second rehearsal

## Questions

The [first rehearsal](rehearsal.md) found no passing rate, and left stalls unexplained. One machine cannot answer these, since they depend on the hypervisor and the tunnel.

1. At which rate do 14 eight-core workers pass? That sizes the full run. The load starts at half of the simulated rate.
2. Are the stalls of 0.6 to 1.1 s those of a VM? A real-time thread on each core logs its late wake-ups.
3. Where does a loaded worker's CPU time go? `perf` samples a worker and a gateway host.

## The second cluster

4. Do [pairs](worker-pairs.md) shorten a pass between real VMs, and raise the passing rate? Namespaces have no wake-up delay, and no tunnel that serializes large messages.
5. Which way of waking compute threads is fastest? A wake-up costs several times more there than on one machine.

## The fourth cluster

6. When round trips leave little of the gap limit, as on the first cluster, does `--pairing auto` turn a failing rate into a passing one? Does it cost anything on a calm network?

## Answers

Each cluster had 14 eight-core workers, two gateway hosts and three ledger hosts. All used d1a379d's scheduler. They took 75 core-hours together.

| Cluster | CPU | Steal time | Round trip, ms | Good |
|---|---|---|---|---|
| 1 | Zen 4 | 14% | 3.6 | 40% at 70 requests/s |
| 2 | Zen 4 | 10%, nearly all on six VMs | 2.9 | 99.9% at 56, and 99.1% at 90 |
| 3 | Zen 5 | 7% | 2.5 | 96% at 80, and 78% at 125 |
| 4 | Zen 3, without VNNI | 2% | 2.6 | 67% at 90; the cores allow about 55 |

1. There is no one passing rate. It depends on the machines that a cluster gets, by more than a factor of two. A prefill row's experts take 8 µs on Zen 5, 15 on Zen 4 and 36 on Zen 3.
2. No. On the first cluster, no worker's core was away for over 80 ms, while streams stalled for up to 1.3 s.
   Steal time is highest on the idlest VMs, so it is mostly the delay of waking a halted core.
3. Kernels took 80% of a worker's busy time, the event loops 9%, and the tunnel 7%.
4. and 6. See [pairs](worker-pairs.md).
5. See [wake-ups](wake-ups.md).

I guessed that threads which spin at idle priority would keep the cores from halting. Alternated every 10 s, they cut steal time from 1.2 to 0.5 cores, and lengthened a call from 4.3 to 5.8 ms.
The hypervisor's own network threads probably share the VM's cores.

On the third cluster, all misses at 125 requests/s were mean gaps: none was refused, and first tokens had 230 ms to spare.
