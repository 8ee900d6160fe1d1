-- Makes the resume window of each request start no earlier than its client's
-- retry. An item has an id, or else the idempotency hash of a request, which
-- stands for all prompts of its array.
CREATE OR REPLACE FUNCTION restart_resume_windows(
  tenant_ids bigint[], ids text[], idempotency_hashes bytea[],
  retry_delay_seconds double precision[])
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  refused record;
BEGIN
  FOR refused IN
    SELECT request.id, max(delay_seconds) AS delay_seconds
    FROM unnest(tenant_ids, ids, idempotency_hashes, retry_delay_seconds)
           AS items (tenant_id, id, hash, delay_seconds),
         LATERAL (
           SELECT id FROM (SELECT id, tenant_id FROM requests
                           WHERE id = items.id OFFSET 0) AS resumed
           WHERE tenant_id = items.tenant_id
           UNION ALL
           SELECT prompt.id FROM requests AS first_prompt, LATERAL (
             SELECT id FROM requests
             WHERE tenant_id = items.tenant_id
               AND created_time = first_prompt.created_time
               AND body_hash = first_prompt.body_hash OFFSET 0) AS prompt
           WHERE first_prompt.tenant_id = items.tenant_id
             AND first_prompt.idempotency_hash = items.hash) AS request
    GROUP BY request.id ORDER BY request.id
  LOOP
    -- The oldest `ended_at` limits archiving, so it moves too. The holder of
    -- a lock would delay all lookups, and the client's next attempt repeats the item.
    UPDATE streams SET retry_at = now() + refused.delay_seconds * interval '1 s',
        ended_at = CASE WHEN ended_at IS NOT NULL THEN now() END
      WHERE id = (SELECT id FROM streams WHERE id = refused.id FOR UPDATE SKIP LOCKED);
  END LOOP;
END $$;
