-- A share keeps its digits, however wide the columns are declared.
CREATE TABLE costs (id int, amount numeric(38,2), total numeric(38,2), budget numeric(38,2));
INSERT INTO costs VALUES (1, 250, 7000000000, 7000000000), (2, 250, 700000000000, 700000000000), (3, 19.99, 3000000000, 500000000);
CREATE TABLE parts AS SELECT id, round(amount / total * budget, 2) AS a, round(amount * budget / total, 2) AS b, amount / total AS share FROM costs;
SELECT * FROM parts ORDER BY id;
UPDATE parts SET a = a / 3;
UPDATE parts SET a = a * 1.19, share = share * share;
SELECT * FROM parts ORDER BY id;

-- Products, quotients, powers and variances have all their digits.
CREATE TABLE fine (k bigint, n numeric);
INSERT INTO fine VALUES (9007199254740993, 0.123456789012), (0, 0), (1, 0);
SELECT max(n * n), max(k + ln(1.000000000000000000000)), max(n + 1) ^ 30.5 FROM fine;
SELECT variance(k) FROM fine WHERE k > 0;
SELECT x / y = 0.01 AS same FROM (SELECT 99999999999999::numeric(30,0) AS x, 10000000000000000::numeric(30,0) AS y) wide;
SELECT variance(DISTINCT v), stddev_pop(DISTINCT v) FROM (VALUES (2), (-2), (2), (0), (NULL)) t(v);

-- Each value keeps its places.
CREATE TABLE tags (k int, price numeric) /*+ PARTITIONED BY HASH (price) SUBPARTITIONED BY (price * 2) */;
INSERT INTO tags VALUES (1, 1.50), (2, 2.0), (3, 3), (4, 1.5), (5, 'NaN'), (6, '-Infinity'), (7, NULL);
SELECT price || ' EUR' AS label, scale(price), min_scale(price), trim_scale(price) FROM tags ORDER BY k;
SELECT k FROM tags WHERE price = 1.5 AND price::text = '1.50';
SELECT k FROM tags WHERE (price * 2)::text = '3.00';
SELECT k FROM tags WHERE price * 2 IN (3, 4.000) ORDER BY k;
SELECT k, (SELECT t.price::text || count(*) FROM tags u WHERE u.price = t.price) AS v FROM tags t ORDER BY k;
SELECT k, v FROM tags t, LATERAL (SELECT t.price * count(*) AS v FROM tags u WHERE u.k < t.price) l ORDER BY k;
SELECT k FROM tags t WHERE EXISTS (SELECT FROM tags u WHERE u.price = t.price AND scale(u.price) > scale(t.price));
MERGE INTO tags t USING (SELECT 2.000 AS price) s ON t.price = s.price WHEN MATCHED THEN UPDATE SET k = 20 WHEN NOT MATCHED THEN INSERT VALUES (0, s.price);
SELECT * FROM tags ORDER BY k;

-- Tiny and huge results are no errors.
CREATE TABLE amounts (id int, amount numeric(20,2));
INSERT INTO amounts VALUES (1, 0.01), (2, 1000000000000000);
CREATE TABLE totals AS SELECT sum(amount) AS total, max(amount) AS most FROM amounts;
UPDATE totals SET total = total / 7, most = most / 7;
UPDATE totals SET total = total * 1.19;
SELECT total * total AS square, most FROM totals;
SELECT amount / sum(amount) OVER () AS share, (id + 0.5) ^ 60 AS high FROM amounts ORDER BY id;
SELECT round(variance(amount), 10) FROM amounts;
CREATE TABLE mixed (id int, n numeric);
INSERT INTO mixed VALUES (1, 0.1234567890123456), (2, 1e14), (3, 123456789012.125), (4, 1e40);
INSERT INTO mixed SELECT id + 4, id::float8 / 700 FROM amounts;
SELECT n * 10000000000 AS a, n * n AS b FROM mixed ORDER BY id;
CREATE TABLE reals (n int, x float8, y float8);
INSERT INTO reals VALUES (1, 1e20, 1e20), (2, 1.23456789012345e-6, 1.5);
SELECT x::numeric, y::numeric, (y * 2)::numeric AS twice FROM reals ORDER BY n;

