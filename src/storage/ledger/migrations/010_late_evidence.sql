-- Evidence of delivery counts whenever it arrives, even without its tokens, and
-- never changes a final period. See journal/delivery-spool.md.

-- Maintenance locks the altered tables in another order.
SELECT pg_advisory_xact_lock(hashtext('moeserve maintenance'));

-- The highest delivered count that was reported beyond the tokens in `streams`:
-- by a spool, after the resume window, or after a backup was restored.
ALTER TABLE requests ADD reported_tokens integer;

CREATE OR REPLACE FUNCTION bill_request(
  stream streams, new_status text, code bytea, message bytea)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  request requests;
  token_count integer;
  new_count integer;
BEGIN
  IF new_status = 'failed' AND stream.is_cancel_requested THEN
    new_status := 'cancelled';
  END IF;
  SELECT * INTO request FROM requests WHERE id = stream.id;
  token_count := greatest(length(stream.tokens || stream.recent_tokens) / 4,
                          request.reported_tokens, request.billed_tokens);
  UPDATE requests SET status = new_status, billed_tokens = token_count,
      error_code = CASE WHEN new_status = 'failed' THEN code END,
      error_message = CASE WHEN new_status = 'failed' THEN message END
    WHERE id = stream.id;
  IF request.billed_tokens = token_count THEN RETURN; END IF;
  new_count := (request.billed_tokens IS NULL)::integer;
  INSERT INTO usage_deltas VALUES (
    request.tenant_id, request.created_time, new_count,
    new_count * request.prompt_tokens, new_count * request.cached_tokens,
    token_count - coalesce(request.billed_tokens, 0),
    count_expert_calls(request, token_count)
      - count_expert_calls(request, request.billed_tokens));
END $$;

-- Bills a report for a request whose stream was deleted, and which therefore
-- has no owner. `new_status` can only turn a failed request into a completed one.
CREATE FUNCTION bill_after_resume_window(request_id text, token_count integer,
                                         epoch integer, new_status text)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  request requests;
  stream streams;
BEGIN
  UPDATE requests SET reported_tokens = greatest(reported_tokens, token_count)
    WHERE id = request_id AND NOT (epoch = 0 AND status = 'cancelled')
    RETURNING * INTO request;
  IF NOT FOUND THEN RETURN; END IF;
  IF request.status = 'failed' AND new_status = 'completed' THEN
    request.status := new_status;
  END IF;
  stream.id := request_id;
  PERFORM bill_request(stream, request.status, request.error_code,
                       request.error_message);
END $$;

CREATE OR REPLACE FUNCTION record_progress(
  ids text[], epochs integer[], start_positions integer[], suffixes bytea[],
  statuses text[], codes bytea[], messages bytea[])
RETURNS SETOF request_result LANGUAGE plpgsql AS $$
DECLARE
  item record;
  stream streams;
  token_count integer;
BEGIN
  PERFORM require_replication();
  FOR item IN
    WITH locked AS MATERIALIZED (
      SELECT * FROM (
        SELECT * FROM unnest(ids, epochs, start_positions, suffixes, statuses,
                             codes, messages)
          WITH ORDINALITY AS items (id, epoch, start_position, suffix, status,
                                    code, message, number)
        ORDER BY id COLLATE "C", epoch, number) AS items
      LEFT JOIN LATERAL (
        SELECT ctid AS row_id,
               length(tokens) + length(recent_tokens)
                 < 4 * items.start_position AS has_gap,
               items.status IS NULL AND epoch = items.epoch
                 AND lease_id IS NOT NULL AND ended_at IS NULL
                 AND length(recent_tokens) < 192 AS is_plain_append
        FROM streams WHERE id = items.id FOR UPDATE) AS locked_row ON true
    ), appended AS (
      UPDATE streams SET recent_tokens = append_tokens(
          recent_tokens, start_position - length(tokens) / 4, suffix)
        FROM locked
        WHERE streams.ctid = row_id AND is_plain_append AND NOT has_gap
        RETURNING number)
    SELECT * FROM locked WHERE number NOT IN (SELECT number FROM appended)
    ORDER BY id COLLATE "C", epoch, number
  LOOP
    token_count := item.start_position + length(item.suffix) / 4;
    IF item.row_id IS NULL THEN
      PERFORM bill_after_resume_window(item.id, token_count, item.epoch,
                                       item.status);
      CONTINUE;
    END IF;
    -- Epoch 0 is a resume that delivered nothing itself, and so must not change
    -- the bill that a cancel has reported.
    IF item.epoch = 0 THEN
      CONTINUE WHEN (SELECT is_cancel_requested FROM streams WHERE id = item.id);
    END IF;
    IF item.has_gap THEN
      UPDATE requests SET reported_tokens = token_count
        WHERE id = item.id AND coalesce(reported_tokens, 0) < token_count;
    END IF;
    UPDATE streams SET recent_tokens = '',
        tokens = append_tokens(tokens || recent_tokens, item.start_position,
                               item.suffix),
        lease_id = CASE WHEN item.status IS NULL THEN lease_id END,
        ended_at = CASE WHEN item.status IS NOT NULL OR ended_at IS NOT NULL
                        THEN now() END
      WHERE id = item.id AND epoch = item.epoch AND lease_id IS NOT NULL
      RETURNING * INTO stream;
    IF NOT FOUND THEN
      PERFORM raise_position(item.id, item.start_position, item.suffix);
      CONTINUE WHEN NOT EXISTS (SELECT FROM streams
                                WHERE id = item.id AND epoch = item.epoch);
    ELSIF item.status IS NOT NULL THEN
      PERFORM bill_request(stream, item.status, item.code, item.message);
    ELSIF stream.ended_at IS NOT NULL THEN
      -- After its lease has expired, a request stays failed until it settles.
      PERFORM end_without_owner(stream);
    END IF;
    IF item.status IS NOT NULL THEN
      RETURN NEXT get_request(item.number, item.id, false, false);
    END IF;
  END LOOP;
