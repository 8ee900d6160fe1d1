-- Returns the tenant's newest requests from `period_start` on that precede
-- (cursor_time, cursor_id). A NULL `key` selects all keys. Without enable_sort,
-- the generic plan could sort the whole period for one page.
CREATE OR REPLACE FUNCTION list_newest_requests(
  tenant bigint, key text, period_start bigint, cursor_time bigint,
  cursor_id text, row_limit integer)
RETURNS SETOF requests LANGUAGE plpgsql STABLE SET enable_sort = off AS $$
BEGIN
  RETURN QUERY
    WITH archived AS NOT MATERIALIZED (
      SELECT (convert_from_archived(archived_requests)).* FROM archived_requests
      WHERE tenant_id = tenant
        AND created_time BETWEEN period_start AND cursor_time
        AND (created_time, get_id_suffix(id))
            < (cursor_time, get_id_suffix(cursor_id)))
    SELECT * FROM (
      (SELECT * FROM requests
       -- With `=`, the index of all tenants' times would have this order too.
       WHERE tenant_id = ANY (ARRAY[tenant]) AND (key IS NULL OR key_id = key)
         AND created_time BETWEEN period_start AND cursor_time
         AND (created_time, get_id_suffix(id))
             < (cursor_time, get_id_suffix(cursor_id))
       ORDER BY tenant_id DESC, created_time DESC, get_id_suffix(id) DESC LIMIT row_limit)
      UNION ALL
      (SELECT * FROM archived WHERE key IS NULL
       ORDER BY created_time DESC, get_id_suffix(id) DESC LIMIT row_limit)
      UNION ALL
      (SELECT * FROM archived WHERE key IS NOT NULL AND key_id = key
       ORDER BY created_time DESC, get_id_suffix(id) DESC LIMIT row_limit)) AS pages
    ORDER BY created_time DESC, get_id_suffix(id) DESC LIMIT row_limit;
END $$;
