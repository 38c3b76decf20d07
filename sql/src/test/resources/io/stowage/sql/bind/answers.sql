-- Queries on which PostgreSQL and DuckDB agree. An ORDER BY leaves no ties that would show.

-- Names
SELECT * FROM a;
SELECT (k), (1), ((v)) + (2) FROM a;
SELECT x.*, y.v FROM a x, b y WHERE x.k = y.k;
SELECT * FROM (SELECT * FROM a, b) s;
SELECT k AS value, v AS year, k + v AS "User", v rank FROM a ORDER BY value, year;
SELECT -k AS k FROM c ORDER BY k;
SELECT -k AS k FROM c ORDER BY k + 0;
SELECT k % 2 AS k, count(*) FROM a GROUP BY k;
SELECT k % 2 AS parity, count(*) FROM a GROUP BY parity;
SELECT k % 2, sum(v) AS v FROM a GROUP BY 1 HAVING sum(v) > 2 ORDER BY sum(v) DESC;
SELECT k FROM a GROUP BY k ORDER BY max(v), k;
SELECT p, v FROM a AS t (p) WHERE p > 1;
SELECT * FROM (SELECT k, v FROM a) t (p, q) WHERE q > 1;
SELECT count(*), count(v), count(*) + 1 FROM a;
SELECT * FROM (SELECT count(k), count(v), 1 + 1, 2 + 2 FROM a) t;
SELECT CASE WHEN depot = 'Bergen' THEN 'a' END, CASE WHEN depot = 'bergen' THEN 'a' END FROM trips GROUP BY 1, 2;

-- Joins
SELECT * FROM a JOIN b USING (k);
SELECT * FROM a LEFT JOIN b USING (k) JOIN c USING (k) WHERE k > 1;
SELECT k, count(*) FROM a FULL JOIN b USING (k) FULL JOIN c USING (k) GROUP BY k ORDER BY k;
SELECT k, a.k, b.k FROM a RIGHT JOIN b USING (k);
SELECT * FROM a NATURAL JOIN b;
SELECT * FROM a LEFT JOIN (SELECT k, 1 AS one, 'x' AS x FROM b) s ON a.k = s.k AND a.v > 1;
SELECT * FROM (SELECT k, 1 AS one FROM a) s FULL JOIN b ON s.k + 1 = b.k;
SELECT * FROM a JOIN b ON a.k IS NOT DISTINCT FROM b.k CROSS JOIN c WHERE c.k < a.v;
SELECT * FROM a LEFT JOIN (b JOIN c ON b.k = c.k) ON a.v = c.v;
SELECT * FROM a LEFT JOIN b ON b.v > 2;
SELECT * FROM a LEFT JOIN b ON true;
SELECT * FROM a JOIN trips t ON a.k = t.fare - 11.5 OR a.v = t.km * 2;

