-- Finds the positions of a prompt that its tenant has paid for. prompt_prefixes.h has
-- the format: a page hash has 6 bytes, a token 4, a page 64 tokens and a block 128 pages.

CREATE OR REPLACE FUNCTION get_prefix_lifetime() RETURNS interval LANGUAGE sql IMMUTABLE
  RETURN interval '5 min';

-- Requests that have ended until `cutoff_time` have expired. A step of the clock appears
-- as an outage, so nothing more expires during an outage, or for a lifetime after it.
CREATE OR REPLACE FUNCTION get_prefix_cutoff()
RETURNS TABLE (cutoff_time timestamptz) LANGUAGE sql STABLE AS $$
  SELECT least(now() - get_prefix_lifetime(), (
    SELECT (SELECT ended_at FROM prefix_expiry) FROM availability
    WHERE is_outage(last_renewal_time) OR start_time > now() - get_prefix_lifetime()))
$$;

-- Returns the number of leading elements of `element_size` bytes that are equal.
CREATE OR REPLACE FUNCTION count_common_elements(first bytea, second bytea,
                                                 element_size integer)
RETURNS integer LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
  low integer := 0;
  high integer := least(length(first), length(second)) / element_size;
  middle integer := high;
BEGIN
  WHILE low < high LOOP
    IF substr(first, 1, middle * element_size) = substr(second, 1, middle * element_size) THEN
      low := middle;
    ELSE
      high := middle - 1;
    END IF;
    middle := (low + high + 1) / 2;
  END LOOP;
  RETURN low;
END $$;

CREATE OR REPLACE FUNCTION get_block_hashes(page_hashes bytea, block_index integer)
RETURNS bytea LANGUAGE sql IMMUTABLE
  RETURN substr(page_hashes, 6 * 128 * block_index + 1, 6 * 129);

CREATE OR REPLACE FUNCTION count_hashed_pages(page_hashes bytea)
RETURNS integer LANGUAGE sql IMMUTABLE RETURN length(page_hashes) / 6 - 1;

-- Starting a statement costs more than ten index probes. So PostgreSQL inlines the
-- functions in SQL into one plan for a batch, and few prompts need the one in PL/pgSQL.

-- Returns whether the request has a bill, if it runs, or has one and has not expired.
CREATE OR REPLACE FUNCTION find_recent_request(request_id text)
RETURNS TABLE (has_bill boolean) LANGUAGE sql STABLE AS $$
  SELECT count_recorded_tokens(requests, streams) > 0 FROM streams JOIN requests USING (id)
  WHERE id = request_id AND (ended_at IS NULL OR (
    count_recorded_tokens(requests, streams) > 0 AND (
      ended_at > now() - get_prefix_lifetime()
      OR ended_at > (SELECT cutoff_time FROM get_prefix_cutoff()))))
  OFFSET 0
$$;

-- Returns the most leading pages of a prompt that the prompt of a recent request also
-- has, if they exceed `known_count` tokens. In each block, it passes at most 256 other
-- requests in each direction. Pages that such a request got as cached are paid for.
CREATE OR REPLACE FUNCTION find_shared_pages(tenant bigint, prompt_hashes bytea,
                                             known_count integer, requires_bill boolean)
RETURNS TABLE (page_count integer, is_paid boolean) LANGUAGE sql STABLE AS $$
  SELECT 128 * block_index + hash_count - 1, has_bill
  FROM generate_series((count_hashed_pages(prompt_hashes) - 1) / 128, known_count / 8192, -1)
         WITH ORDINALITY AS blocks (block_index, number),
    LATERAL (
      SELECT block_hashes,
             substr(block_hashes, 1, 6 * (greatest(known_count / 64 - 128 * block_index, 0) + 2))
      FROM (SELECT get_block_hashes(prompt_hashes, block_index)) AS block (block_hashes)
      OFFSET 0) AS bounds (block_hashes, low),
    LATERAL (
      SELECT count_common_elements(page_hashes, block_hashes, 6) AS hash_count, has_bill
      FROM (VALUES (true), (false)) AS directions (is_backward), LATERAL (
        SELECT page_hashes, payment.has_bill FROM (
          (SELECT id, page_hashes FROM prompt_prefixes
           WHERE is_backward AND tenant_id = tenant
             AND page_hashes >= low AND page_hashes < block_hashes
           ORDER BY page_hashes DESC LIMIT 256)
          UNION ALL
          (SELECT id, page_hashes FROM prompt_prefixes
           WHERE NOT is_backward AND tenant_id = tenant AND page_hashes >= block_hashes
             AND page_hashes < low || '\xffffffffffffff'::bytea
           ORDER BY page_hashes LIMIT 256)) AS neighbors,
          find_recent_request(neighbors.id) AS request, LATERAL (
            SELECT request.has_bill OR (
              SELECT cached_tokens / 64 FROM requests WHERE id = neighbors.id)
              >= 128 * block_index + count_common_elements(page_hashes, block_hashes, 6) - 1
            OFFSET 0) AS payment (has_bill)
        WHERE payment.has_bill OR NOT requires_bill LIMIT 1) AS neighbor
      ORDER BY hash_count DESC, has_bill DESC LIMIT 1) AS common
  WHERE known_count / 64 < count_hashed_pages(prompt_hashes)
  ORDER BY number LIMIT 1
