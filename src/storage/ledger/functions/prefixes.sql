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

-- Starting a statement costs more than ten index probes. So PostgreSQL inlines the
-- functions in SQL into one plan for a batch, and few prompts need the one in PL/pgSQL.

-- Returns whether the request has a bill, if it runs or has ended with one within the
-- lifetime.
CREATE OR REPLACE FUNCTION find_recent_request(request_id text)
RETURNS TABLE (has_bill boolean) LANGUAGE sql STABLE AS $$
  SELECT count_recorded_tokens(requests, streams) > 0 FROM streams JOIN requests USING (id)
  WHERE id = request_id AND (ended_at IS NULL OR (
    count_recorded_tokens(requests, streams) > 0 AND ended_at >= now() - get_prefix_lifetime()))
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

-- Returns the longest key of the tenant that starts the first `max_count` tokens of
-- `prompt`. For each page, the greatest stem up to the prompt's shows by what they have
-- in common the longest one that can exist.
CREATE OR REPLACE FUNCTION find_longest_key(
  tenant bigint, prompt_hashes bytea, prompt bytea, max_count integer)
RETURNS TABLE (key_hashes bytea, key_stem bytea, key_token_count integer)
LANGUAGE sql STABLE AS $$
  SELECT hashes, substr(bound, 1, 4 * stem_count), 64 * page + stem_count
  FROM generate_series(max_count / 64, 0, -1) WITH ORDINALITY AS pages (page, number),
    LATERAL (
      SELECT substr(prompt_hashes, 6 * 128 * (page / 128) + 1, 6 * (page % 128 + 1)),
             substr(prompt, 256 * page + 1, least(4 * max_count - 256 * page, 256))
      OFFSET 0) AS bounds (hashes, bound),
    LATERAL (
      SELECT stem FROM prompt_prefixes
      WHERE tenant_id = tenant AND page_hashes = hashes AND stem <= bound
      ORDER BY stem DESC LIMIT 1) AS greatest_row,
    LATERAL (
      SELECT stem_count
      FROM generate_series(count_common_elements(greatest_row.stem, bound, 4), 0, -1)
             WITH ORDINALITY AS stems (stem_count, number)
      WHERE (SELECT true FROM prompt_prefixes
             WHERE tenant_id = tenant AND page_hashes = hashes
               AND stem = substr(bound, 1, 4 * stem_count) LIMIT 1)
      ORDER BY number LIMIT 1) AS longest_stem
  ORDER BY number LIMIT 1
$$;

-- Returns the recent requests whose prompt, without its suffix, starts `prompt`, as
-- PrefixMatch. It omits those that have ended and match at most `known_count` tokens, or
-- the paid ones of an earlier row. It visits them from the longest key on, which is given.
CREATE OR REPLACE FUNCTION match_earlier_prompts(
  item_number bigint, tenant bigint, prompt_hashes bytea, prompt bytea, known_count integer,
  key bytea, stem_key bytea, stem_end integer)
RETURNS SETOF prefix_match LANGUAGE plpgsql STABLE AS $$
DECLARE
  row_budget integer := 256;  -- Each 4 KiB that is returned counts as a row.
  miss_budget integer := 8;  -- Of stems that have no row with a matching suffix.
  hit_count CONSTANT integer := known_count;
  is_last_group boolean := false;
  other record;
  result prefix_match;
BEGIN
  LOOP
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
        SELECT extract(epoch FROM now() - renewed_at + write_delay)
          INTO result.renewal_age FROM leases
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
      -- It has paid for a part of its prompt, so no earlier shorter one continues past
      -- that, and a cache that still has this prompt has the later ones. A scored prompt
      -- has no cached token, whatever was paid for.
      is_last_group := is_last_group OR (
        result.matched_tokens >= result.prompt_tokens AND hit_count >= result.prompt_tokens - 1
        AND other.cached_tokens BETWEEN 1 AND result.prompt_tokens - 2);
    END LOOP;
    miss_budget := miss_budget - (NOT FOUND)::integer;
    EXIT WHEN is_last_group OR row_budget <= 0 OR miss_budget = 0 OR stem_end = 0;
    SELECT * INTO key, stem_key, stem_end
      FROM find_longest_key(tenant, prompt_hashes, prompt, stem_end - 1);
    EXIT WHEN NOT FOUND;
  END LOOP;
END $$;

-- Returns the rows of match_earlier_prompts(), one for the paid pages, and one for further
-- pages of a running request without a bill.
CREATE OR REPLACE FUNCTION match_prompt(
  item_number bigint, tenant bigint, prompt_hashes bytea, prompt bytea, known_count integer)
RETURNS SETOF prefix_match LANGUAGE sql STABLE AS $$
  SELECT result.* FROM find_longest_key(tenant, prompt_hashes, prompt, length(prompt) / 4),
    match_earlier_prompts(item_number, tenant, prompt_hashes, prompt, known_count,
                          key_hashes, key_stem, key_token_count) AS result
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
