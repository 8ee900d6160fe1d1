# No password in clear text, and a required choice for backups

**Problem.** O32 listed four weak defaults: the metrics password travelled over plain HTTP, a tunnel that ends on loopback
disabled TLS between nodes, backups with deleted prompts were unencrypted, and one secret acts as any node. O73: a misspelled
`repo1-cypher-type` passed the generator's pattern, and pgBackRest only warned and wrote plain backups.

## Every connection that has a secret

| Connection | In 0.7.0 | Now |
|---|---|---|
| Metrics | Basic authentication over HTTP | HTTPS; plain only on loopback |
| Between nodes | TLS unless local | The same, and `--require-tls` |
| PostgreSQL, replication | `hostssl`, SCRAM, `verify-full` | Unchanged |
| etcd, pgBackRest | TLS with client certificates | Unchanged |
| Patroni's API | TLS, but plain while etcd listed a member of 0.6.0 | Always TLS |
| The ledger's status port | Plain, no password | Unchanged |
| The endpoint | TLS unless the inventory says `plain-http` | Unchanged |

`test_no_password_is_in_clear_text` captures a deployment's packets while a real Prometheus scrapes it.

## Options

| For metrics | Result |
|---|---|
| Drop the password | Anyone on the network could read the load and state of the service |
| TLS with the cluster secret as a pre-shared key | Prometheus cannot do that |
| Certificates of the ledger's authority | The first plan. But etcd admits any certificate of that authority, so every worker would have had write access to the ledger's election |
| A second authority | Chosen. It costs one more file for Prometheus |

A node refuses to serve plain metrics outside loopback. A warning would have left the password on the network.

`--require-tls` is off by default. On loopback, TLS takes 108 µs instead of 38 for a message of 100 kB, and 647 instead of 156 for
600 kB (docs/protocol.md). It changes only the encryption: socket options and timeouts still follow the address.

Encrypting backups by default with a generated passphrase was rejected. An existing repository would have become unreadable at
the upgrade, and a lost `secrets/` would have taken the backups with it. So the inventory must choose for each repository.
The generator has a table of pgBackRest's options, since it runs on machines without pgBackRest. Two tests compare that table with
the program. `pgbackrest help backup` looked like a way to validate values, but it crashes after it has parsed valid ones.

## One secret acts as any node: not fixed

Per-role keys need an identity in the TLS handshake, a permitted role for each message type on five kinds of port, and a rolling
upgrade in which 0.7.0 still uses the one key. A worker would still see prompts and choose tokens, so the gain is limited to bills
and placement. docs/protocol.md states the trust model instead.

In `src/` and `deploy/`, the whole change added 348 lines and deleted 112.
