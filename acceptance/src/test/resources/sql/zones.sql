-- Run in each of several zones. The column "local" has the same times as text, and "zone" names a zone.

-- Reading and writing
SELECT '2001-01-01 12:00'::timestamptz, '2001-07-01'::timestamptz, timestamptz '2001-01-01 12:00+03', current_setting('TimeZone')
SELECT '1850-01-01 12:00Z'::timestamptz, '0101-06-01 12:00 BC'::timestamptz, '12345-06-07 08:09'::timestamptz, 'epoch'::timestamptz
SELECT '2024-07-01 12:00 America/Denver'::timestamptz, '2024-07-01 12:00 PM pst'::timestamptz, '2024-07-01 12:00 ADT'::timestamptz, '2024-07-01 12:00 UTC+3'::timestamptz
SELECT '2024-07-01T12:00:00Z'::timestamptz, '2024-07-01 Etc/GMT-3'::timestamptz, '2024-07-01 12:00 Asia/Tokyo'::timestamp, '2024-07-01 23:00 CET'::date
error SELECT '2024-07-01 12:00 Europe/Atlantis'::timestamptz
error SELECT '2024-07-01 12:00 Atlantis'::timestamptz
SELECT ?{any 2024-03-31 02:30}::timestamptz, ?{text 2024-10-27 02:30}::timestamptz, ?{any 2024-03-31 02:30+05}::timestamp
SELECT id, local::timestamptz, local::timestamp::timestamptz, local::date::timestamptz FROM ticks
SELECT id, at::timestamptz::text, at::timestamptz::timestamp, at::timestamptz::date, at::timestamptz(0) FROM ticks
SELECT id, concat(at::timestamptz, '!'), concat_ws(' ', 1, at::timestamptz), 'at ' || at::timestamptz, to_timestamp(id * 1e6) FROM ticks

-- Functions and arithmetic, across the changes of the clocks
SELECT id, u, date_trunc(u, at::timestamptz) FROM ticks, (VALUES ('minute'), ('hour'), ('day'), ('week'), ('month'), ('year')) v(u)
SELECT id, u, date_part(u, at::timestamptz) FROM ticks, (VALUES ('minute'), ('hour'), ('day'), ('dow'), ('epoch'), ('julian'), ('timezone'), ('timezone_hour'), ('timezone_minute')) v(u)
SELECT id, extract(hour FROM at::timestamptz), extract(hour FROM at), date_trunc('day', at), date_trunc('day', at::date), at::date FROM ticks
SELECT id, i, at::timestamptz + i, at::timestamptz - i, i + local::timestamptz FROM ticks, (VALUES (interval '1 day'), ('24 hours'), ('1 month'), ('-1 mon 1 day 00:30')) v(i)
SELECT id, local::timestamptz - at, local::timestamptz < at FROM ticks
SELECT date_trunc('day', at::timestamptz), count(*), min(at::timestamptz) FROM ticks GROUP BY 1
SELECT localtimestamp = now(), localtimestamp = now()::timestamp, current_date = localtimestamp::date, localtimestamp - (now() AT TIME ZONE 'UTC'), current_date = date_trunc('day', now())
error SELECT extract(timezone_hour FROM at::timestamp) FROM ticks
SELECT extract(timezone_hour FROM at) FROM ticks

-- AT TIME ZONE
SELECT id, at AT TIME ZONE 'Europe/Berlin', at AT TIME ZONE 'UTC' AT TIME ZONE 'america/new_york', timezone('CET', at) FROM ticks
SELECT id, at AT TIME ZONE zone, local::timestamptz AT TIME ZONE zone, date_trunc('day', at::timestamptz, zone) FROM ticks
SELECT id, at AT TIME ZONE interval '-03:30', local::timestamptz AT TIME ZONE interval '2 hours', at::date AT TIME ZONE 'Asia/Tokyo' FROM ticks
SELECT '2024-07-01 12:00' AT TIME ZONE 'Asia/Tokyo', now() AT TIME ZONE NULL, timestamp '2024-07-01 12:00' AT TIME ZONE ?{any +5}
SELECT z, timestamp '2024-07-01' AT TIME ZONE z FROM (VALUES ('HST'), ('AKST'), ('PST'), ('AKDT'), ('MST'), ('PDT'), ('CST'), ('MDT'), ('EST'), ('CDT'), ('COT'), ('PET'), ('AST'), ('EDT'), ('NST'), ('ADT'), ('BRT'), ('NDT'), ('UCT'), ('UT'), ('GMT'), ('Z'), ('ZULU'), ('WET'), ('MET'), ('MEZ'), ('BST'), ('WAT'), ('CEST'), ('MEST'), ('MESZ'), ('EET'), ('IST'), ('SAST'), ('EEST'), ('EAT'), ('IDT'), ('PKT'), ('NPT'), ('ICT'), ('HKT'), ('AWST'), ('MYT'), ('PHT'), ('JST'), ('KST'), ('ACST'), ('AEST'), ('ACDT'), ('AEDT'), ('NZST'), ('NZDT')) v(z)
error SELECT at AT TIME ZONE 'Europe/Atlantis' FROM ticks
error SELECT now() AT TIME ZONE interval '1 day'
error SELECT date_trunc('day', now(), 'Atlantis')

