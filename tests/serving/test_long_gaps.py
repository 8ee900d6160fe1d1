"""A gap over 500 ms is counted and logged with its cause."""

import re
import time

import pytest

from harness.load import LONG_BODY, freeze_processes

# Above the limit on a gap, and below the liveness timeout.
FREEZE_SECONDS = 0.8
# A token takes at least 24 ms, so the stream outlasts its reader's delays.
SLOW_CALL_FLAGS = ["--fault-delay-fraction=1", "--fault-delay=0.001"]


@pytest.mark.parametrize("role, expected_lines", [
    ("expert-host", [r"role=orchestrator .*long gap cause=(network|expert_host) .*late_host=127",
                     r"role=gateway .*long gap cause=orchestrator .*orchestrator=127"]),
    ("orchestrator", [r"role=orchestrator .*long gap cause=pause ",
                      r"role=gateway .*long gap cause=link_silence "]),
    ("gateway", [r"role=gateway .*long gap cause=gateway_pause "]),
])
def test_long_gap_names_the_paused_node(start_cluster, role, expected_lines):
    cluster = start_cluster(orchestrators=1, expert_hosts=1, expert_host_flag=SLOW_CALL_FLAGS,
                            orchestrator_flag=["--first-token-limit=1000"])
    body = LONG_BODY | {"max_tokens": 200}
    # Loads every block of this request; a freeze during a load has the cause block_load.
    cluster.make_client().open_stream(body).read_to_end()
    stream = cluster.make_client().open_stream(body).read_tokens(10)

    with freeze_processes([process["pid"] for process in cluster.get_processes(role)]):
        time.sleep(FREEZE_SECONDS)
    stream.read_to_end()

    for pattern in expected_lines:
        assert re.search(pattern, cluster.read_logs())
