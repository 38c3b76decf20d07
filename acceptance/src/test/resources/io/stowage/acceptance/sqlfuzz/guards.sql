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
