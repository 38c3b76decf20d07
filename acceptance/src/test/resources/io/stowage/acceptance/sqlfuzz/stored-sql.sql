SET TIME ZONE 'UTC';
CREATE TABLE zoned (at timestamptz CHECK (at >= '2025-03-01'), day date, CHECK (at::date = day));
CREATE TABLE departures (at timestamp CHECK (at >= '2025-01-01'), until timestamptz CHECK (until < '2026-01-01' OR until = ANY ('{2030-01-01}')), due date CHECK (due > date '2020-01-01'));
CREATE TABLE deadlines (id int, at timestamptz DEFAULT '2025-01-01'::timestamptz + interval '1 hour');
CREATE FUNCTION new_year(at timestamptz DEFAULT '2025-01-01') RETURNS interval LANGUAGE sql AS $$ SELECT at - '2025-01-01' $$;
CREATE FUNCTION fixed_new_year() RETURNS timestamptz RETURN '2025-01-01'::timestamptz;
CREATE TEMPORARY VIEW since_new_year AS SELECT new_year('2025-01-02');
SET TIME ZONE 'Europe/Berlin';
INSERT INTO zoned VALUES ('2025-03-02 00:30', '2025-03-01');
INSERT INTO zoned VALUES ('2025-03-02 00:30', '2025-03-02');
INSERT INTO zoned VALUES ('2025-03-01 00:30', '2025-03-01');
UPDATE zoned SET day = day - 1;
INSERT INTO departures VALUES ('2025-01-01 00:30', '2026-01-01 00:30', '2021-01-01');
ALTER TABLE departures ALTER at TYPE timestamptz, ALTER until TYPE timestamp, ALTER due TYPE timestamp;
INSERT INTO departures VALUES ('2024-12-31 23:59');
INSERT INTO departures (until) VALUES ('2030-01-01 01:00');
INSERT INTO deadlines VALUES (1);
SELECT * FROM deadlines;
SELECT new_year(), fixed_new_year(), * FROM since_new_year;

-- A list of types names a function only if it has those.
CREATE FUNCTION toll(weight int, OUT due int) RETURN 2 * weight;
CREATE VIEW tolls AS SELECT toll(1);
DROP FUNCTION IF EXISTS toll(date) CASCADE;
DROP FUNCTION IF EXISTS toll(), toll(int, int), toll(int[]) CASCADE;
DROP FUNCTION toll(bigint) CASCADE;
ALTER FUNCTION toll(text) RENAME TO duty;
COMMENT ON FUNCTION toll(text) IS 'old';
REVOKE EXECUTE ON FUNCTION toll(text) FROM PUBLIC;
GRANT EXECUTE ON FUNCTION toll(IN weight int4, OUT due int) TO PUBLIC;
SELECT * FROM tolls;
DROP FUNCTION IF EXISTS toll(date), toll(integer) CASCADE;
SELECT * FROM tolls;

-- An index hides one of its name later in the path, even if it is not unique.
CREATE SCHEMA restaged;
create table public.barcodes (code text);
CREATE UNIQUE INDEX ON public.barcodes (code);
SET search_path = restaged, public;
create table restaged.barcodes (code text);
CREATE INDEX ON restaged.barcodes (code);
DROP INDEX barcodes_code_idx;
create temporary table scratch (code text);
CREATE INDEX by_code ON scratch (lower(code)) WHERE code > '';
ALTER INDEX by_code RENAME TO barcodes_code_idx;
INSERT INTO scratch VALUES ('A1'), ('A1');
DROP INDEX barcodes_code_idx;
INSERT INTO public.barcodes VALUES ('A1'), ('A1');
DROP INDEX barcodes_code_idx;
INSERT INTO public.barcodes VALUES ('A1'), ('A1');
RESET search_path;

-- Stored SQL after a change of columns.
CREATE TABLE tariffs (id int, a numeric(5, 1) DEFAULT 1.26, b numeric(5, 1) DEFAULT '1.26', c int DEFAULT 1.6, d timestamp(0) DEFAULT '2025-01-01 00:00:00.6');
INSERT INTO tariffs VALUES (1);
ALTER TABLE tariffs ALTER a TYPE numeric(5, 2), ALTER b TYPE numeric, ALTER c TYPE numeric, ALTER d TYPE timestamp(3);
INSERT INTO tariffs VALUES (2);
SELECT * FROM tariffs ORDER BY 1;
create table sightings AS SELECT date '2025-03-01' + i / 2 AS at, 5 AS kg FROM generate_series(0, 9) i;
CREATE FUNCTION seen_on(day date) RETURNS bigint LANGUAGE sql RETURN (SELECT count(*) FROM sightings WHERE at = day);
CREATE FUNCTION quoted_on(day date) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM sightings WHERE at = day';
CREATE VIEW feed AS SELECT to_jsonb(s) AS doc FROM sightings s WHERE at = '2025-03-01';
CREATE VIEW feeds AS SELECT n, jsonb_agg(s) AS docs FROM generate_series(0, 1) n LEFT JOIN sightings s ON at = date '2025-03-01' - n GROUP BY n;
ALTER TABLE sightings ADD COLUMN day date;
ALTER TABLE sightings RENAME kg TO weight;
UPDATE sightings SET day = at;
SELECT seen_on('2025-03-01'), quoted_on('2025-03-01');
SELECT * FROM feed, feeds ORDER BY n;