$$;

-- Is rarely called, and so stays out of the batch's plan. Returns NULL for no page.
CREATE OR REPLACE FUNCTION count_paid_pages(tenant bigint, prompt_hashes bytea,
                                            known_count integer)
RETURNS integer LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN (SELECT page_count FROM find_shared_pages(tenant, prompt_hashes, known_count, true));
END $$;

-- Returns the tenant's keys that start the first `max_count` tokens of `prompt`, from the
-- longest to those in the page of `min_count`. Each probe finds the greatest stem that can
-- still be one, and what that has in common with the prompt bounds the next probe.
CREATE OR REPLACE FUNCTION list_prefix_keys(
  tenant bigint, prompt_hashes bytea, prompt bytea, min_count integer, max_count integer)
RETURNS TABLE (key_hashes bytea, key_stem bytea, stem_end integer)
LANGUAGE sql STABLE AS $$
  SELECT hashes, key.stem, 64 * page + length(key.stem) / 4
  FROM generate_series(max_count / 64, min_count / 64, -1) AS page,
    LATERAL (
      SELECT substr(prompt_hashes, 6 * 128 * (page / 128) + 1, 6 * (page % 128 + 1)),
             substr(prompt, 256 * page + 1, least(4 * max_count - 256 * page, 256))
      OFFSET 0) AS bounds (hashes, bound),
    LATERAL (
      SELECT stem FROM prompt_prefixes
      WHERE tenant_id = tenant AND page_hashes = hashes AND stem <= bound
      ORDER BY stem DESC LIMIT 1) AS greatest_row,
    LATERAL (
      WITH RECURSIVE probes (stem) AS (
        SELECT greatest_row.stem
        UNION ALL
        SELECT next_row.stem FROM probes, LATERAL (
          SELECT stem FROM prompt_prefixes
          WHERE tenant_id = tenant AND page_hashes = hashes AND stem < probes.stem
            AND stem <= substr(bound, 1, 4 * count_common_elements(probes.stem, bound, 4))
          ORDER BY stem DESC LIMIT 1) AS next_row)
      SELECT stem FROM probes WHERE stem = substr(bound, 1, length(stem))) AS key
$$;

-- Returns rows of the key that ends at `stem_end`. If `is_whole`, these are the newest
-- whose suffix continues `prompt`. Otherwise they are the nearest whose suffix does so
-- only in part, but beyond `known_count`.
CREATE OR REPLACE FUNCTION list_key_rows(
  tenant bigint, key_hashes bytea, key_stem bytea, stem_end integer, prompt bytea,
  known_count integer, is_whole boolean)
