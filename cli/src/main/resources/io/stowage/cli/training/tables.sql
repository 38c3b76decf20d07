-- A public library. It is like no benchmark, and has every type, with and without NULLs, in every kind of layout.

CREATE OR REPLACE TABLE branches REPLICATED SORTED BY (branch) AS
SELECT i AS branch, 'Branch ' || upper(substr(md5(i::text), 1, 5)) AS name, (i % 7)::smallint AS district, i % 3 = 0 AS opens_late
FROM generate_series(0, 99) AS s(i);

CREATE OR REPLACE TABLE members PARTITIONED BY HASH (member) SORTED BY (member) AS
SELECT i::bigint AS member,
       'Member ' || substr(md5(i::text), 1, 6 + i % 9) AS name,
       CASE i * 31 % 11 WHEN 0 THEN 'child' WHEN 1 THEN 'student' WHEN 2 THEN 'senior' ELSE 'adult' END AS kind,
       i * 7919 % 100 AS branch,
       DATE '2015-01-01' + i * 13 % 3000 AS joined,
       CASE WHEN i % 5 > 0 THEN (i * 37 % 9000 * 0.01)::decimal(8, 2) END AS deposit
FROM generate_series(0, 100000 / ${shrinking} - 1) AS s(i);

CREATE OR REPLACE TABLE books UNPARTITIONED AS
SELECT i AS book,
       CASE i % 6 WHEN 0 THEN 'The ' WHEN 1 THEN 'A ' ELSE '' END || substr(md5('title' || i::text), 1, 8 + i % 24) AS title,
       CASE WHEN i % 9 > 0 THEN 'genre ' || (i * i % 23)::text END AS genre,
       (300 + i * 7919 % 6000) * 0.01 AS price,
       sqrt(i % 977) AS rating
FROM generate_series(0, 30000 / ${shrinking} - 1) AS s(i);

CREATE OR REPLACE TABLE loans PARTITIONED BY HASH (member) SORTED BY (member, lent) AS
SELECT i AS loan,
       noise % (100000 / ${shrinking}) * (noise % 13 + 1) / 13 AS member,
       (noise / 7 % (30000 / ${shrinking}))::int AS book,
       (noise / 11 % 100)::int AS branch,
       TIMESTAMP '2024-01-01' + noise / 3 % 525600 * INTERVAL '1 minute' AS lent,
       CASE WHEN noise % 17 > 0 THEN (noise / 5 % 60)::smallint END AS days,
       CASE noise / 19 % 8 WHEN 0 THEN 'late' WHEN 1 THEN 'renewed' WHEN 2 THEN 'reserved' ELSE 'returned' END AS state,
       (noise / 23 % 2000 * 0.01)::decimal(12, 2) AS fee,
       (noise % 1009)::double / 7 AS distance,
       noise % 3 = 0 AS online
FROM (SELECT i, (i * i % 1000003 * 7919 + i * 104729) % 2147483647 AS noise
      FROM generate_series(0::bigint, 800000 / ${shrinking} - 1) AS s(i)) AS drawn;

CREATE OR REPLACE TABLE fines PARTITIONED BY RANGE (due) PARTITIONS 6 SORTED BY (due) AS
SELECT loan, member, lent::date + 21 AS due, fee * 2 AS amount FROM loans WHERE days > 30;