-- Expressions
SELECT k / 2, -k % 3, k * 2 + v, -k::bigint, 7 / 2.0::double precision, k::text || 'x' || v FROM a;
SELECT 10 / k::double precision, 2 * k ^ 2, 2 ^ 3 ^ 2, 'n' || k + 1, (k << 2) + 1, k & 1 | 4 FROM c;
SELECT fare * 2, fare + 0.005, fare * fare, fare / 3, km * fare, abs(fare), round(fare, 1), floor(fare) FROM trips;
SELECT id FROM trips WHERE fare IN (12.5, 7.251, 100) OR id IN (4, NULL) OR km IN (8, fare);
SELECT k NOT IN (1, NULL), k BETWEEN 2 AND v, k NOT BETWEEN 2 AND 3, k < 2.5, k = '2' FROM a;
SELECT (k, v) = (1, 2), (k, v) < (2, 2), (k, v) >= (2, 2), (k, v) IN ((1, 1), (3, 2)) FROM c;
SELECT k = ANY (ARRAY[1, 3]), k > ALL (ARRAY[1, 2]) FROM c;
SELECT CASE k WHEN 1 THEN 'one' WHEN 2 THEN 'two' ELSE 'many' END, CASE WHEN v > 2 THEN 1.5 ELSE v END FROM a;
SELECT coalesce(k, v, 0), nullif(k, v), greatest(k, v, 2), least(k, v) FROM a;
SELECT paid IS TRUE, paid IS NOT TRUE, paid IS FALSE, paid IS NOT FALSE, paid IS UNKNOWN, paid IS NOT NULL, NOT paid, paid::int FROM trips;
SELECT depot LIKE 'O%', depot NOT LIKE '_erg%', depot ILIKE 'BER%', depot NOT ILIKE 'o%', depot || 's' LIKE depot || '%', depot LIKE 'O!%' ESCAPE '!' FROM trips;
SELECT substring(depot FROM 2 FOR 2), substring(depot FOR 2), substr(depot, 3), position('s' IN depot), trim(BOTH 'Oo' FROM depot), trim(LEADING FROM '  x '), trim(' x ') FROM trips;
SELECT upper(depot), length(depot), left(depot, 2), lpad(depot, 7, '*'), concat(depot, id, NULL), concat_ws('-', depot, NULL, id), md5(depot) FROM trips;
SELECT day + 1, day - 1, day - DATE '2024-01-01', day + INTERVAL '1 month', began - INTERVAL '90' MINUTE, began + id * INTERVAL '1 day 2 hours' FROM trips;
SELECT extract(year FROM day), extract(dow FROM day), extract(epoch FROM began - day), date_trunc('hour', began), began::date FROM trips;
SELECT id FROM trips WHERE day >= '2024-02-01' AND day < DATE '2024-01-01' + INTERVAL '2' MONTH AND began > day;
SELECT id, gap > INTERVAL '15 minutes' FROM (SELECT id, began - lag(began) OVER (ORDER BY began) AS gap FROM trips) t;
SELECT extract(epoch FROM max(began - day)) FROM trips;

-- Aggregates
SELECT k, count(*), sum(v), avg(v), min(v), max(v), stddev(v), var_pop(v) FROM a GROUP BY k;
SELECT count(*), sum(v), avg(v), bool_and(k > 0) FROM nothing;
SELECT depot, avg(fare), sum(km), avg(km), sum(id), bool_or(paid), max(day) FROM trips GROUP BY depot;
SELECT k, count(*) FILTER (WHERE v > 1), avg(v) FILTER (WHERE v < 5) FROM a GROUP BY k;
SELECT 1 FROM a HAVING count(*) > 1;
SELECT DISTINCT k, v > 1 FROM a;
SELECT DISTINCT k + 1 FROM a ORDER BY k + 1 DESC;
SELECT count(DISTINCT v), count(*), sum(v), max(k) FROM a;
SELECT count(DISTINCT v), count(*), sum(v) FROM nothing;
SELECT k, count(DISTINCT k), avg(DISTINCT v), count(DISTINCT v) FILTER (WHERE v > 1), count(*) FROM a GROUP BY k;
SELECT depot, count(DISTINCT fare), sum(km), stddev(km), count(*) FILTER (WHERE paid), min(day) FROM trips GROUP BY depot;
SELECT count(DISTINCT k), count(DISTINCT v), count(*) FROM nothing;
SELECT k, v, count(*), grouping(k, v), grouping(v) FROM a GROUP BY ROLLUP (k, v);
SELECT k, v, sum(k), count(DISTINCT v), count(*) FILTER (WHERE v = 2) FROM a GROUP BY CUBE (k, v);
SELECT k, v, count(*) FROM a GROUP BY k, ROLLUP (v) HAVING grouping(v) = 1 OR v > 1;
SELECT k, v, count(*), sum(v) FROM nothing GROUP BY GROUPING SETS ((k), (k, v), ());
SELECT k, count(*) FROM a GROUP BY GROUPING SETS ((k), (k), (), ());
SELECT k + 1 AS n, grouping(k + 1), count(*) FROM a GROUP BY ROLLUP (k + 1) ORDER BY grouping(k + 1), n;
SELECT count(*) FROM nothing GROUP BY ();
SELECT 'x', count(*) FROM nothing GROUP BY 1;
SELECT DISTINCT ON (k) k, v FROM a ORDER BY k, v DESC;
SELECT DISTINCT ON (depot) id FROM trips ORDER BY depot, fare DESC NULLS LAST LIMIT 3;
SELECT DISTINCT ON (n) count(*) AS n, k FROM a GROUP BY k ORDER BY n, k;

