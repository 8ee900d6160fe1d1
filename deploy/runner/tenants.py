"""Creates the load's tenants, whose keys every host derives from the bundle.

Each write of the admin API holds one lock until its commit is replicated, so this uses a single
transaction instead; see journal/design/cluster-runner.md."""

import hashlib
import hmac
import os
import subprocess

from runner.bundle import CONFIG_DIRECTORY, Bundle

PSQL = "/usr/lib/postgresql/15/bin/psql"
CREATE_SCRIPT = """
CREATE TEMPORARY TABLE items (name, hash) AS VALUES {rows};
INSERT INTO tenants (name, max_streams, expert_calls_per_second, weight, is_suspended)
  SELECT name, -1, -1, 1, false FROM items ON CONFLICT DO NOTHING;
INSERT INTO api_keys (hash, tenant_id)
  SELECT decode(hash, 'hex'), id FROM items JOIN tenants USING (name) ON CONFLICT DO NOTHING;
"""


def derive_tenant_keys(bundle: Bundle, tenant_count: int) -> dict[str, str]:
    """Returns the API key of each tenant, by name."""
    secret = bundle.read_secret("admin-key").encode()
    return {name: "sk-" + hmac.new(secret, name.encode(), "sha256").hexdigest()[:48]
            for name in (f"tenant-{index}" for index in range(tenant_count))}


def create_tenants(bundle: Bundle, tenant_count: int) -> None:
    """Must run on a ledger host, once the schema exists. A repeat changes nothing."""
    rows = ", ".join(f"('{name}', '{hashlib.sha256(key.encode()).hexdigest()}')"
                     for name, key in derive_tenant_keys(bundle, tenant_count).items())
    subprocess.run(
        [PSQL, "--quiet", "--no-psqlrc", "--single-transaction", "--set=ON_ERROR_STOP=1",
         "--file=-", f"host={','.join(bundle.list_addresses('ledger'))} user=moeserve "
         "dbname=moeserve target_session_attrs=read-write connect_timeout=2 sslmode=verify-full "
         f"sslrootcert={CONFIG_DIRECTORY / 'ledger-ca.crt'}"],
        input=CREATE_SCRIPT.format(rows=rows), text=True, check=True,
        env=os.environ | {"PGPASSWORD": bundle.read_secret("ledger-password")})
