"""The check that precedes each start of a ledger member's PostgreSQL."""

import re
import subprocess

from harness.member_config import write_member_config
from harness.program import BINARY
from wal_history import WAL_SEGMENT_BYTES


def test_preallocated_segments_hide_no_record(start_cluster, temporary_directory):
    cluster = start_cluster()
    cluster.stop()
    (wal_directory,) = cluster.data_directory.glob("**/pg_wal")
    (temporary_directory / "data").symlink_to(wal_directory.parent)
    config_file = write_member_config(temporary_directory)
    control_data = subprocess.check_output(
        ["/usr/lib/postgresql/15/bin/pg_controldata", wal_directory.parent], text=True)
    lsn = re.search(r"Latest checkpoint location: +(\S+)", control_data)[1]

    def keeps_timeline(timeline, start_lsn):
        path = wal_directory / f"{timeline:08X}.history"
        path.write_text(f"1\t{start_lsn}\tno recovery target specified\n")
        subprocess.run([BINARY, "ledger-member", "--config", config_file, "prepare-start"],
                       check=True)
        return path.exists()

    # pg_waldump accepts the pages of an earlier timeline, as in the first segment of a later one.
    for path in list(wal_directory.glob("00000001" + "?" * 16)):
        path.with_name("00000002" + path.name[8:]).hardlink_to(path)
    # So many that one of them is almost always the directory's first entry.
    names = [f"0000000200000001{index:08X}" for index in range(255)]
    for name in [*names, "000000030000000100000000"]:
        with open(wal_directory / name, "wb") as segment:
            segment.truncate(WAL_SEGMENT_BYTES)

    assert keeps_timeline(2, lsn)
    assert not keeps_timeline(2, "1/28")
    assert not keeps_timeline(3, "1/28")
