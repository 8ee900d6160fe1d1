-- Finds the positions of a prompt that its tenant has paid for. prompt_prefixes.h has
-- the format: a page hash has 6 bytes, a token 4, a page 64 tokens and a block 128 pages.

CREATE OR REPLACE FUNCTION get_prefix_lifetime() RETURNS interval LANGUAGE sql IMMUTABLE
  RETURN interval '5 min';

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

-- Returns the leading pages of a block that the prompt of a recent request with a bill
-- also has, or NULL for under `min_page_count`. It passes at most 256 other requests in
-- each direction.
CREATE OR REPLACE FUNCTION count_paid_pages(tenant bigint, block_hashes bytea,
                                            min_page_count integer)
RETURNS integer LANGUAGE plpgsql STABLE AS $$
DECLARE
  low bytea := substr(block_hashes, 1, 6 * (min_page_count + 1));
  high bytea := low || '\xffffffffffffff'::bytea;
BEGIN
  RETURN greatest(
    (SELECT count_common_elements(page_hashes, block_hashes, 6)
     FROM (SELECT id, page_hashes FROM prompt_prefixes
           WHERE tenant_id = tenant AND page_hashes >= low AND page_hashes < block_hashes
           ORDER BY page_hashes DESC LIMIT 256) AS neighbors
     WHERE is_recently_paid(id) LIMIT 1),
    (SELECT count_common_elements(page_hashes, block_hashes, 6)
     FROM (SELECT id, page_hashes FROM prompt_prefixes
           WHERE tenant_id = tenant AND page_hashes >= block_hashes AND page_hashes < high
           ORDER BY page_hashes LIMIT 256) AS neighbors
     WHERE is_recently_paid(id) LIMIT 1)) - 1;
END $$;

CREATE OR REPLACE FUNCTION is_recently_paid(request_id text)
RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN EXISTS (
    SELECT FROM streams JOIN requests USING (id)
    WHERE id = request_id AND count_recorded_tokens(requests, streams) > 0
      AND (ended_at < now() - get_prefix_lifetime()) IS NOT TRUE);
END $$;

-- Returns the recent requests whose prompt, without its suffix, starts `prompt`, as
-- PrefixMatch. It omits those that have ended and match at most `known_count` tokens, or
-- the paid ones of an earlier row. The last row may be that of count_paid_pages().
--
-- The greatest stem up to a bound is either a prefix of the bound, or shows by what they
-- have in common the longest prefix that can exist. So the loop visits the prefixes from
-- the longest on. One statement passes all pages without such a stem, because starting a
-- statement costs more than ten index probes.
CREATE OR REPLACE FUNCTION match_prompt(
  item_number bigint, tenant bigint, prompt_hashes bytea, prompt bytea, known_count integer)
RETURNS SETOF prefix_match LANGUAGE plpgsql STABLE AS $$
DECLARE
  max_count integer := length(prompt) / 4;  -- Of the tokens of the next key.
  page_count integer;
  row_budget integer := 256;  -- Each 4 KiB that is returned counts as a row.
  miss_budget integer := 8;  -- Of stems that have no row with a matching suffix.
  is_last_group boolean := false;
  key bytea;
  stem_key bytea;
  other record;
  stem_end integer;
  result prefix_match;
