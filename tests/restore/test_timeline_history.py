"""The check that precedes each start of a ledger member's PostgreSQL."""

import re
import types
from pathlib import Path

from timeline_history import WAL_SEGMENT_BYTES, has_wal_record, run_program


def test_preallocated_segments_hide_no_record(start_cluster):
    cluster = start_cluster()
    cluster.stop()
    (wal_directory,) = cluster.data_directory.glob("**/pg_wal")
    config = types.SimpleNamespace(data_directory=wal_directory.parent,
                                   postgres_directory=Path("/usr/lib/postgresql/15/bin"))
    control_data = run_program(config, "pg_controldata", config.data_directory).stdout
    lsn = re.search(r"Latest checkpoint location: +(\S+)", control_data)[1]
    # So many that one of them is almost always the directory's first entry.
    names = [f"0000000100000001{index:08X}" for index in range(255)]
    for name in [*names, "000000020000000100000000"]:
        with open(wal_directory / name, "wb") as segment:
            segment.truncate(WAL_SEGMENT_BYTES)

    assert has_wal_record(config, 1, lsn)
    assert not has_wal_record(config, 1, "1/28")
    assert not has_wal_record(config, 2, "1/28")