-- Declared digits.
CREATE TABLE declared (id int, long numeric(70,40), coarse numeric(5,-2), tiny numeric(2,5), price numeric(5,2) DEFAULT 1.005);
INSERT INTO declared VALUES (1, 1 / 3.0, 1250, 0.000125), (2, 'NaN', -49, 'NaN'), (3, -1e29, 9999949, 0);
SELECT *, long * coarse AS product FROM declared WHERE coarse >= -0.5 ORDER BY long;
INSERT INTO declared (coarse) VALUES (9999950);
INSERT INTO declared (price) VALUES ('Infinity');
SELECT 'NaN'::numeric::int;
SELECT width_bucket(1, 2, 2, 3);
SELECT width_bucket(0.3, 0, 1, 10) AS a, width_bucket(0.3::float8, 1, 0, 10) AS b, div(7, 2), log(2, 8), power(2, 3) AS c, power('2', 0.5) AS d;
SELECT * FROM generate_series(1, 2.1, 0.25);

-- No write rounds to a scale that nobody wrote.
CREATE TABLE computed AS SELECT 0.0 AS n, 0.12345678 * 0.12345679 AS product, 1 / 7.0 AS quotient, 1000000000000000.01 AS total;
INSERT INTO computed (n, total) VALUES (0.12345678901234567, 0.125), ('0.12345678901234567', NULL);
UPDATE computed SET n = n * 0.12345678901234567, product = product * 1.19, quotient = quotient * 1.19;
SELECT *, n / 30000000000000000000 AS tiny, total * total AS square FROM computed ORDER BY total;
CREATE TABLE small (whole numeric(38,0), k bigint, a numeric, b numeric);
INSERT INTO small VALUES (1, 1000000000000, 0.000000000012, 0.000000123456), (2, 9007199254740993, 0, 0);
SELECT whole / k AS c, a * a AS d, b * b AS e, 1e40 + k AS f, k * -1e-50 AS g, coalesce(k, 1e40) AS h, sum(a / k) OVER () AS i FROM small ORDER BY k;
SELECT sum((a::float8 / 7)::numeric) AS c, sum(a * a) AS d, avg(b * b) AS e, variance(a) FROM small;
SELECT k FROM small UNION ALL SELECT 1e40 ORDER BY 1;

-- USING shows the side that needs no cast, or else the left one.
CREATE TABLE sides AS SELECT 2 AS whole, 2::numeric(9,2) AS cents, 2::numeric(9,1) AS tenths, 2.000 AS plain;
SELECT c FROM (SELECT cents AS c FROM sides) a JOIN (SELECT plain AS c FROM sides) b USING (c);
SELECT c FROM (SELECT cents AS c FROM sides) a LEFT JOIN (SELECT plain AS c FROM sides) b USING (c);
SELECT c FROM (SELECT whole AS c FROM sides) a JOIN (SELECT cents AS c FROM sides) b USING (c);
SELECT c FROM (SELECT whole AS c FROM sides) a JOIN (SELECT plain AS c FROM sides) b USING (c);
SELECT c FROM (SELECT tenths AS c FROM sides) a JOIN (SELECT cents AS c FROM sides) b USING (c);
SELECT c FROM (SELECT 2::numeric(9,2) AS c FROM pg_am LIMIT 1) a JOIN (SELECT 2.000 AS c) b USING (c);
SELECT c FROM (SELECT 2 AS c FROM pg_am LIMIT 1) a JOIN (SELECT 2::numeric(9,2) AS c) b USING (c);
CREATE TABLE merged AS SELECT c FROM (SELECT tenths AS c FROM sides) a JOIN (SELECT cents AS c FROM sides) b USING (c);
UPDATE merged SET c = c / 3;
SELECT * FROM merged;

SELECT x FROM (VALUES (1.5), (2.00)) a (x) INTERSECT SELECT * FROM (VALUES (1.500), (2.0)) b ORDER BY 1;
CREATE TABLE quoted_prices AS SELECT 1.5 AS price, date '2024-01-01' AS due;
CREATE TABLE billed_prices AS SELECT 1.500 AS price;
SELECT price::text FROM (SELECT price FROM quoted_prices INTERSECT SELECT price FROM billed_prices) agreed;
SELECT (jsonb_build_object('due', extract(epoch FROM due)) ->> 'due')::bigint FROM quoted_prices;
SELECT extract(epoch FROM due), 'HAM-' || extract(epoch FROM due), date_part('epoch', due) FROM (VALUES (date '2024-01-01'), ('1960-01-01')) v (due);
CREATE TABLE chosen_fees AS SELECT CASE WHEN true THEN 1.5::numeric(4, 1) ELSE 1::numeric(6, 3) END AS a, CASE WHEN 1 > 2 THEN 1.5::numeric(4, 1) ELSE 1::numeric(6, 3) END AS b;
INSERT INTO chosen_fees VALUES (1.26, 1.26);
SELECT * FROM chosen_fees ORDER BY 1;
