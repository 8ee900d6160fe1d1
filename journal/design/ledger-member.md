# The ledger member in C++

## Problem

3,946 lines of Python decided elections, fencing and the archiving of WAL, although the system is meant to be C++. The election
model could run only the rule's pure functions; the monitor's decisions were spread over nine threads that also did the I/O.

## Design

`src/ledger_member/rules/` holds the decisions and performs no I/O: the election rule, `MemberStateMachine` with all state of the
monitor, and the rules for etcd, WAL histories and backups. Tasks observe, call the machine under one lock, and act.

- **A thread for each task, with blocking calls.** One event loop was rejected: the disk probe must be able to hang for ever, and
  the straight-line code could be compared with the Python line by line.
- **One step, not four slices.** The hook reserves timelines in the repositories, a clone copies unarchived WAL, and the backup
  schedule observes the members. Each slice would have needed temporary calls from C++ to Python.
- **The restore stays in Python.** It calls `moeserve ledger-member call` for histories, repositories and etcd. Only the format
  of PostgreSQL's WAL file names exists in both languages.
- **`main.py` forwards other commands.** That keeps the documented commands, and the hooks of a 0.7.0 member whose new archive is
  installed but which has not restarted. Its `archive_command` fails in that interval, and PostgreSQL retains the WAL.
- **`up` as root** may run from a directory that the user `postgres` cannot enter. It then copies the program, and the libraries
  of a `.tar.gz`, to the member's directory. `$ORIGIN` resolves to the inaccessible path even through `/proc/PID/fd`, so the hooks
  set `LD_LIBRARY_PATH`, and the program unsets it for its children.
- **Polls of etcd reuse their connection.** With a TLS handshake for each, the monitor and etcd were the two busiest processes
  of an idle member.

The model has the same steps as before. It explores the 117,100 states of two commits and two promotions in 3.6 s.

## A backup that hangs

Base backups run one at a time, so a repository that hung during its backup kept the others from getting any. Parallel backups
need a lock path for each repository, and pgBackRest would then no longer exclude an operator's own `backup` from the same
repository. Instead, `info` probes the repository during its backup, and a timeout of that probe ends the backup.

## Known issues that stay

| Issue | Why |
|---|---|
| Two original etcd disks return after a rebuild | A member could delete its data once it learns of its removal. But the two may have formed a quorum and served commits meanwhile. The rebuilt cluster's epoch would then set those aside without an operator's consent |
| The only standby has a replay backlog | PostgreSQL 15 starts its WAL receiver only once the replay runs out of WAL |
| The only standby clones while a repository is down | A clone may lead as soon as it streams, so it needs the unarchived WAL first |
| A standby's host loses packets while it leads etcd | Only the leader can transfer the leadership |
| One member is away, and another restarts | The restart may hide an old disk |
