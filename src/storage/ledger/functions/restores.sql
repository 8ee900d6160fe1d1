CREATE OR REPLACE FUNCTION retain_bill() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF NEW.created_time < (SELECT max(end_time) FROM restores) THEN
    INSERT INTO retained_bills
      VALUES (NEW.id, NEW.tenant_id, NEW.created_time, NEW.prompt_calls,
              NEW.prompt_tokens, NEW.cached_tokens, NEW.calls_per_token,
              NEW.billed_tokens)
    ON CONFLICT (id) DO UPDATE SET billed_tokens = excluded.billed_tokens;
  END IF;
  RETURN NULL;
END $$;

CREATE OR REPLACE TRIGGER retain_bill AFTER UPDATE OF billed_tokens ON requests
  FOR EACH ROW WHEN (NEW.billed_tokens > coalesce(OLD.billed_tokens, 0))
  EXECUTE FUNCTION retain_bill();
