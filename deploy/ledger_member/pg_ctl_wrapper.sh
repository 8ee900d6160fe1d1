#!/bin/sh
# Patroni runs this as `pg_ctl`. Its own bootstrap cannot be interrupted, because it creates the
# roles only after the data directory has appeared.
[ "$1" = initdb ] && exec sh -c "exec $MOESERVE_INITDB_COMMAND"
exec "$MOESERVE_POSTGRES_DIRECTORY/pg_ctl" "$@"
