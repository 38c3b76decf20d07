-- Every declared index is listed with its method. dbt refreshes a materialized view only if it finds those that it made.
CREATE TABLE indexed (id int PRIMARY KEY, code text, kg int, tags int[]);
CREATE INDEX ON indexed (kg);
CREATE INDEX indexed_hash ON indexed USING HASH (code);
CREATE INDEX indexed_tags ON indexed USING gin (tags);
CREATE INDEX indexed_order ON indexed (kg DESC NULLS FIRST, id ASC NULLS FIRST, code text_pattern_ops DESC NULLS LAST);
CREATE INDEX indexed_computed ON indexed (lower(code), (kg + 1)) WHERE kg > 0;
CREATE UNIQUE INDEX indexed_code ON indexed (code) INCLUDE (kg);
SELECT c.relname, m.amname, i.indisunique, i.indisprimary, i.indnatts, i.indnkeyatts, i.indkey::text, i.indoption::text
FROM pg_index i JOIN pg_class c ON c.oid = i.indexrelid JOIN pg_am m ON m.oid = c.relam WHERE i.indrelid = 'indexed'::regclass ORDER BY 1;
SELECT indexname, regexp_replace(indexdef, ' ON \S+', '') AS definition FROM pg_indexes WHERE tablename = 'indexed' ORDER BY 1;
SELECT conname FROM pg_constraint WHERE conrelid = 'indexed'::regclass AND contype <> 'n';
DROP INDEX indexed_hash;
SELECT count(*) FROM pg_class WHERE relname = 'indexed_hash';
DROP TABLE indexed;
CREATE TABLE indexed (id int);
CREATE INDEX ON indexed USING brin (id);
SELECT relhasindex FROM pg_class WHERE oid = 'indexed'::regclass;
DROP TABLE indexed;
