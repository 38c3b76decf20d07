CREATE TABLE messages (id int, format text, readings jsonb);
INSERT INTO messages VALUES (1, '1', 'null'), (2, '2', '[10, 20]'), (3, '2', '[30]');
CREATE TABLE handled AS SELECT 1 AS id;
SELECT sum(r::int) FROM messages m, jsonb_array_elements(readings) r WHERE id > (SELECT max(id) FROM handled);
SELECT sum(r::int) FROM messages m, jsonb_array_elements(readings) r WHERE id NOT IN (SELECT id FROM handled);
SELECT sum(r::int) FROM messages m, jsonb_array_elements(readings) r WHERE NOT EXISTS (SELECT FROM handled h WHERE h.id = m.id OFFSET 0);
SELECT sum(r::int) FROM messages m, jsonb_array_elements(readings) r WHERE format::int >= 2 AND r IS NOT NULL;
SELECT sum(r::int) FROM messages m, jsonb_array_elements(readings) r WHERE r::int > 10 AND format::int >= 2;
SELECT sum(r::int) FROM messages m JOIN jsonb_array_elements(readings) r ON r::int > 10, handled h WHERE format::int >= 2 AND h.id < m.id;
SELECT sum(r::int) FROM messages m LEFT JOIN jsonb_array_elements(readings) r ON r::int > 10 WHERE format::int >= 2 AND id > (SELECT max(id) FROM handled);
SELECT sum(r::int) FROM handled h, (SELECT id, jsonb_array_elements(readings) AS r FROM messages) m WHERE m.id > (SELECT max(id) FROM handled);
SELECT count(*) FROM messages m, jsonb_array_elements(readings) r, generate_series(1, r::int) i WHERE i > 5 AND r::int > (SELECT 10 * id FROM handled) AND id > (SELECT max(id) FROM handled);
SELECT (SELECT sum(r::int) FROM messages m, jsonb_array_elements(readings) r WHERE m.id > h.id) FROM handled h;
SELECT sum(r::int) FROM messages m, jsonb_array_elements(readings) r WHERE id >= (SELECT max(id) FROM handled);

-- A kernel never sees what stands in for a NULL in a dictionary.
CREATE TABLE devices AS SELECT id, CASE WHEN id <> 7 THEN md5(id::text)::uuid END AS serial FROM generate_series(0, 19) id;
CREATE TABLE beeps AS SELECT id, id % 20 AS device FROM generate_series(1, 2000) id;
SELECT count(jsonb_build_object('scan', s.id, 'serial', d.serial)) FROM beeps s JOIN devices d ON d.id = s.device;

WITH parts AS (SELECT id, r FROM messages, jsonb_array_elements(readings) r), renamed AS (TABLE parts) SELECT sum(r::int) FROM renamed WHERE id > (SELECT max(id) FROM handled);
CREATE TABLE cargo AS SELECT * FROM (VALUES (1, 0), (2, 5)) v (id, tons);
SELECT CASE WHEN tons < 0 THEN (WITH p AS (SELECT 100 / tons AS price FROM cargo GROUP BY tons ORDER BY 1 LIMIT 1) SELECT max(price) FROM p) ELSE 0 END FROM cargo;
SELECT CASE WHEN tons < 0 THEN (WITH p AS (SELECT 100 / tons AS price FROM cargo GROUP BY tons) SELECT max(a.price) FROM p a, p b) ELSE 0 END FROM cargo;
SELECT CASE WHEN tons > 0 THEN (WITH p AS (SELECT 100 / id AS price FROM cargo GROUP BY id) SELECT sum(a.price) FROM p a, p b) ELSE 0 END FROM cargo ORDER BY 1;
SELECT CASE WHEN tons < 0 THEN (WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT 1 / (n - 1) FROM r) SELECT max(n) FROM r) ELSE 0 END FROM cargo;
SELECT coalesce(tons, (WITH RECURSIVE r (n) AS (SELECT 1 / tons FROM cargo UNION ALL SELECT n FROM r) SELECT max(n) FROM r)) FROM cargo ORDER BY 1;
SELECT CASE WHEN tons > 0 THEN (WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT 1 / (n - 1) FROM r) SELECT max(n) FROM r) ELSE 0 END FROM cargo;
SELECT CASE WHEN tons > 0 THEN (WITH RECURSIVE r (n) AS (SELECT 8 UNION SELECT n / 2 FROM r) SELECT sum(n) FROM r) END, CASE WHEN tons = 0 THEN (WITH RECURSIVE r (n) AS (SELECT 8 UNION SELECT n / 2 FROM r) SELECT sum(n) FROM r) END FROM cargo ORDER BY id;
SELECT CASE WHEN tons > 0 THEN (WITH RECURSIVE r (n) AS (SELECT 8 UNION ALL SELECT n / 2 FROM r WHERE n > 1) SELECT sum(a.n) FROM r a, r b WHERE b.n > tons) END FROM cargo ORDER BY id;

-- Under RECURSIVE, a later query hides a table of its name.
WITH RECURSIVE heavy AS (SELECT id FROM cargo), cargo AS (SELECT 7 AS id) SELECT * FROM heavy;
WITH RECURSIVE a AS (SELECT id FROM b), b AS (SELECT id FROM a) SELECT * FROM a;
WITH heavy AS (SELECT max(id) FROM cargo), cargo AS (SELECT 7 AS id) SELECT * FROM heavy;
create table public.fairways AS SELECT * FROM (VALUES ('HAM', 'BRE', true), ('BRE', 'ROT', false)) v (source, target, is_open);
WITH RECURSIVE reached (port) AS (SELECT 'HAM' UNION SELECT target FROM fairways JOIN reached ON source = port), fairways AS (SELECT * FROM public.fairways WHERE is_open) SELECT * FROM reached ORDER BY 1;
