-- A star with two large dimensions: one has a keyword as its key, and the other a number that is sometimes NULL or repeated.
CREATE TABLE doctor AS
SELECT 'licence-' || i AS d_licence, 'field' || floor(12 * random()) AS d_field, floor(40 * random())::int AS d_years
FROM generate_series(0, 199999) i;
CREATE TABLE patient AS
SELECT CASE WHEN i % 1000 = 0 THEN NULL WHEN i % 1000 = 1 THEN 3 * i + 3 ELSE 3 * i END AS p_number, floor(90 * random())::int AS p_age,
       CASE WHEN random() < 0.98 THEN 'insurer' || floor(20 * random()) END AS p_insurer, floor(random() * 400) / 4 AS p_risk
FROM generate_series(0, 999999) i;
CREATE TABLE visit AS
SELECT 'licence-' || floor(200000 * power(random(), 3)) AS v_doctor,
       CASE WHEN random() < 0.99 THEN 3 * floor(1020000 * random())::int END AS v_patient,
       timestamp '2025-01-01' + i / 8000 * interval '1 day' AS v_day, floor(30000 * random())::bigint AS v_fee
FROM generate_series(0, 5999999) i;
COMMENT ON TABLE doctor IS '3'; COMMENT ON TABLE patient IS '3'; COMMENT ON TABLE visit IS '6';
CREATE UNIQUE INDEX ON doctor (d_licence); CREATE INDEX ON patient (p_number);
CREATE INDEX ON visit (v_doctor); CREATE INDEX ON visit (v_patient);