BEGIN
  LOOP
    SELECT 64 * page + count_common_elements(stem, substr(prompt, 256 * page + 1, 256), 4),
           page_hashes, stem
      INTO stem_end, key, stem_key
      FROM generate_series(max_count / 64, 0, -1) WITH ORDINALITY AS pages (page, number),
        LATERAL (
          SELECT page_hashes, stem FROM prompt_prefixes
          WHERE tenant_id = tenant
            AND page_hashes = substr(prompt_hashes, 6 * 128 * (page / 128) + 1,
                                     6 * (page % 128 + 1))
            AND stem <= substr(prompt, 256 * page + 1, least(4 * max_count - 256 * page, 256))
          ORDER BY stem DESC LIMIT 1) AS greatest_row
      ORDER BY number LIMIT 1;
    EXIT WHEN NOT FOUND;
    max_count := stem_end;
    CONTINUE WHEN 4 * (stem_end % 64) < length(stem_key);
    FOR other IN
      SELECT id, suffix, choice_count, spooled_tokens, spooled_hash, state.*
      FROM (SELECT * FROM prompt_prefixes
            WHERE tenant_id = tenant AND page_hashes = key AND stem = stem_key
            ORDER BY accepted_at DESC LIMIT row_budget) AS prefixes, LATERAL (
        SELECT tokens || recent_tokens AS tokens, ended_at, lease_id, cached_tokens,
               count_recorded_tokens(requests, streams) AS recorded_count
        FROM streams JOIN requests USING (id) WHERE id = prefixes.id OFFSET 0) AS state
      -- The suffix must match entirely, or beyond `known_count`.
      WHERE substr(suffix, 1, 4 * greatest(known_count + 1 - stem_end, 0))
            = substr(prompt, 4 * stem_end + 1,
                     least(length(suffix), 4 * greatest(known_count + 1 - stem_end, 0)))
    LOOP
      EXIT WHEN row_budget <= 0;
      row_budget := row_budget - 1;
      CONTINUE WHEN other.ended_at < now() - get_prefix_lifetime();
      result := NULL;
      result.item_number := item_number;
      result.prompt_tokens := stem_end + length(other.suffix) / 4;
      result.matched_tokens := stem_end + count_common_elements(
        other.suffix || CASE WHEN other.choice_count = 1 THEN other.tokens ELSE '' END,
        substr(prompt, 4 * stem_end + 1), 4);
      result.recorded_tokens := other.recorded_count;
      IF other.ended_at IS NULL THEN
        SELECT extract(epoch FROM now() - renewed_at) INTO result.renewal_age FROM leases
          WHERE id = other.lease_id
            AND NOT EXISTS (SELECT FROM replayed_leases WHERE lease_id = other.lease_id);
      END IF;
      IF other.choice_count > 1 AND result.matched_tokens = result.prompt_tokens
         AND length(prompt) / 4 > result.prompt_tokens AND (other.ended_at IS NULL
           OR position(substr(prompt, 4 * result.prompt_tokens + 1, 4) IN other.tokens) > 0) THEN
        result.tokens := other.tokens;
        result.payload := read_payload(other.id);
        row_budget := row_budget - (length(result.tokens) + length(result.payload)) / 4096;
      END IF;
      IF other.choice_count = 1 AND result.matched_tokens >= result.prompt_tokens
         AND result.prompt_tokens + other.spooled_tokens
             BETWEEN result.matched_tokens + 1 AND length(prompt) / 4 THEN
        result.spooled_tokens := other.spooled_tokens;
        result.spooled_hash := other.spooled_hash;
      END IF;
      IF result.matched_tokens > known_count
         OR num_nonnulls(result.renewal_age, result.payload, result.spooled_hash) > 0 THEN
        RETURN NEXT result;
      END IF;
      CONTINUE WHEN other.recorded_count = 0;
      known_count := greatest(known_count, least(
        result.matched_tokens, result.prompt_tokens + other.recorded_count - 1));
      -- It has paid for a part of its prompt, so no shorter one continues past that.
      -- A scored prompt has no cached token, whatever was paid for.
      is_last_group := is_last_group OR (
        result.matched_tokens >= result.prompt_tokens
        AND other.cached_tokens BETWEEN 1 AND result.prompt_tokens - 2);
    END LOOP;
    miss_budget := miss_budget - (NOT FOUND)::integer;
    EXIT WHEN is_last_group OR row_budget <= 0 OR miss_budget = 0 OR stem_end = 0;
    max_count := stem_end - 1;
  END LOOP;
  FOR block_index IN REVERSE (count_hashed_pages(prompt_hashes) - 1) / 128
                             .. known_count / (64 * 128) LOOP
    EXIT WHEN known_count / 64 >= count_hashed_pages(prompt_hashes);
    page_count := 128 * block_index + count_paid_pages(
      tenant, get_block_hashes(prompt_hashes, block_index),
      greatest(known_count / 64 - 128 * block_index, 0) + 1);
    CONTINUE WHEN page_count IS NULL;
    result := ROW(item_number, 64 * page_count, 64 * page_count, 1, NULL, NULL, NULL, NULL, NULL);
    RETURN NEXT result;
    RETURN;
  END LOOP;
END $$;

-- Deletes the rows of the requests that ended a lifetime ago, except those that can be
-- resumed. All rows are deleted with their payload at the latest.
CREATE OR REPLACE FUNCTION expire_prefixes(row_limit integer)
RETURNS integer LANGUAGE plpgsql AS $$
DECLARE
  end_time timestamptz := now() - get_prefix_lifetime();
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