-- A field, and what is computed from it
SELECT count(*) FROM ticks WHERE date_trunc('month', at) = date_trunc('month', timestamptz '2024-03-15 12:00Z')
SELECT id FROM ticks WHERE date_trunc('day', at) = date '2024-10-27' OR at::date = '2024-03-31' OR at::timestamp = '2024-11-03 01:30'
SELECT id FROM ticks WHERE at::timestamp >= '2024-03-31 02:30' AND at AT TIME ZONE 'Pacific/Kiritimati' < '2024-10-27 02:30' AND at AT TIME ZONE 'UTC+150' > '2024-03-25'
SELECT id FROM ticks WHERE at >= date '2024-03-31' AND at < timestamp '2024-10-27 02:30' AND at <> '2024-04-07 02:00'
SELECT id FROM ticks WHERE at IN (date '2024-09-08', timestamp '2024-03-10 02:30', '2024-10-06 02:00+11')
SELECT id, date_trunc('hour', at), date_trunc('week', at), extract(dow FROM at), extract(minute FROM at), date_trunc('day', at, 'Asia/Kolkata') FROM ticks
SELECT id FROM ticks WHERE at >= timestamptz '2024-03-31 01:00Z' AND at < timestamptz '2024-10-27 02:30'
SELECT id FROM ticks WHERE at IN (timestamptz '2024-03-31 01:00Z', timestamptz '2024-10-27 02:30') OR at = to_timestamp(1710054000)
SELECT id FROM ticks WHERE (at + interval '1 hour') < timestamptz '2024-03-31 03:00Z' AND (date_trunc('day', at)) >= timestamptz '2024-03-31 00:00Z'
SELECT id, coalesce(at, now()), greatest(at, timestamptz '2024-06-01'), CASE WHEN id < 9 THEN at ELSE to_timestamp(0) END FROM ticks WHERE at IS NOT NULL
SELECT (max(at))::timestamptz, ((SELECT min(at) FROM ticks))::timestamptz FROM ticks
SELECT d::timestamptz FROM (SELECT DISTINCT date_trunc('day', at) AS d FROM ticks) days
WITH last AS (SELECT (SELECT max(at) FROM ticks) AS t) SELECT t::timestamptz FROM last
SELECT t::timestamptz FROM (SELECT NULL::timestamp AS t UNION ALL SELECT NULL UNION ALL SELECT at FROM ticks) u
SELECT at AS t FROM ticks UNION SELECT timestamptz '2024-03-31 01:00Z'
SELECT a.id, b.id FROM ticks a JOIN ticks b ON a.at = b.local::timestamptz
SELECT id FROM ticks WHERE at IN (SELECT local::timestamptz FROM ticks WHERE id % 7 = 0)
SELECT id FROM ticks WHERE at >= '2024-03-31 01:00' AND at < date '2024-10-27' AND at <> ?{any 2024-04-06 15:00}
SELECT id, (at::date + interval '1 day')::timestamptz, ((at::date + 1)::timestamp)::timestamptz FROM ticks
SELECT (d::timestamp)::timestamptz, (max(d) + interval '1 hour')::timestamptz FROM (SELECT at::date AS d FROM ticks) days GROUP BY d

-- A timestamp is a local time
SELECT timestamp '2024-03-31 02:30'::timestamptz, date '2024-03-31' + interval '1 hour' < timestamptz '2024-03-31 00:30Z', nullif(timestamp '2024-03-31 02:30', now())
SELECT t::timestamptz FROM (VALUES (timestamp '2024-03-31 02:30'), ('2024-11-03 01:30')) v(t)
SELECT t::timestamptz, count(*) FROM (SELECT DISTINCT at::timestamptz::timestamp AS t FROM ticks UNION SELECT timestamp '2024-01-01') u GROUP BY t
SELECT max(local::timestamp)::timestamptz, (SELECT (SELECT min(local::timestamp) FROM ticks))::timestamptz FROM ticks
SELECT date_trunc('day', local::timestamp)::timestamptz FROM ticks GROUP BY date_trunc('day', local::timestamp)
SELECT d::timestamp::timestamptz, e::timestamp::timestamptz FROM (SELECT DISTINCT local::date AS d, at::timestamptz::date AS e FROM ticks) days
SELECT date(?{any 2024-03-31 01:00Z}), date('2024-03-31 01:00Z')
