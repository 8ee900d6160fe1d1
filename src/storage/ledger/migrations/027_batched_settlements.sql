-- An item of bill_requests(). `token_count` is that of the stream, or NULL without one.
CREATE TYPE request_outcome AS (
  request_id text, token_count integer, status text, code bytea, message bytea);
