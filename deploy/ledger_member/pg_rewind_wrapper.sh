#!/bin/sh
# Patroni runs this as `pg_rewind`: with --help at any time, and otherwise while PostgreSQL is
# stopped. If the data directory is set aside, the rewind fails, and Patroni clones the primary.
if [ "$1" != --help ]; then
  # Patroni deletes the data directory after a failure. After status 0, it compares the timelines
  # again, so an interrupted hook causes only a retry.
  trap 'kill $!; exit 0' TERM
  sh -c "exec $MOESERVE_PRE_REWIND_COMMAND" &
  wait $! || exit 0
fi
exec "$MOESERVE_POSTGRES_DIRECTORY/pg_rewind" "$@"