RETURNS SETOF prompt_prefixes LANGUAGE sql STABLE AS $$
  -- The sizes are those of CountSuffixTokens().
  SELECT prefixes.*
  FROM generate_series(least(stem_end / 16, 4), least((stem_end + 4) / 16, 4)) AS suffix_count,
    LATERAL (
      SELECT * FROM prompt_prefixes
      WHERE tenant_id = tenant AND page_hashes = key_hashes AND stem = key_stem
        AND suffix = substr(prompt, 4 * stem_end + 1, 4 * suffix_count)
      ORDER BY accepted_at DESC LIMIT 256) AS prefixes
  WHERE is_whole
  UNION ALL
  SELECT prefixes.*
  FROM (SELECT substr(prompt, 4 * stem_end + 1, 16),
               substr(prompt, 4 * stem_end + 1, 4 * greatest(known_count + 1 - stem_end, 0))
        OFFSET 0) AS bounds (own_suffix, low),
    LATERAL (
      (SELECT * FROM prompt_prefixes
       WHERE tenant_id = tenant AND page_hashes = key_hashes AND stem = key_stem
         AND suffix >= low AND suffix < own_suffix
       ORDER BY suffix DESC LIMIT 256)
      UNION ALL
      (SELECT * FROM prompt_prefixes
       WHERE tenant_id = tenant AND page_hashes = key_hashes AND stem = key_stem
         AND suffix > own_suffix AND suffix < low || '\xffffffff'::bytea
       ORDER BY suffix LIMIT 256)) AS prefixes
  WHERE NOT is_whole AND stem_end + 3 > known_count
    AND suffix <> substr(own_suffix, 1, length(suffix))
$$;

-- Returns the recent requests whose prompt, without its suffix, starts the first
-- `max_count` tokens of `prompt`, as PrefixMatch. It omits those that have ended and match
-- at most `known_count` tokens, or the paid ones of an earlier row. No match ends the search
-- of the longest keys, because a shorter prompt's output can continue past a longer prompt.
CREATE OR REPLACE FUNCTION match_earlier_prompts(
  item_number bigint, tenant bigint, prompt_hashes bytea, prompt bytea, known_count integer,
  max_count integer)
RETURNS SETOF prefix_match LANGUAGE plpgsql STABLE AS $$
DECLARE
  is_whole boolean;
  min_count integer := 0;
  row_budget integer;  -- Of compared rows. Each 4 KiB that is returned counts as a row.
  other record;
  result prefix_match;
BEGIN
  FOREACH is_whole IN ARRAY '{true, false}'::boolean[] LOOP
    row_budget := 256;
    FOR other IN
      SELECT id, stem_end, suffix, choice_count, spooled_tokens, spooled_hash, state.*
      FROM (SELECT stem_end, prefixes.*
            FROM (SELECT * FROM list_prefix_keys(tenant, prompt_hashes, prompt, min_count,
                                                 max_count)
                  -- At least 32 of them are within `known_count`, unless 224 are not.
                  LIMIT least(32 + greatest(max_count - known_count, 0), 256)) AS keys,
              list_key_rows(tenant, key_hashes, key_stem, stem_end, prompt, known_count,
                            is_whole) AS prefixes
            LIMIT least(512 + 8 * greatest(max_count - known_count, 0), 2048)) AS prefixes,
      LATERAL (
        SELECT tokens, recent_tokens, ended_at, lease_id,
               count_recorded_tokens(requests, streams) AS recorded_count
        FROM streams JOIN requests USING (id)
        WHERE id = prefixes.id AND (
          ended_at IS NULL OR ended_at > now() - get_prefix_lifetime()
          OR ended_at > (SELECT cutoff_time FROM get_prefix_cutoff()))
        OFFSET 0) AS state
    LOOP
      result := NULL;
      result.prompt_tokens := other.stem_end + length(other.suffix) / 4;
      CONTINUE WHEN known_count >= CASE
        WHEN NOT is_whole THEN other.stem_end + count_common_elements(
          other.suffix, substr(prompt, 4 * other.stem_end + 1, 16), 4)
        WHEN other.ended_at IS NOT NULL THEN result.prompt_tokens + other.recorded_count END;
      row_budget := row_budget - 1;
      result.item_number := item_number;
      result.matched_tokens := other.stem_end + count_common_elements(
        other.suffix || CASE WHEN other.choice_count = 1
                             THEN other.tokens || other.recent_tokens ELSE '' END,
        substr(prompt, 4 * other.stem_end + 1), 4);
      result.recorded_tokens := other.recorded_count;
      IF other.ended_at IS NULL THEN
        result.renewal_age := get_renewal_age(other.id, other.lease_id);
      END IF;
      IF other.choice_count > 1 AND is_whole AND length(prompt) / 4 > result.prompt_tokens
         AND (other.ended_at IS NULL OR position(substr(prompt, 4 * result.prompt_tokens + 1, 4)
                                                 IN other.tokens || other.recent_tokens) > 0) THEN
        result.tokens := other.tokens || other.recent_tokens;
        result.payload := read_payload(other.id);
        row_budget := row_budget - (length(result.tokens) + length(result.payload)) / 4096;
      END IF;
      IF other.choice_count = 1 AND is_whole
         AND result.prompt_tokens + other.spooled_tokens
             BETWEEN result.matched_tokens + 1 AND length(prompt) / 4 THEN
        result.spooled_tokens := other.spooled_tokens;
        result.spooled_hash := other.spooled_hash;
      END IF;
      IF result.matched_tokens > known_count
         OR num_nonnulls(result.renewal_age, result.payload, result.spooled_hash) > 0 THEN
        RETURN NEXT result;
      END IF;
      IF other.recorded_count > 0 THEN
        known_count := greatest(known_count, least(
          result.matched_tokens, result.prompt_tokens + other.recorded_count - 1));
      END IF;
      EXIT WHEN row_budget <= 0 OR known_count >= length(prompt) / 4;
    END LOOP;
    min_count := greatest(known_count - 2, 0);
    EXIT WHEN min_count > max_count OR known_count >= length(prompt) / 4;
  END LOOP;
