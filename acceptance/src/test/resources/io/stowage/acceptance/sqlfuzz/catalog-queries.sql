CREATE TABLE scans_2025 (id int, depot text);
SET night.depots = 'HAM,BRE';
SELECT string_to_array(tablename, '_'), regexp_match(tablename, '[0-9]+'), (string_to_array(tablename, '_'))[2:] FROM pg_tables WHERE tablename = 'scans_2025';
SELECT string_to_array(current_setting('night.depots'), ','), array_remove(string_to_array(current_setting('night.depots'), ','), 'HAM');
SELECT tablename FROM pg_tables WHERE tablename = ANY (string_to_array('scans_2025,other', ','));
SELECT to_jsonb(array_agg(column_name::text ORDER BY ordinal_position)), to_json(array_agg(ordinal_position::int ORDER BY ordinal_position)) FROM information_schema.columns WHERE table_name = 'scans_2025';
SELECT '{"id": 1, "tons": 2}'::jsonb - array_agg(column_name::text), array_agg(column_name::text) @> '{id}' FROM information_schema.columns WHERE table_name = 'scans_2025';
SELECT json_build_object('depot', 'HAM');
SELECT json_build_object('name', tablename, 'indexed', hasindexes) FROM pg_tables WHERE tablename = 'scans_2025';

create table views AS SELECT 7 AS own;
SET search_path = pg_temp, information_schema, public;
SELECT count(*) FROM tables WHERE tables.table_name = 'scans_2025';
SELECT own FROM views;
SET search_path = public, information_schema;
SELECT own FROM views;
SELECT count(*) FROM columns WHERE table_name = 'scans_2025';
DROP TABLE views;
