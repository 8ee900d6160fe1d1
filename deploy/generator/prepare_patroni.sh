#!/bin/sh
# Usage: prepare_patroni.sh MEMBER_NAME ETCDCTL_COMMAND...
# Runs before each start of Patroni, so that a former primary with an old disk does not lead.
# Both the generated deployments and `moeserve up` use it.
member_name=$1
shift

# Patroni would promote this member if it still held the leader key, even with an old disk.
# The errors 100 and 101 mean that the key is absent or has another value.
until output=$("$@" rm --with-value "$member_name" /service/moeserve/leader 2>&1) ||
  echo "$output" | grep -qE '^Error: +10[01]:'
do echo "waiting for etcd: $output"; sleep 1; done

# Crash recovery starts a new WAL segment, so an old disk can also win the election by WAL position.
# The synchronous standby gets 30 s to win it first.
for _ in $(seq 30); do
  case $("$@" get --quorum /service/moeserve/sync 2>&1) in
    *\"leader\":\""$member_name"\",\"sync_standby\":\"*) ;;
    *\"leader\":* | 'Error:  100:'*) break ;;
  esac
  echo "waiting for the synchronous standby to lead"; sleep 1
done
