-- Skewed many-to-many links, for the order of joins. Low numbers are popular, and rows are written in the order of their first column.
CREATE TABLE people AS
SELECT i AS person, 'person ' || i AS name, floor(2000 * random() ^ 2)::int AS town, floor(60 * random())::int AS age
FROM generate_series(0, 199999) i;
CREATE TABLE towns AS SELECT i AS town, 'town ' || i AS name, i % 40 AS land FROM generate_series(0, 1999) i;
CREATE TABLE clubs AS SELECT i AS club, 'club ' || i AS name, floor(2000 * random())::int AS town FROM generate_series(0, 49999) i;
CREATE TABLE joined AS SELECT i / 2 AS person, floor(50000 * random() ^ 2)::int AS club FROM generate_series(0, 399999) i;
CREATE TABLE knows AS SELECT i / 4 AS person, floor(200000 * random() ^ 3)::int AS friend FROM generate_series(0, 799999) i;
CREATE TABLE films AS SELECT i AS film, 'film ' || i AS title, 1950 + i / 1400 AS made FROM generate_series(0, 99999) i;
CREATE TABLE watched AS
SELECT i / 5 AS person, floor(100000 * random() ^ 3)::int AS film, floor(5 * random())::int AS stars FROM generate_series(0, 999999) i;
CREATE TABLE actors AS SELECT i AS actor, 'actor ' || i AS name, floor(2000 * random())::int AS town FROM generate_series(0, 79999) i;
CREATE TABLE played AS SELECT i / 4 AS film, floor(80000 * random() ^ 2)::int AS actor FROM generate_series(0, 399999) i;
CREATE TABLE themes AS SELECT i AS theme, 'theme ' || i AS name FROM generate_series(0, 19999) i;
CREATE TABLE about AS SELECT i / 3 AS film, floor(20000 * random() ^ 3)::int AS theme FROM generate_series(0, 299999) i;
COMMENT ON TABLE people IS '4'; COMMENT ON TABLE towns IS '1'; COMMENT ON TABLE clubs IS '2'; COMMENT ON TABLE joined IS '6';
COMMENT ON TABLE knows IS '6'; COMMENT ON TABLE films IS '3'; COMMENT ON TABLE watched IS '9'; COMMENT ON TABLE actors IS '2';
COMMENT ON TABLE played IS '6'; COMMENT ON TABLE themes IS '1'; COMMENT ON TABLE about IS '3';
CREATE UNIQUE INDEX ON people (person); CREATE INDEX ON people (town); CREATE UNIQUE INDEX ON towns (town);
CREATE UNIQUE INDEX ON clubs (club); CREATE INDEX ON clubs (town); CREATE INDEX ON joined (person); CREATE INDEX ON joined (club);
CREATE INDEX ON knows (person); CREATE INDEX ON knows (friend); CREATE UNIQUE INDEX ON films (film);
CREATE INDEX ON watched (person); CREATE INDEX ON watched (film); CREATE UNIQUE INDEX ON actors (actor); CREATE INDEX ON actors (town);
CREATE INDEX ON played (film); CREATE INDEX ON played (actor); CREATE UNIQUE INDEX ON themes (theme);
CREATE INDEX ON about (film); CREATE INDEX ON about (theme);
