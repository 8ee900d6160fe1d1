# Records, and the payloads of all tenants together, had no bound

**Known from** a review of the limits: one tenant could add 9,000 records a second, and each tenant could store 8 GiB.

**Fix.** `--max-tenant-daily-requests` is compared with the day's rollup. For `--max-total-payload-size`, a tenant may store as much as all tenants leave free. A plain limit on the sum
would let eight tenants refuse all others; with this rule, N large ones stop at 1/(N + 1) each, and that much stays free.

**Cost.** One more index probe for each tenant in a batch of accepts. Many tenants can still fill a disk with records, each below its limit.

**Tests.** `test_large_tenant_is_refused_first_at_the_total_limit`, `test_tenant_is_refused_at_its_daily_limit`.
