CREATE TABLE people /*+ PARTITIONED BY HASH (id) */ AS
SELECT i AS id, i % 3 AS team, nullif(chr(97 + i * 7 % 11), 'c') || repeat(',', i % 2) AS name, nullif(i * 37 % 20, 3) - 10 AS age, (i * 13 % 17 / 4.0)::float8 - 2 AS x,
  (i * i % 23 - 9)::numeric(30, 2) * 10000000000000000 AS wide
FROM generate_series(1, 60) AS g(i);
SELECT team, string_agg(name, ', ' ORDER BY id), string_agg(name, '' ORDER BY age DESC, id), string_agg(id::text, NULL ORDER BY age NULLS FIRST, id DESC) FROM people GROUP BY team ORDER BY team;
SELECT string_agg(id::text, name ORDER BY x, id), string_agg(id::text, ' ' ORDER BY wide DESC, id), string_agg(id::text, ' ' ORDER BY name DESC NULLS LAST, id) FROM people;
SELECT team, string_agg(DISTINCT name, '+'), string_agg(DISTINCT name, '-' ORDER BY name DESC), count(DISTINCT age), sum(id) FROM people GROUP BY team ORDER BY team;
SELECT team, string_agg(name, '' ORDER BY id) FILTER (WHERE age > 5), string_agg((10 / age)::text, ',' ORDER BY id) FILTER (WHERE age <> 0) FROM people GROUP BY ROLLUP (team) ORDER BY team;
SELECT string_agg(name, ','), corr(x, age), covar_pop(x, age), covar_samp(x, age) FROM people WHERE id < 0;
SELECT string_agg(decode(md5(name), 'hex'), '\x00' ORDER BY id) FROM people WHERE id < 4;
SELECT id, string_agg(name, '/') OVER (PARTITION BY team ORDER BY id DESC), string_agg(name, '/') OVER (ORDER BY id ROWS 2 PRECEDING) FROM people WHERE id < 12 ORDER BY id;
SELECT id, (SELECT string_agg(o.name, '' ORDER BY o.id) FROM people o WHERE o.age = p.age AND o.id < p.id) FROM people p ORDER BY id;
SELECT k, md5(string_agg(i::text, ',' ORDER BY i * 7919 % 100003)) FROM (SELECT i, i % 5 AS k FROM generate_series(1, 100000) AS g(i)) AS s GROUP BY k ORDER BY k;
SELECT string_agg(DISTINCT name, ',' ORDER BY id) FROM people;
SELECT string_agg(id, ',') FROM people;
SELECT string_agg(name) FROM people;
SELECT team, corr(x, age)::numeric(20, 10), covar_pop(x, age)::numeric(20, 10), covar_samp(age, id)::numeric(20, 10) FROM people GROUP BY CUBE (team) ORDER BY team;
SELECT corr(id, 2 * id + 1)::numeric(20, 10), corr(id, -id)::numeric(20, 10), corr(id, 5), covar_pop(id, 5), corr(DISTINCT team, team % 2)::numeric(20, 10) FROM people;
SELECT corr(id, age), covar_pop(id, age), covar_samp(id, age), covar_samp(id, age) IS NULL FROM people WHERE id = 1 GROUP BY team;
SELECT corr(id, 'NaN'::float8 + id), covar_pop(id, 'Infinity'::float8 * id) FROM people;
SELECT id, (covar_samp(x, age) OVER (ORDER BY id ROWS 3 PRECEDING))::numeric(20, 8), (corr(x, id) FILTER (WHERE id > 2) OVER (PARTITION BY team))::numeric(20, 8) FROM people WHERE id < 12 ORDER BY id;
SELECT corr(x) FROM people;
SELECT corr(x, name) FROM people;
