-- fees by insurer
SELECT p_insurer, count(*), sum(v_fee) FROM visit JOIN doctor ON v_doctor = d_licence JOIN patient ON v_patient = p_number
WHERE d_field = 'field3' AND p_age >= 45 GROUP BY 1;
-- a narrow field
SELECT p_age / 10, avg(p_risk) FROM visit JOIN patient ON v_patient = p_number JOIN doctor ON v_doctor = d_licence
WHERE d_field = 'field5' AND d_years < 8 GROUP BY 1;
-- unknown patients too
SELECT d_field, p_insurer, count(*) FROM visit JOIN doctor ON v_doctor = d_licence LEFT JOIN patient ON v_patient = p_number
WHERE d_years >= 30 GROUP BY 1, 2;
-- dearest visits of the old
SELECT v_fee, p_age, d_years FROM visit JOIN doctor ON v_doctor = d_licence JOIN patient ON v_patient = p_number
WHERE d_field = 'field7' AND p_age >= 60 ORDER BY v_fee * p_age DESC, 1, 3 LIMIT 20;
-- doctors with no recent visit
SELECT count(*) FROM doctor WHERE d_field = 'field1' AND NOT EXISTS (SELECT 1 FROM visit WHERE v_doctor = d_licence AND v_day >= '2026-07-01');
-- doctors with a dear visit
SELECT d_years, count(*) FROM doctor WHERE d_field = 'field2' AND EXISTS (SELECT 1 FROM visit WHERE v_doctor = d_licence AND v_fee > 20000) GROUP BY 1;
