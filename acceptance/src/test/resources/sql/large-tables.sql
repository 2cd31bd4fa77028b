-- More distinct keys on each side than one filter may hold, and many batches of rows. A tenth of the events share a key.
CREATE TABLE owners AS
  SELECT n AS id, ('o' || n)::varchar AS code, n * 3::bigint AS num, nullif(n % 40, 0) AS band FROM generate_series(0, 69999) n;
CREATE TABLE events AS
  SELECT n AS id,
    CASE WHEN n % 10 = 0 THEN 'o7' WHEN n % 97 <> 0 THEN 'o' || n * 7919::bigint % 90001 END::varchar AS code,
    n * 2::bigint AS num,
    nullif(n * 31 % 1000, 0)::float8 / 4 AS amount
  FROM generate_series(0, 79999) n;
-- Two have the largest double for "unknown", and belong to no owner.
CREATE TABLE readings AS
  SELECT n AS id,
    CASE WHEN n < 2 THEN 'NOBODY' ELSE 'O' || n % 50 END::varchar AS code,
    CASE WHEN n < 2 THEN 'unknown' ELSE chr(97 + n % 4) END::varchar AS state,
    CASE WHEN n < 2 THEN 1.797e308 ELSE n END::float8 AS reading
  FROM generate_series(0, 4999) n;
