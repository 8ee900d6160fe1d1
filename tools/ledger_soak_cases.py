"""The loads, triggers and limits of ledger_soak.py. In a statement, {size} is --case-size."""

import dataclasses
import math

SET_AMPLE_CAPS = "UPDATE tenants SET monthly_expert_calls = 1e15"
# Too small for allowances, so that each accept sums its tenant's spending.
SET_SMALL_CAPS = "UPDATE tenants SET monthly_expert_calls = 2e7 WHERE id > 200"

# The previous month stays open, as it is in the first hour of a month.
ADD_TENANTS_AT_CAP = """
UPDATE retention_settings SET duration = '70 days' WHERE name = 'finality_delay';
UPDATE usage_detail SET final_time = 0;
INSERT INTO tenants OVERRIDING SYSTEM VALUE
  SELECT 1000 + n, 'free-' || n, -1, -1, 1, false, false, 90 FROM generate_series(1, {size}) AS n;
INSERT INTO usage_rollups
  SELECT 86400, id, get_month_start(), 0, 0, 0, 0, 96 FROM tenants WHERE id > 1000;
UPDATE tenants SET is_cap_reached = true WHERE id > 1000;
"""
# The server's clock stays, so their usage moves to the previous month.
END_MONTH = """
UPDATE usage_rollups SET start_time = start_time - 86400 WHERE tenant_id > 1000;
UPDATE tenant_maintenance SET lifted_month = 0"""

# What 3,000 requests/s leave without maintenance, with a commit for each second.
ADD_BACKLOG = """
DO $$
DECLARE
  start_time bigint := extract(epoch FROM now()) - {size} / 3000;
BEGIN
  UPDATE usage_detail SET final_time = 0;
  FOR second IN 0 .. {size} / 3000 LOOP
    INSERT INTO usage_deltas
      SELECT floor(400 ^ random()), start_time + second, 1, 0, 0, 0, 96, start_time + second
      FROM generate_series(1, least(3000, {size} - 3000 * second));
    COMMIT;
  END LOOP;
END $$"""

# The oldest usage that is not rolled up is at most 10 s old.
IS_USAGE_CURRENT = """
SELECT coalesce((SELECT recorded_time FROM usage_deltas
                 WHERE transaction_id + 0 >= (SELECT get_scan_horizon('usage_deltas'))
                 ORDER BY transaction_id + 0 LIMIT 1) > extract(epoch FROM now()) - 10, true)"""


@dataclasses.dataclass(frozen=True)
class SoakCase:
    rate: int = 1650
    stream_count: int = 30_000
    gateway_count: int = 36
    duration: int = 600
    max_accept_p99_ms: float = 500
    max_accept_ms: float = math.inf
    size: int = 0
    setup_statements: tuple[str, ...] = ()
    trigger_time: int = 0  # In seconds after the start of the load.
    trigger: str = "SELECT"
    recovery_query: str = IS_USAGE_CURRENT

    def list_setup_statements(self, size: int) -> list[str]:
        return [statement.format(size=size) for statement in self.setup_statements]

    def count_added_requests(self, size: int) -> int:
        return size if ADD_BACKLOG in self.setup_statements else 0


CASES = {
    "base": SoakCase(3000, 22_500, 4, 1800, max_accept_p99_ms=50, max_accept_ms=500),
    "peak": SoakCase(5000, 100_000, 36, 1800, max_accept_p99_ms=150, max_accept_ms=500),
    "snapshot": SoakCase(
        duration=420, size=300, setup_statements=(SET_AMPLE_CAPS, SET_SMALL_CAPS), trigger_time=30,
        trigger="BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_sleep({size}); COMMIT"),
    "month-end": SoakCase(
        duration=180, size=100_000,
        setup_statements=(SET_AMPLE_CAPS, ADD_TENANTS_AT_CAP, "VACUUM"),
        trigger_time=60, trigger=END_MONTH,
        recovery_query="SELECT NOT bool_or(is_cap_reached) FROM tenants"),
    "backlog": SoakCase(size=20_000_000, setup_statements=(SET_AMPLE_CAPS, ADD_BACKLOG)),
}
