-- Returns the age at which a gateway expires the data of `setting`.
--
-- A ledger adopts the longest `gateway_value` of its first 15 minutes, and
-- afterwards only `moeserve retention` changes it. A gateway's longer value
-- applies to its own maintenance. The data must be that old by the gateway's
-- clock too, so a wrong clock on one side expires nothing early, and by
-- elapsed time, so a step of both clocks does not either.
CREATE OR REPLACE FUNCTION get_expiry_delay(
  setting text, gateway_value interval, gateway_time timestamptz)
RETURNS interval LANGUAGE plpgsql AS $$
DECLARE
  delay interval;
BEGIN
  INSERT INTO retention_settings
    VALUES (setting, gateway_value, now() + interval '15 min') ON CONFLICT DO NOTHING;
  UPDATE retention_settings SET duration = gateway_value
    WHERE name = setting AND duration < gateway_value AND now() < adoption_end;
  SELECT greatest(duration, gateway_value) INTO delay
    FROM retention_settings WHERE name = setting;
  -- A dispute period of zero means none.
  IF delay = interval '0' THEN RETURN delay; END IF;
  RETURN delay + get_skipped_time(delay) + greatest(now() - gateway_time, interval '0');
END $$;
