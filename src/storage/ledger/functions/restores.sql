-- A ledger member sets this Unix time before a promotion that may lose commits. So
-- it precedes every later bill, which a row could not. It is NULL without such a loss.
CREATE OR REPLACE FUNCTION get_accepted_loss_time() RETURNS bigint LANGUAGE sql STABLE
RETURN nullif(current_setting('moeserve.accepted_loss_time', true), '')::bigint;

-- An accepted loss forks the ledger as a restore does. Must precede each change of
-- the final time.
CREATE OR REPLACE FUNCTION record_accepted_loss() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO restores
    SELECT md5(loss_time::text)::uuid, final_time, loss_time / 900 * 900 + 900
    FROM usage_detail, get_accepted_loss_time() AS loss_time WHERE loss_time IS NOT NULL
  ON CONFLICT (id) DO NOTHING;
END $$;

CREATE OR REPLACE FUNCTION retain_bill() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  IF NEW.created_time < greatest((SELECT max(end_time) FROM restores),
                                 get_accepted_loss_time() / 900 * 900 + 900) THEN
    INSERT INTO retained_bills
      VALUES (NEW.id, NEW.tenant_id, NEW.created_time, NEW.prompt_calls,
              NEW.prompt_tokens, NEW.cached_tokens, NEW.calls_per_token,
              NEW.billed_tokens, OLD.billed_tokens IS NULL AND EXISTS (
                SELECT FROM restores WHERE marks_unbilled AND end_time > NEW.created_time),
              OLD.billed_tokens)
    ON CONFLICT (id) DO UPDATE
      SET billed_tokens = greatest(retained_bills.billed_tokens, excluded.billed_tokens);
  END IF;
  RETURN NULL;
END $$;

CREATE OR REPLACE TRIGGER retain_bill AFTER UPDATE OF billed_tokens ON requests
  FOR EACH ROW WHEN (NEW.billed_tokens > coalesce(OLD.billed_tokens, 0))
  EXECUTE FUNCTION retain_bill();