END $$;

-- Records the counts and settlements of a spool, and returns a row for each item
-- whose request exists. An epoch can be issued again after a backup is restored,
-- so a settlement keeps its epoch only if the lease matches too. No stream has
-- epoch -1, which therefore only raises the count.
CREATE FUNCTION replay_deliveries(ids text[], lease_ids bigint[],
                                  epochs integer[], token_counts integer[],
                                  statuses text[], codes bytea[])
RETURNS SETOF request_result LANGUAGE plpgsql AS $$
DECLARE
  dimensions integer[] := ARRAY[cardinality(ids)];
  message bytea := 'the gateway of this request exited after the error';
BEGIN
  epochs := ARRAY(
    SELECT CASE WHEN epoch = 0 OR status <> 'running' AND lease_id =
                  (SELECT lease_id FROM streams WHERE streams.id = items.id)
                THEN epoch ELSE -1 END
    FROM unnest(ids, lease_ids, epochs, statuses)
      WITH ORDINALITY AS items (id, lease_id, epoch, status, number)
    ORDER BY number);
  PERFORM record_progress(
    ids, epochs, token_counts, array_fill(''::bytea, dimensions),
    array_replace(statuses, 'running', NULL), codes,
    array_fill(message, dimensions));
  RETURN QUERY
    SELECT result.* FROM unnest(ids) WITH ORDINALITY AS items (id, number),
                         get_request(number, items.id, false, false) AS result
    WHERE result.id IS NOT NULL;
END $$;

-- The usage before `final_time` never changes. Only maintenance advances it, in
-- the transaction that rolls up the deltas, so writers need no lock: a delta that
-- this transaction misses is posted at or after the new `final_time`.
ALTER TABLE usage_detail ADD final_time bigint NOT NULL DEFAULT 0;
ALTER TABLE usage_deltas ADD recorded_time bigint NOT NULL
  DEFAULT floor(extract(epoch FROM now()));

CREATE VIEW posted_usage_deltas AS
  SELECT tenant_id,
         CASE WHEN deltas.start_time >= final_time THEN deltas.start_time
              ELSE greatest(recorded_time, final_time) END AS start_time,
         requests, prompt_tokens, cached_tokens, completion_tokens,
         expert_calls, deltas.start_time AS created_time
  FROM usage_deltas AS deltas,
       (SELECT (SELECT final_time FROM usage_detail)) AS detail (final_time);

-- The part of the rollups that was posted later than its request's creation.
-- Kept permanently.
CREATE TABLE usage_adjustments (LIKE posted_usage_deltas);
CREATE INDEX ON usage_adjustments (tenant_id, start_time);

