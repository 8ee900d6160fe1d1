# One playbook for the fleet

The cluster for 30,000 streams took a 757-line inventory, about 1,500 commands to install, and 508 restarts to upgrade.
It now takes 27 lines and one command.

## Choices

| Question | Options | Choice |
|---|---|---|
| How Ansible reads the inventory | An inventory plugin; a generated Ansible inventory; a first play that runs the generator | The play. A plugin needs an `ansible.cfg` in the working directory, and a generated file can be stale. The costs are a warning about an empty inventory, and no `--limit` |
| Where the logic is | YAML tasks; modules | Order and batches in YAML, the rest in two modules. A task costs about 1 s per host on busy cores, and an install would have ten |
| What needs a restart | The reported release; any changed file of the host; a digest of the package and of the files that one unit reads | The digest, recorded on the host. The release misses flags and rebuilt packages, and any changed file would restart the ledger for each new gateway |
| Admitting a new gateway | Install the ledger hosts' archives first; extend the installed list of clients | The list. A new archive can need the new package, which would reach all three members before any was checked |
| The ledger's turn | First; last | Last. Gateways of 0.7.0 answer 503 during a switchover, and later ones wait |
| Range syntax | `FIRST-LAST` addresses with derived names; one range in both name and address | Both, with gaps. Removing a host from the middle then renames no other, and the name is the failure domain |

A failed rollout leaves the cluster unhealthy, so the check before each batch would refuse its repair. Units that are down
therefore start first, all at once and unchecked. The same step installs a new cluster. "Down" is narrow: not running, or never
healthy since this playbook restarted it with another revision. Any failing `/health` would have been wrong, because a ledger
outage makes all gateways fail it, and they would restart together.

A unit that passes its own check but harms the cluster stops the rollout, and must be stopped by hand before the repair. Confirming units only after the
cluster's check would avoid that. But one ignored failure of an install would leave every unit unconfirmed, and the next upgrade would restart all at once.

## Times

Single runs with the default variables, on namespace hosts with the `tiny` model. Five hosts of each row are ledger and gateway hosts. Upgrades start from 0.7.0,
under four verified streams at a time; no request failed, and each was billed once. Other work kept the machine's load average at 60 to 120.

| Hosts | Cores for all hosts and Ansible | Install | Upgrade | No change |
|---|---|---|---|---|
| 8 | 3, shared | 39 s, 41 s | | |
| 9 | 8, otherwise idle | | 150 s: 18 restarts, 1,371 requests | 10 s |
| 35 | 3, shared | | 837 s: 70 restarts, 1,701 requests | 53 s |
| 65 | 3, shared | 302 s | | |

The larger runs are bound by those three cores. An upgrade has at most 11 batches for each of three roles if their host counts are multiples of ten,
and up to 20 otherwise. Each waits 5 s for the cluster's check. The generator takes 6 s for 247 hosts.

Also run by hand: real `sshd` with `sudo`; a broken package with the version of the installed one, and the return to that one; replacing a controller under load;
replacing a ledger host; and an autoscaled worker that is unreachable. **Not run:** a live systemd, and apt with a mirror. The hosts have a script for `systemctl`, and the ledger's packages preinstalled.

## Failures

- `any_errors_fatal` ends a run at an unreachable host even with `ignore_unreachable`, so a lost host could not be removed. The inspection is now a play of its own.
- The two cluster tests took 271 s on three idle cores. I expected the load to use most of that, but delayed expert calls, which make the streams longer and cheaper, gave only 234 s. Under other load they take up to 330 s.

## The status

Controllers do not know each other, so each tells its identity to the nodes, and the gateways report whom they reach. A gateway outlives a controller's restart,
and so can tell a crash from a resignation. The experts' call rates dipped after a restart because their moving average starts at zero: after 1 s it has 39% of the rate.
The status divides by that fraction. Placement still uses the uncorrected average.
