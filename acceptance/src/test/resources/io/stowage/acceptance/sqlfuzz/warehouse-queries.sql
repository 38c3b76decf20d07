CREATE TABLE w (id int, k int, note text, code char(4), n numeric) /*+ PARTITIONED BY HASH (id) PARTITIONS 4 */;
INSERT INTO w VALUES (1, 1, 'Keep cold', 'ab', 1.0), (2, 1, 'gate 4', 'abcd', 1.00), (3, 2, NULL, NULL, NULL), (4, NULL, '50%', 'x', 7), (NULL, NULL, NULL, NULL, NULL), (NULL, NULL, NULL, NULL, NULL);

-- Lists of patterns
SELECT id, note LIKE ANY (ARRAY['%cold', NULL]), note NOT LIKE ANY (ARRAY['%e%', '%t%']), note LIKE ALL (ARRAY['%e%', '%t%']), note NOT ILIKE ALL (ARRAY['k%', '%\%']) FROM w ORDER BY 1;
SELECT id, note ~ ANY (ARRAY['\d$', '^K']), note !~* ALL (ARRAY['^k', 'x']), note ~~ SOME ('{5%,g%}'), code LIKE ANY (ARRAY['ab', 'x%']), note LIKE ALL ('{}') FROM w ORDER BY 1;
SELECT id, note || '!' LIKE ANY (SELECT '%' || id || '!' FROM w), note NOT LIKE ALL (SELECT o.note FROM w o WHERE o.id < w.id), note ILIKE ANY (VALUES ('KEEP%')) FROM w ORDER BY 1;
SELECT id, note SIMILAR TO '(Keep|gate) _%', note NOT SIMILAR TO '[0-9]{2}#%' ESCAPE '#', code SIMILAR TO 'ab', 'a.c' SIMILAR TO note, note SIMILAR TO 'g.te%' FROM w ORDER BY 1;
SELECT 'a\b' SIMILAR TO 'a\b' ESCAPE '', 'a' SIMILAR TO 'a' ESCAPE NULL, E'a\nb' SIMILAR TO 'a%', '^' SIMILAR TO '^', '7' SIMILAR TO '\d+', substring('foobar' FROM '%#"o_b#"%' FOR '#'), substring('foobar', '#"o_b#"%', '#');
SELECT 'a' SIMILAR TO 'a' ESCAPE 'xy';

-- Counting rows
SELECT count(w.*), count(w), count(DISTINCT w.*), count((k, n)), count(DISTINCT (k, n)), count(DISTINCT ROW(k)) FROM w;
SELECT a.k, count(a.*), count(b.*), count(DISTINCT b) FROM w a FULL JOIN (SELECT k FROM w) b ON b.k = a.id GROUP BY 1 ORDER BY 1;
SELECT a.id, count(b.*) OVER (PARTITION BY a.k) FROM w a LEFT JOIN w b ON b.k = a.id ORDER BY 1, 2;
SELECT k, id % 2, percentile_disc(0.5) WITHIN GROUP (ORDER BY id), percentile_cont(0.3) WITHIN GROUP (ORDER BY id DESC) FILTER (WHERE id > 1), mode() WITHIN GROUP (ORDER BY code), count(*) FROM w GROUP BY CUBE (k, id % 2) ORDER BY 1, 2, 3, 4, 6;
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY id), count(DISTINCT k) FROM w WHERE id < 0 GROUP BY ROLLUP (k);