CREATE OR REPLACE FUNCTION roll_up_usage() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  -- All parts of one statement see the same deltas.
  WITH deltas AS (SELECT * FROM posted_usage_deltas),
       deleted AS (DELETE FROM usage_deltas),
       adjusted AS (INSERT INTO usage_adjustments
                    SELECT * FROM deltas WHERE start_time <> created_time)
  INSERT INTO usage_rollups AS total
    SELECT span, tenant_id, start_time / span * span, sum(requests),
           sum(prompt_tokens), sum(cached_tokens), sum(completion_tokens),
           sum(expert_calls)
    FROM deltas, (VALUES (1), (30), (900), (10800), (86400)) AS spans (span)
    GROUP BY 1, 2, 3
  ON CONFLICT (tenant_id, span_seconds, start_time) DO UPDATE SET
    requests = total.requests + excluded.requests,
    prompt_tokens = total.prompt_tokens + excluded.prompt_tokens,
    cached_tokens = total.cached_tokens + excluded.cached_tokens,
    completion_tokens = total.completion_tokens + excluded.completion_tokens,
    expert_calls = total.expert_calls + excluded.expert_calls;
END $$;

-- Rounds a bound before the retention period down to 15 minutes.
CREATE FUNCTION round_period_bound(bound bigint) RETURNS bigint
LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN CASE WHEN bound < (SELECT start_time FROM usage_detail)
              THEN bound / 900 * 900 ELSE bound END;
END $$;

CREATE OR REPLACE FUNCTION get_usage(tenant bigint, period_start bigint,
                                     period_end bigint)
RETURNS TABLE (request_sum bigint, prompt_sum bigint, cached_sum bigint,
               completion_sum bigint, expert_call_sum bigint)
LANGUAGE plpgsql STABLE AS $$
DECLARE
  detail usage_detail := (SELECT usage_detail FROM usage_detail);
BEGIN
  period_start := round_period_bound(period_start);
  period_end := round_period_bound(period_end);
  RETURN QUERY
    SELECT sum(sign * requests)::bigint, sum(sign * prompt_tokens)::bigint,
           sum(sign * cached_tokens)::bigint,
           sum(sign * completion_tokens)::bigint,
           sum(sign * expert_calls)::bigint
    FROM (
      SELECT CASE WHEN origin < target THEN sign ELSE -sign END AS sign,
             rollups.*
      FROM (
        SELECT 1, 86400, round_to_span(period_start, 86400),
               round_to_span(period_end, 86400)
        UNION ALL
        SELECT sign, steps.*
        FROM (VALUES (-1, period_start), (1, period_end)) AS bounds (sign, bound),
             LATERAL (SELECT round_to_span(bound, CASE
                        WHEN bound < detail.half_minute_start_time THEN 900
                        ELSE 30 END)) AS half_minutes (half_minute),
             LATERAL (VALUES
               (10800, round_to_span(bound, 86400), round_to_span(bound, 10800)),
               (900, round_to_span(bound, 10800), round_to_span(bound, 900)),
               (30, round_to_span(bound, 900), half_minute),
               (1, half_minute, bound)) AS steps
      ) AS ranges (sign, span, origin, target),
      LATERAL (SELECT * FROM usage_rollups
               WHERE tenant_id = tenant AND span_seconds = span
                 AND start_time >= least(origin, target)
                 AND start_time < greatest(origin, target)
               OFFSET 0) AS rollups  -- OFFSET 0 fixes the join order.
      WHERE origin <> target
      UNION ALL
      SELECT 1, 1, tenant_id, start_time, requests, prompt_tokens,
             cached_tokens, completion_tokens, expert_calls
      FROM posted_usage_deltas WHERE tenant_id = tenant
        AND start_time >= period_start AND start_time < period_end
    ) AS parts;
END $$;

CREATE FUNCTION get_adjustment_calls(tenant bigint, period_start bigint,
                                     period_end bigint)
RETURNS bigint LANGUAGE plpgsql STABLE AS $$
BEGIN
  period_start := round_period_bound(period_start);
  period_end := round_period_bound(period_end);
  RETURN (SELECT sum(expert_calls)
          FROM (TABLE usage_adjustments UNION ALL TABLE posted_usage_deltas)
            AS deltas
          WHERE tenant_id = tenant AND start_time <> created_time
            AND start_time >= period_start AND start_time < period_end);
END $$;

DROP FUNCTION run_maintenance;
CREATE FUNCTION run_maintenance(lease_duration interval, resume_window interval,
                                retention interval,
                                finality_delay interval DEFAULT '1 hour')
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
  row_limit CONSTANT integer := 2000;
  row_count integer;
BEGIN
  IF NOT pg_try_advisory_xact_lock(hashtext('moeserve maintenance')) THEN
    RETURN false;
  END IF;
  row_count := greatest(expire_leases(lease_duration, row_limit),
                        delete_content(resume_window, row_limit),
                        delete_history(retention, row_limit));
  PERFORM roll_up_usage();
  UPDATE usage_detail SET final_time =
    greatest(final_time, floor(extract(epoch FROM now() - finality_delay)));
  RETURN row_count = row_limit;
END $$;
