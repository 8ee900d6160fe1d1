-- Tenant names are unique without regard to letter case.

-- Names that already collide stay valid. The index holds the oldest of each
-- group, which excludes further variants.
ALTER TABLE tenants ADD is_case_duplicate boolean NOT NULL DEFAULT false;
UPDATE tenants SET is_case_duplicate = true
WHERE id NOT IN (SELECT min(id) FROM tenants GROUP BY lower(name));

CREATE UNIQUE INDEX ON tenants (lower(name)) WHERE NOT is_case_duplicate;