-- Each row has random values of its own
SELECT count(DISTINCT random()), count(DISTINCT gen_random_uuid()), bool_or(random() = random()), bool_and(random() BETWEEN 0 AND 1) FROM w;
SELECT count(DISTINCT r) FROM (SELECT random() r FROM w a, w b, generate_series(1, 3), (VALUES (1), (1)) v) s;
SELECT count(DISTINCT random()) FROM (SELECT k FROM w UNION ALL SELECT k FROM w UNION ALL SELECT 1 UNION ALL SELECT 1) s;
SELECT count(DISTINCT r) FROM (SELECT random() r FROM w GROUP BY ROLLUP (k, note, n)) s;
SELECT count(DISTINCT random()) FROM (SELECT DISTINCT k FROM w) a FULL JOIN (SELECT DISTINCT k FROM w) b USING (k);
SELECT count(DISTINCT random()) FROM (SELECT k FROM w EXCEPT ALL SELECT 2) s;
SELECT count(DISTINCT r) FROM (SELECT generate_series(1, 5), random() r) s;
SELECT count(DISTINCT column1) FROM (VALUES (random()), (random()), (random() + (SELECT 0))) v;
SELECT count(DISTINCT (SELECT random())), count(DISTINCT (SELECT random() WHERE w.k IS NULL)), bool_or((SELECT random()) = (SELECT random())) FROM w;
SELECT count(DISTINCT r) FROM w, LATERAL (SELECT random() r FROM w o WHERE o.k = w.k) s;
SELECT count(DISTINCT (SELECT o.id FROM w o WHERE o.k = one ORDER BY random() LIMIT 1)) FROM (SELECT i / i AS one FROM generate_series(1, 200) i) s;
WITH s AS (SELECT id, random() r FROM w) SELECT count(*), count(DISTINCT random()) FROM s a JOIN s b USING (r);
WITH s AS (SELECT k, max(random()) r FROM w GROUP BY k) SELECT count(*), count(DISTINCT random()) FROM s a JOIN s b USING (r);
SELECT count(*) BETWEEN 4000 AND 6000, max(r) < 0.5 FROM (SELECT random() r FROM generate_series(1, 10000)) s WHERE r < 0.5;
SELECT count(*) BETWEEN 4000 AND 6000 FROM generate_series(1, 100) a JOIN generate_series(1, 100) b ON random() < 0.5;
SELECT floor(random() * 3) FROM generate_series(1, 300) GROUP BY 1 ORDER BY 1;
SELECT floor(random() * 3) FROM generate_series(1, 300) GROUP BY floor(random() * 3) ORDER BY floor(random() * 3);
SELECT count(DISTINCT n), bool_or(n <> i) FROM (SELECT i, row_number() OVER (ORDER BY random()) n FROM generate_series(1, 50) i) s;
SELECT count(*) BETWEEN 50 AND 250 FROM generate_series(1, 300) WHERE floor(random() * 4) IN (SELECT k FROM w);
SELECT 1 FROM w OFFSET floor(random() * 3) LIMIT 1;
SELECT gen_random_uuid()::text ~ '^[0-9a-f]{8}-[0-9a-f]{4}-4[0-9a-f]{3}-[89ab]';
UPDATE w SET n = random();
SELECT count(DISTINCT n) FROM w;

-- Patterns of numbers, dates and intervals
SELECT p, to_char(n, p), to_char(n::float8, p), to_char(n::int, p) FROM (VALUES (0), (-0.1), (12), (-485.678), (123456.5)) a (n),
  (VALUES ('999.99'), ('FM9,990.00'), ('FM999.99'), ('0999'), ('S999G999D9'), ('999S'), ('999.9PR'), ('FM999MI'), ('SG999'), ('L999'), ('999th'), ('9.99EEEE'), ('"No. "FM000'), ('$999%')) b (p) ORDER BY n, p;
SELECT to_char(485, 'FMRN'), to_char(5.2, 'rn'), to_char(12.45, '99V9'), to_char('NaN'::numeric, '9999'), to_char(1, NULL);
SELECT to_char(1, '9.9.9');
SELECT to_char(i, 'YYYY MM DD "d" HH24:MI:SS.MS'), to_char(i, 'FMHH12 SSSS') FROM (VALUES (interval '14 months 3 days 27:05:06.5'), ('-1 day -00:30')) v (i);
SELECT to_date('5 march 2027', 'DD Month YYYY'), to_date('Fri, 05 MAR 69', 'Dy, DD Mon YY'), to_date('70365', 'YYDDD'), to_date('2027-W09-5', 'IYYY-"W"IW-ID'), to_date('2461470', 'J'), to_date('15 VIII 44 BC', 'DD RM YYYY BC'), to_date('March 3rd, 2027', 'FMMonth DDth, YYYY');
SELECT to_timestamp('03/05/27 12:30 a.m.', 'MM/DD/YY HH:MI A.M.'), to_timestamp('2027-03-05T10:00:01.25-03:30', 'YYYY-MM-DD"T"HH24:MI:SS.MSTZH:TZM'), to_timestamp('20270305 1.000123', 'YYYYMMDD SS.US');
SELECT to_date('5 Mai 2027', 'DD Mon YYYY');
SELECT to_date('2027 366', 'YYYY DDD');
SELECT to_timestamp('2027 13', 'YYYY HH12');
SET TIME ZONE 'Asia/Kolkata';
SELECT to_char(timestamptz '2027-03-05 10:00Z', 'HH24:MI OF TZH:TZM'), to_char(timestamp '2027-03-05', 'OF TZ'), to_timestamp('2027-03-05 10', 'YYYY-MM-DD HH24 TZH');