-- Windows
SELECT k, v, rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w FROM a WINDOW w AS (PARTITION BY k ORDER BY v DESC);
SELECT id, row_number() OVER (ORDER BY fare NULLS FIRST, id), ntile(4) OVER (ORDER BY id), count(*) OVER () FROM trips;
SELECT id, lag(fare) OVER w, lead(fare, 2, 0) OVER w, lag(depot, 1, 'none') OVER w, lag(id, 1, id) OVER w FROM trips WINDOW w AS (ORDER BY id);
SELECT id, first_value(fare) OVER w, last_value(fare) OVER w, nth_value(fare, 2) OVER (w ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING) FROM trips WINDOW w AS (ORDER BY id);
SELECT k, sum(v) OVER (ORDER BY k), avg(v) OVER (PARTITION BY k), count(*) FILTER (WHERE v > 1) OVER (ORDER BY k) FROM a;
SELECT k, sum(v) OVER (ORDER BY k DESC RANGE BETWEEN 1 PRECEDING AND CURRENT ROW), max(v) OVER (ORDER BY k RANGE BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING) FROM a;
SELECT id, count(*) OVER (ORDER BY day RANGE INTERVAL '2 days' PRECEDING), count(*) OVER (ORDER BY began RANGE BETWEEN INTERVAL '15' MINUTE PRECEDING AND CURRENT ROW), sum(id) OVER (ORDER BY fare RANGE 5.25 PRECEDING) FROM trips;
SELECT id, sum(id) OVER (ORDER BY id ROWS UNBOUNDED PRECEDING), sum(id) OVER (ORDER BY id ROWS 2 PRECEDING), sum(id) OVER (PARTITION BY depot RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) FROM trips;
SELECT k, sum(v), sum(sum(v)) OVER (ORDER BY k), rank() OVER (ORDER BY count(*) DESC) FROM a GROUP BY k;
SELECT id FROM trips ORDER BY row_number() OVER (ORDER BY id DESC);

-- Sets, limits, WITH and constructors
SELECT k, v FROM a UNION SELECT k, v FROM b UNION ALL SELECT 1, NULL;
SELECT NULL UNION ALL SELECT 1.5 UNION ALL SELECT k FROM c;
SELECT k, v FROM a INTERSECT SELECT k, v FROM b;
SELECT k FROM a EXCEPT SELECT k FROM c EXCEPT SELECT 4;
SELECT k FROM a INTERSECT ALL SELECT k FROM b;
SELECT k FROM a EXCEPT ALL SELECT k FROM b;
SELECT k FROM a UNION SELECT v FROM b INTERSECT SELECT k FROM c ORDER BY k DESC LIMIT 3;
(SELECT k FROM c ORDER BY k DESC LIMIT 2) UNION ALL (SELECT v FROM c ORDER BY v LIMIT 1) ORDER BY 1;
(SELECT k FROM c ORDER BY k DESC LIMIT 3) ORDER BY k;
SELECT k FROM c ORDER BY v DESC, k OFFSET 1;
SELECT k FROM c ORDER BY k OFFSET 1 ROWS FETCH FIRST 2 ROWS ONLY;
SELECT k FROM c ORDER BY k OFFSET 1 LIMIT 2;
SELECT k FROM c ORDER BY k LIMIT ALL;
SELECT k FROM c LIMIT 0;
SELECT * FROM (SELECT k FROM c ORDER BY -k LIMIT 2) t, (SELECT v FROM a ORDER BY k) u;
WITH s AS (SELECT k, sum(v) AS total, 1 AS one FROM a GROUP BY k), t AS (SELECT * FROM s WHERE total > 2)
SELECT * FROM t x LEFT JOIN t y ON x.k < y.k WHERE x.total < (SELECT max(total) FROM s) + 1 ORDER BY 1, 4;
WITH a (p, q) AS MATERIALIZED (SELECT k + 1, v FROM a) SELECT * FROM a x JOIN a y USING (p);
WITH unused AS (SELECT 1), s AS (SELECT k FROM c) SELECT * FROM s UNION ALL SELECT * FROM s ORDER BY 1 LIMIT 3;
SELECT k, (WITH s AS (SELECT v FROM b WHERE b.k = c.k) SELECT count(*) FROM s x, s y) FROM c;
VALUES (1, 'a'), (2.5, NULL);
SELECT * FROM (VALUES (1, upper('a')), (2, 'b')) t (n, s) JOIN c ON n = k;
SELECT * FROM (VALUES (1), ((SELECT max(k) FROM c))) t (n);
SELECT 1, 'a', NULL::int, true;
SELECT 1 WHERE false;
TABLE c;
SELECT i, j FROM generate_series(1, 2 * 2) AS g (i), generate_series(10, 1, -4) h (j);
SELECT * FROM generate_series(5, 1);
SELECT * FROM generate_series(TIMESTAMP '2024-01-01', TIMESTAMP '2024-01-03', INTERVAL '18 hours');
SELECT * FROM generate_series(DATE '2024-01-31', DATE '2024-04-30', INTERVAL '1 month');

