"""A gap over 500 ms is counted and logged with its cause."""

import re
import time

import pytest

from harness.load import LONG_BODY, freeze_processes

# Above the limit on a gap, and below the liveness timeout.
FREEZE_SECONDS = 0.8
# A token takes at least 24 ms, so the stream outlasts its reader's delays.
SLOW_CALL_FLAGS = ["--fault-delay-fraction=1", "--fault-delay=0.001"]
MAX_TRIAL_COUNT = 2


@pytest.mark.parametrize("role, expected_lines, other_pause_causes", [
    ("expert-host", [r"role=orchestrator .*long gap cause=(network|expert_host) .*late_host=127",
                     r"role=gateway .*long gap cause=orchestrator .*orchestrator=127"],
     ["pause", "link_silence", "gateway_pause"]),
    ("orchestrator", [r"role=orchestrator .*long gap cause=pause ",
                      r"role=gateway .*long gap cause=link_silence "], ["gateway_pause"]),
    ("gateway", [r"role=gateway .*long gap cause=gateway_pause "], []),
])
def test_long_gap_names_the_paused_node(start_cluster, role, expected_lines, other_pause_causes):
    """A trial is void if the machine has also paused another node, which then takes precedence."""
    cluster = start_cluster(orchestrators=1, expert_hosts=1, expert_host_flag=SLOW_CALL_FLAGS,
                            orchestrator_flag=["--first-token-limit=1000"])
    body = LONG_BODY | {"max_tokens": 200}
    # Loads every block of this request; a freeze during a load has the cause block_load.
    cluster.make_client().open_stream(body).read_to_end()

    for _ in range(MAX_TRIAL_COUNT):
        stream = cluster.make_client().open_stream(body).read_tokens(10)
        with freeze_processes(cluster.get_pids(role)):
            time.sleep(FREEZE_SECONDS)
        stream.read_to_end()
        lines = "\n".join(line for line in cluster.read_logs().splitlines()
                          if stream.request_id in line)
        if not any(f"long gap cause={cause} " in lines for cause in other_pause_causes):
            break

    for pattern in expected_lines:
        assert re.search(pattern, lines)
