SET TIME ZONE 'UTC';
CREATE TABLE moments (id int, t timestamptz, local timestamp, zone text) /*+ PARTITIONED BY HASH (t) SORTED BY (t) */;
INSERT INTO moments VALUES
  (1, '2024-03-31 00:59:59.5+00', '2024-03-31 02:30', 'Europe/Berlin'), (2, '2024-03-31 01:00Z', '2024-10-27 02:30', 'europe/berlin'),
  (3, '2024-10-27 00:30 UTC', '2024-11-03 01:30', 'America/New_York'), (4, '2024-10-27 01:30+00:00', '2024-03-10 02:30', 'America/New_York'),
  (5, '2024-03-30 12:00:00.000001-0330', '1969-12-31 23:59:59.999', 'PST'), (6, '2024-01-31T23:00:00+05:45', '2024-07-01', 'CET'),
  (7, '2024-11-03 01:30 America/New_York', '2024-07-01', 'UTC+3'), (8, '2024-03-09 18:30 EST', '2100-07-01', '-02:30'),
  (9, NULL, NULL, NULL), (10, 'epoch', '2024-02-29', 'Asia/Tokyo');
SELECT id, t AT TIME ZONE zone, local AT TIME ZONE zone, timezone('Asia/Kolkata', t) FROM moments ORDER BY id;
SELECT t AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/London', t AT TIME ZONE INTERVAL '-08:00' FROM moments ORDER BY id;
SELECT TIMESTAMPTZ '1850-01-01 00:00 Europe/Berlin', TIMESTAMPTZ '0044-03-15 12:00+01 BC';
SELECT t AT TIME ZONE 'Nowhere/Land' FROM moments;
SELECT TIMESTAMPTZ '2024-01-01 00:00+16';
SELECT TIMESTAMPTZ 'soon';
SELECT t + 1 FROM moments;
SELECT t::bigint FROM moments;
SET TIME ZONE 'Nowhere/Land';
SELECT now() > '2020-01-01', now() = current_timestamp, now()::timestamp = localtimestamp, now()::date = current_date;
SET TIME ZONE 'Asia/Tokyo';
CREATE TEMPORARY VIEW made_in_tokyo AS
  SELECT id, t::date AS day, local::timestamptz AS converted, coalesce(t, '2024-01-01') AS filled, t >= '2024-03-31 10:00' AS later,
    t = ANY ('{"2024-03-31 10:00"}') AS listed, t < DATE '2024-03-31' AS earlier, '2024-01-01'::text::timestamptz AS of_text,
    '2024-01-01' AT TIME ZONE 'UTC' AS shown, TIMESTAMPTZ '2024-03-31 01:00' + INTERVAL '1 day' AS next_day
  FROM moments;
CREATE TEMPORARY VIEW united_in_tokyo AS SELECT t FROM moments UNION SELECT '2024-01-01' UNION VALUES (TIMESTAMPTZ '2024-01-02'), ('2024-01-03');
-- for each zone 'UTC' 'Europe/Berlin' 'america/new_york' 'Asia/Kathmandu' -7 'CET'
SHOW timezone;
SELECT * FROM made_in_tokyo ORDER BY id;
SELECT * FROM united_in_tokyo ORDER BY t;
SELECT id, t, t::text, t::date, t::timestamp, local::timestamptz, local::date::timestamptz, local::text::timestamptz FROM moments ORDER BY t DESC, id;
SELECT TIMESTAMPTZ '2024-03-31 02:30', '2024-10-27 02:30'::timestamp with time zone, to_timestamp(1711846800.5), to_timestamp('2024-07-01', 'YYYY-MM-DD');
SELECT t + INTERVAL '1 day', t + INTERVAL '24 hours', t - INTERVAL '1 month 1 day 1 hour', t + id * INTERVAL '1 week', t + INTERVAL '3 days' / 2,
  t + 1.5 * INTERVAL '1 day', t + (t - TIMESTAMPTZ '2024-01-01 00:00+00') FROM moments ORDER BY id;
SELECT extract(epoch FROM t - local)::float8, extract(epoch FROM t)::float8, extract(hour FROM t)::int, extract(dow FROM t)::int, extract(timezone FROM t)::int,
  extract(timezone_hour FROM t)::int, extract(timezone_minute FROM t)::int, date_part('day', t) FROM moments ORDER BY id;
SELECT date_trunc('hour', t), date_trunc('day', t), date_trunc('month', t), date_trunc('day', t, 'Asia/Tokyo'), to_char(t, 'YYYY-MM-DD HH24:MI'),
  date_bin('90 minutes', t, '2024-01-01') FROM moments ORDER BY id;
SELECT id, t < local, t = local, greatest(t, local), coalesce(t, DATE '2024-01-01') FROM moments ORDER BY id;
SELECT id FROM moments WHERE t >= '2024-03-31' AND t < DATE '2024-10-27' + 1 AND local > TIMESTAMPTZ '2024-03-10 02:00+00' ORDER BY id;
SELECT id FROM moments WHERE t IN ('2024-03-31 03:00+02', '2024-10-27 02:30') ORDER BY id;
SELECT t::date, count(*), min(t), max(t) FROM moments GROUP BY 1 ORDER BY 1;
SELECT a.id, b.id FROM moments a JOIN moments b ON a.t + INTERVAL '1 hour' = b.t ORDER BY 1;
SELECT id, lag(t) OVER w, count(*) OVER (w RANGE INTERVAL '2 hours' PRECEDING) FROM moments WINDOW w AS (ORDER BY t) ORDER BY id;
SELECT * FROM generate_series(TIMESTAMPTZ '2024-03-29 12:00', '2024-04-02 12:00', '1 day') AS g(t) ORDER BY t;
SELECT * FROM generate_series(TIMESTAMPTZ '2024-10-27 00:00', '2024-10-27 04:00', '1 hour') AS g(t) ORDER BY t;
CREATE TABLE days (t timestamptz DEFAULT '2024-06-01 00:00', n int) /*+ SUBPARTITIONED BY (t::date) */;
INSERT INTO days SELECT local, id FROM moments;
INSERT INTO days (n) VALUES (0);
SELECT * FROM days WHERE t::date = '2024-07-01' OR t < '2024-06-01 00:00:01' ORDER BY n;
DROP TABLE days;