-- Subqueries that the random ones do not reach
SELECT k, (SELECT v FROM c WHERE c.k = a.k), (SELECT a.k + 1), (SELECT v FROM nothing), (SELECT 'x' FROM c WHERE c.k = a.v) FROM a;
SELECT k FROM c WHERE k = 6 AND (SELECT v FROM a WHERE a.k = c.k) IS NULL;
SELECT * FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.k = a.k AND b.v = a.k + 1 AND b.v = a.v);
SELECT k, (SELECT count(*) FROM c WHERE c.k = a.k AND c.v = a.k) FROM a;
SELECT k, (SELECT count(*) FROM c WHERE c.k = a.k AND c.v = a.k HAVING count(*) >= 0) FROM a;
SELECT * FROM a WHERE EXISTS (SELECT sum(v) FROM b WHERE b.k < a.k HAVING sum(v) IS NULL);
SELECT * FROM a, LATERAL (SELECT sum(v) AS s FROM b WHERE b.k < a.k) t;
SELECT * FROM a, LATERAL (SELECT a.k * 2 AS twice) t, LATERAL (SELECT twice + 1) u;
SELECT * FROM a LEFT JOIN LATERAL (SELECT v, 1 FROM b WHERE b.k = a.k ORDER BY v LIMIT 1) t ON true;
SELECT * FROM a LEFT JOIN LATERAL (SELECT v FROM b WHERE b.k >= a.k) t ON t.v > a.v;
SELECT * FROM a JOIN LATERAL (SELECT k, count(*) AS n FROM b WHERE b.v > a.v GROUP BY k) t ON t.k > 1;
SELECT * FROM a WHERE (k, v) IN (SELECT k, v FROM b);
SELECT k, count(*) FROM a GROUP BY k HAVING count(*) > (SELECT count(*) FROM b WHERE b.k = a.k);
SELECT v, (SELECT max(b.v) FROM b WHERE b.k = a.v), count(*) FROM a GROUP BY v;
SELECT a.v, EXISTS (SELECT 1 FROM b WHERE b.k = c.v) FROM a JOIN c ON a.k = c.k GROUP BY a.v, c.v;
SELECT sum((SELECT count(*) FROM b WHERE b.k = a.k)), count(*) FILTER (WHERE k IN (SELECT k FROM c)) FROM a;
SELECT k FROM c ORDER BY (SELECT count(*) FROM a WHERE a.k = c.k), k;
SELECT k, rank() OVER (ORDER BY v), (SELECT count(*) FROM b WHERE b.k = a.k) FROM a;
SELECT DISTINCT (SELECT count(*) FROM b WHERE b.k = a.k) FROM a;
SELECT (SELECT count(*) FROM b WHERE b.k = a.k) AS n, count(*) FROM a GROUP BY 1;
SELECT * FROM a JOIN b ON a.k = b.k AND a.v IN (SELECT v FROM c);
SELECT * FROM a JOIN b ON a.k = b.k AND EXISTS (SELECT 1 FROM c WHERE c.k = a.v AND c.v <= b.v);
SELECT * FROM a JOIN b ON a.k = b.k AND b.v = (SELECT max(v) FROM b x WHERE x.k = a.k);
SELECT * FROM a JOIN b ON a.k = b.k AND b.v > ALL (SELECT v FROM c WHERE k < 3);
SELECT * FROM a LEFT JOIN b ON a.k = b.k AND b.v NOT IN (SELECT v FROM c);
SELECT * FROM a LEFT JOIN b ON a.k = b.k AND b.v > (SELECT min(v) + 1 FROM c);
SELECT * FROM a JOIN c USING (k) WHERE EXISTS (SELECT 1 FROM b WHERE b.k = c.v);
SELECT * FROM trips t WHERE fare > (SELECT avg(fare) FROM trips WHERE depot = t.depot) OR 'Oslo' IN (SELECT depot FROM trips WHERE id = t.id + 1);
SELECT k, EXISTS (SELECT 1 FROM b WHERE b.k < a.k AND b.v > a.v), 3 IN (SELECT k FROM b), NULL::int IN (SELECT k FROM nothing) FROM a;
SELECT v, (SELECT count(*) FROM b WHERE b.k = a.k AND b.v > a.v) FROM a GROUP BY v, k HAVING EXISTS (SELECT 1 FROM c WHERE c.k = a.v) AND k IN (SELECT k FROM c WHERE c.v <= a.v);
SELECT DISTINCT (SELECT count(*) FROM b WHERE b.k = a.v), sum((SELECT max(k) FROM c WHERE c.v = a.k)) FROM a GROUP BY v;
SELECT v FROM a GROUP BY ROLLUP (v) ORDER BY (SELECT count(*) FROM b WHERE b.k = a.v), v;
SELECT v, (WITH s AS (SELECT k FROM b WHERE b.k >= a.v) SELECT count(*) FROM s x, s y) FROM a GROUP BY v;
SELECT k FROM c WHERE EXISTS (SELECT 1 FROM a GROUP BY v HAVING count(*) = (SELECT count(*) FROM b WHERE b.k = a.v AND b.k <= c.k));
SELECT DISTINCT ON (k) k, (SELECT count(*) FROM b WHERE b.k = a.v) FROM a ORDER BY k, v;
SELECT DISTINCT ON (k % 2) v FROM (SELECT * FROM c) t WHERE k < 6 ORDER BY k % 2, k DESC;
SELECT * FROM a, b, c WHERE a.k = b.k AND EXISTS (SELECT 1 FROM a x WHERE x.k = c.v AND x.v = b.v AND EXISTS (SELECT 1 FROM c y WHERE y.k = a.v + x.k));
SELECT k, (SELECT count(*) FROM (SELECT x.k FROM b x WHERE NOT EXISTS (SELECT 1 FROM c WHERE c.k = x.v)) p JOIN (SELECT y.k FROM c y WHERE NOT EXISTS (SELECT 1 FROM b WHERE b.k = y.v)) q ON p.k = q.k WHERE a.v <> p.k AND a.k = p.k) FROM a;

-- A condition that accepts NULLs says nothing about the joins inside a padded side
SELECT c.k FROM c LEFT JOIN (SELECT m.k, coalesce(b.v, 0) v FROM c m LEFT JOIN b ON b.k = m.k) r ON r.k = c.k WHERE r.v IS NULL OR r.v > 2;
SELECT k FROM c WHERE (SELECT count(*) FROM b WHERE b.k > c.k) IS NULL;
