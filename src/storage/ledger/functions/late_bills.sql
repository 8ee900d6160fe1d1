-- A report can arrive after its grant has expired and others have spent the cap. What
-- does not fit is then an adjustment in the first second of the next month.

-- Returns those of the requests of capped tenants whose further usage is an adjustment,
-- and whose `token_counts` exceed their grants.
CREATE OR REPLACE FUNCTION list_late_requests(ids text[], token_counts integer[])
RETURNS requests[] LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN ARRAY(
    SELECT request FROM (
      SELECT id, max(reported_count) FROM unnest(ids, token_counts) AS items (id, reported_count)
      GROUP BY id) AS reports (reported_id, reported_count), read_request(reported_id) AS request
    WHERE created_time < (SELECT final_time FROM usage_detail)
      AND (SELECT monthly_expert_calls >= 0 FROM tenants WHERE id = tenant_id)
      AND (SELECT true FROM grants
           WHERE request_id = reported_id AND token_count >= reported_count LIMIT 1) IS NULL);
END $$;

-- Takes the result of list_late_requests() from before this transaction has billed them.
-- Both deltas keep the request's creation time, so a restore sees its bill once.
CREATE OR REPLACE FUNCTION defer_excess_calls(old_requests requests[])
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  late record;
  excess_calls bigint;
BEGIN
  FOR late IN
    SELECT old.tenant_id, array_agg(old.created_time) AS created_times,
           array_agg(added_calls) AS call_counts
    FROM unnest(old_requests) AS old, read_request(old.id) AS request,
         LATERAL (SELECT count_expert_calls(request, request.billed_tokens)
                           - count_expert_calls(request, old.billed_tokens)) AS added (added_calls)
    WHERE added_calls > 0 GROUP BY 1 ORDER BY 1
  LOOP
    PERFORM pg_advisory_xact_lock(get_budget_lock_key(late.tenant_id));
    PERFORM release_allowances(late.tenant_id);
    SELECT committed_calls - monthly_expert_calls INTO excess_calls
      FROM tenants, sum_spending(ARRAY[id], get_month_start())
      WHERE id = late.tenant_id AND monthly_expert_calls >= 0;
    CONTINUE WHEN (excess_calls > 0) IS NOT TRUE;
    INSERT INTO usage_deltas
      SELECT late.tenant_id, created_time, 0, 0, 0, 0, sign * deferred_calls, posting_time
      FROM (SELECT created_time, least(calls, excess_calls + calls
                                              - sum(calls) OVER (ORDER BY number))
            FROM unnest(late.created_times, late.call_counts)
              WITH ORDINALITY AS bills (created_time, calls, number))
             AS parts (created_time, deferred_calls),
           (VALUES (-1, floor(extract(epoch FROM now()))::bigint),
                   (1, get_month_bound(get_month_start(), 1))) AS moves (sign, posting_time)
      WHERE deferred_calls > 0;
  END LOOP;
END $$;
