CREATE OR REPLACE FUNCTION is_clock_step(observed_at timestamptz) RETURNS boolean
  LANGUAGE sql STABLE RETURN abs(extract(epoch FROM now() - observed_at)) > 300;

CREATE OR REPLACE FUNCTION is_clock_stable() RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT NOT is_clock_step(observed_at) AND now() >= paused_until
          FROM maintenance_clock);
END $$;

-- Records the time, and corrects what a clock that was ahead has written.
CREATE OR REPLACE FUNCTION observe_clock(row_limit integer)
RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE maintenance_clock SET observed_at = now(), paused_until =
    CASE WHEN is_clock_step(observed_at) THEN now() + interval '15 min'
         ELSE paused_until END;
  IF is_clock_stable() THEN RETURN; END IF;
  DELETE FROM capped_months WHERE end_time > get_month_start();
  UPDATE streams SET ended_at = now() WHERE id = ANY (ARRAY(
    SELECT id FROM streams WHERE ended_at > now() + interval '1 min'
    LIMIT row_limit FOR UPDATE SKIP LOCKED));
END $$;