END $$;

-- Returns the rows of match_earlier_prompts(), one for the paid pages, and one for further
-- pages of a running request without a bill.
CREATE OR REPLACE FUNCTION match_prompt(
  item_number bigint, tenant bigint, prompt_hashes bytea, prompt bytea, known_count integer)
RETURNS SETOF prefix_match LANGUAGE sql STABLE AS $$
  SELECT result.*
  FROM (SELECT stem_end FROM list_prefix_keys(tenant, prompt_hashes, prompt, 0, length(prompt) / 4)
        LIMIT 1) AS longest_key,
    match_earlier_prompts(item_number, tenant, prompt_hashes, prompt, known_count, stem_end)
      AS result
  UNION ALL
  SELECT item_number, prompt_count, matched_count, recorded_count, renewal_age,
         NULL, NULL, NULL, NULL
  FROM find_shared_pages(tenant, prompt_hashes, known_count, false),
    LATERAL (SELECT 64 * CASE WHEN is_paid THEN page_count
                              ELSE count_paid_pages(tenant, prompt_hashes, known_count) END
             OFFSET 0) AS paid (token_count),
    LATERAL (VALUES (token_count, token_count, 1, NULL::float8),
                    (length(prompt) / 4, CASE WHEN NOT is_paid THEN 64 * page_count END, 0, 0))
      AS matches (prompt_count, matched_count, recorded_count, renewal_age)
  WHERE matched_count IS NOT NULL
$$;

-- Deletes the rows of the requests that have expired, except those that can be
-- resumed. All rows are deleted with their payload at the latest.
CREATE OR REPLACE FUNCTION expire_prefixes(row_limit integer)
RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
  end_time timestamptz := (SELECT cutoff_time FROM get_prefix_cutoff());
  start_time timestamptz := (SELECT least(ended_at, end_time) FROM prefix_expiry);
  ids text[];
  last_time timestamptz;
BEGIN
  SELECT coalesce(array_agg(id), '{}'), max(ended_at) INTO ids, last_time FROM (
    SELECT id, ended_at FROM streams WHERE ended_at > start_time AND ended_at <= end_time
    ORDER BY ended_at FETCH FIRST (row_limit) ROWS WITH TIES) AS expired;
  IF last_time IS NULL THEN
    UPDATE prefix_expiry SET ended_at = end_time WHERE ended_at > end_time;
    RETURN 0;
  END IF;
  DELETE FROM prompt_prefixes WHERE id = ANY (ids)
    AND (SELECT status FROM requests WHERE requests.id = prompt_prefixes.id) <> 'failed';
  UPDATE prefix_expiry SET ended_at = last_time;
  RETURN least(cardinality(ids), row_limit);
END $$;

CREATE OR REPLACE FUNCTION delete_prefixes() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  DELETE FROM prompt_prefixes WHERE id = ANY (ARRAY(SELECT id FROM old_rows));
  RETURN NULL;
END $$;
CREATE OR REPLACE TRIGGER delete_prefixes AFTER DELETE ON payloads
  REFERENCING OLD TABLE AS old_rows EXECUTE FUNCTION delete_prefixes();
