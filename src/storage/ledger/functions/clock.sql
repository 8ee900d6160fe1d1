CREATE OR REPLACE FUNCTION is_clock_step(observed_at timestamptz) RETURNS boolean
  LANGUAGE sql STABLE RETURN abs(extract(epoch FROM now() - observed_at)) > 300;

CREATE OR REPLACE FUNCTION is_clock_stable() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT NOT is_clock_step(observed_at) AND now() >= paused_until
          FROM maintenance_clock);
END $$;

-- Returns the most by which the clock has advanced further than time has elapsed, since
-- any moment of the last `duration`.
CREATE OR REPLACE FUNCTION get_skipped_time(duration interval)
RETURNS interval LANGUAGE sql STABLE RETURN (
  SELECT make_interval(secs => greatest(max(seconds + later_seconds), 0))
  FROM (SELECT *, sum(seconds) OVER (ORDER BY number DESC) - seconds AS later_seconds
        FROM clock_steps) AS steps
  WHERE extract(epoch FROM now() - end_time) - later_seconds < extract(epoch FROM duration));

-- Returns by how much the clock may be ahead. A period that is final stays so, and
-- therefore waits for this time too. A step of up to an hour is within the skew that
-- gateways may have.
CREATE OR REPLACE FUNCTION get_unconfirmed_time()
RETURNS interval LANGUAGE sql STABLE RETURN (
  SELECT make_interval(secs => CASE WHEN sum(seconds) > 3600 THEN sum(seconds) ELSE 0 END)
  FROM clock_steps WHERE abs(seconds) > 3600);

-- Counts all steps up to now as time that has elapsed.
CREATE OR REPLACE FUNCTION confirm_clock() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  PERFORM pg_advisory_xact_lock(hashtext('moeserve maintenance'));
  PERFORM observe_clock(0);
  DELETE FROM clock_steps;
END $$;

-- Records the time, and corrects what a clock that was ahead has written.
CREATE OR REPLACE FUNCTION observe_clock(row_limit integer)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  -- A new ledger may wait long for its first gateway.
  INSERT INTO clock_steps
    SELECT (SELECT coalesce(max(number), 0) + 1 FROM clock_steps), now(),
           extract(epoch FROM now() - observed_at)
    FROM maintenance_clock WHERE is_clock_step(observed_at) AND (
      (SELECT final_time FROM usage_detail) > 0 OR EXISTS (SELECT FROM requests));
  UPDATE maintenance_clock SET observed_at = now(), paused_until =
    CASE WHEN is_clock_step(observed_at) THEN now() + interval '15 min'
         ELSE paused_until END;
  IF is_clock_stable() THEN RETURN; END IF;
  DELETE FROM capped_months WHERE end_time > get_month_start();
  UPDATE streams SET ended_at = now() WHERE id = ANY (ARRAY(
    SELECT id FROM streams WHERE ended_at > now() + interval '1 min'
    LIMIT row_limit FOR UPDATE SKIP LOCKED));
END $$;
