-- More distinct keys on each side than one filter may hold, and many batches of rows. A tenth of the events share a key.
CREATE TABLE owners AS
  SELECT n AS id, ('o' || n)::varchar AS code, n * 3::bigint AS num, nullif(n % 40, 0) AS band FROM generate_series(0, 69999) n;
CREATE TABLE events AS
  SELECT n AS id,
    CASE WHEN n % 10 = 0 THEN 'o7' WHEN n % 97 <> 0 THEN 'o' || n * 7919::bigint % 90001 END::varchar AS code,
    n * 2::bigint AS num,
    nullif(n * 31 % 1000, 0)::float8 / 4 AS amount
  FROM generate_series(0, 79999) n;
