SELECT since, since::date, since::timestamptz, since::text FROM makers
SELECT date_trunc('second', since), date_trunc('day', since), date_trunc('week', since), date_trunc('quarter', since) FROM makers
SELECT extract(year FROM since), extract(second FROM since), extract(epoch FROM since), extract(dow FROM since), date_part('week', since) FROM makers
SELECT since + interval '1 month', since - interval '1' year, since - '2020-01-01', since::date + 1, since::date - date '2020-01-01' FROM makers
SELECT since + id * interval '90 minutes', extract(day FROM timestamp '2025-01-01' - since) FROM makers
SELECT interval '90' day, interval '2' hour, interval '1.5 minutes', interval '1-2', interval '1 day 02:03:04'
SELECT id FROM sales WHERE at >= '2024-02-29' AND at < date '2024-03-01' + interval '1 hour'
SELECT id FROM sales WHERE at = timestamptz '2024-03-01 09:30:00+01'

-- Fields hold milliseconds, and constants microseconds
SELECT id FROM sales WHERE at > '2024-01-15 00:00:00.0005'
SELECT id FROM sales WHERE at <= '2024-01-15 00:00:00.0005'
SELECT id FROM sales WHERE at IN ('2024-01-15 00:00:00.0005', '2024-03-01')
SELECT id FROM sales WHERE at >= '1969-12-31 23:59:59.5005'

SELECT id FROM sales WHERE at < now() - interval '1 day' AND at < current_date AND at < localtimestamp
SELECT now() = current_timestamp, now() - now(), current_date = now()::date, now() > '2025-01-01'
SELECT count(DISTINCT now()) FROM sales
SELECT id FROM sales WHERE at > ?{any 2024-03-02}::timestamp - ?{text 1 day}::interval
SELECT to_timestamp(qty), make_date(2024, id + 1, 28) FROM sales
error SELECT id FROM sales WHERE at > 'soon'
error SELECT id FROM sales WHERE at > '2024-02-30'
error SELECT id FROM sales WHERE at > 5
error SELECT date_trunc('eon', at) FROM sales
SELECT to_char(at, 'YYYY') FROM sales
unsupported SELECT interval '1-2' year to month
unsupported SELECT 'infinity'::timestamp
SELECT at AT TIME ZONE 'UTC', at AT TIME ZONE 'UTC' AT TIME ZONE 'utc' FROM sales
SELECT at AT TIME ZONE 'Europe/Berlin' FROM sales
unsupported SELECT make_interval(days => qty) FROM sales WHERE id = 0
SELECT id, at::timestamp(0), at::timestamp(2), at::timestamptz(1), '2000-01-01 00:00:00.5'::timestamp(0) FROM sales

-- A precision, and the forms of input
SELECT timestamp(1) '2024-01-01 00:00:00.26', timestamp(0) with time zone '2024-01-01 00:00:00.6Z', numeric(3, 1) '1.25', character varying(2) 'abc', pg_catalog.date '2024-01-01'
SELECT current_timestamp(0) = now()::timestamptz(0), localtimestamp(2) = localtimestamp::timestamp(2)
SELECT interval '5 3 hours', interval '1 year 1-2', interval '1h30m', interval '-1-2 +3 -4:05', interval '1 hour 3', interval '1d+1:02'
error SELECT '2024-10-27' - interval '1 day'
error SELECT interval '1 2 days'
error SELECT interval '1 day-3'
unsupported SELECT interval '1:30.5'
unsupported SELECT interval 'P0001-02-03'
unsupported SELECT 'Jan 5 2024'::date
unsupported SELECT '01/05/2024'::date
unsupported SELECT '2024-01-05 Friday'::date
unsupported SELECT timestamptz '2024-01-01 12:00 AFT'
unsupported SELECT at AT TIME ZONE 'MSK' FROM sales

-- Only a short unit may touch the next field
SELECT interval '1d2h3m4s', interval '1y2mon3d', interval '1dec2y', interval '1d+2h', interval '1-2+3:00'
unsupported SELECT interval 'd1'
unsupported SELECT interval '1 day hour'
error SELECT interval '1day2hours'
error SELECT interval '1 day+2 hours'
unsupported SELECT interval '1:30@'
unsupported SELECT interval '1 day,'
error SELECT interval '+.5'

-- A shard narrows these to a range of the column
SELECT id FROM sales WHERE at::date = '2024-01-15' OR at::date <= '1969-12-31'
SELECT id FROM sales WHERE at::date = '2023-12-31'
SELECT id FROM sales WHERE at::date >= '2024-02-29' AND at::date <= '2024-03-01'
SELECT id FROM sales WHERE date_trunc('year', at) = '2024-01-01'
SELECT id FROM sales WHERE date_trunc('month', at) < '2023-12-01 00:00:01'
SELECT id FROM sales WHERE date_trunc('week', at) > '2024-02-25'
SELECT timestamptz '1996-10-27 01:59:59.9999996 Europe/Berlin', timestamptz '1996-03-31 02:59:59.9999996 Europe/Berlin'
error SELECT to_date('  ', 'YYYY')
