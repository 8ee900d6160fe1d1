#!/bin/sh
# Patroni runs this as `postgres`. It recovers a crashed primary in single-user mode, which appends
# records to that timeline. An old disk would then seem to be the newest, and a standby that streams
# from it would overwrite its own WAL. Without that step, Patroni starts the server as a standby,
# whose recovery appends nothing.
[ "$1" = --single ] && exit 0
sh -c "exec $MOESERVE_PRE_START_COMMAND" || exit
exec "$MOESERVE_POSTGRES_DIRECTORY/postgres" "$@"
