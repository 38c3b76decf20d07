CREATE TABLE crews (driver int UNIQUE, truck int UNIQUE);
INSERT INTO crews SELECT (i + 1) / 2, i / 2 FROM generate_series(1, 41) i ON CONFLICT DO NOTHING;
SELECT * FROM crews ORDER BY 1;
TRUNCATE crews;
CREATE TABLE offers AS SELECT i AS line, i / 10 AS driver, i % 10 AS truck FROM generate_series(0, 99) i;
INSERT INTO crews SELECT driver, truck FROM offers ORDER BY line DESC ON CONFLICT DO NOTHING;
SELECT * FROM crews ORDER BY 1;
INSERT INTO crews SELECT nullif(i::bigint * i * 7919 % 100003 % 1000, 77), i::bigint * i % 99991 * 31 % 1000 FROM generate_series(1, 20000) i ON CONFLICT DO NOTHING;
SELECT count(*), count(driver), sum(driver * truck) FROM crews;
INSERT INTO crews SELECT 5000, 5000 FROM offers ON CONFLICT DO NOTHING;
INSERT INTO crews SELECT line + 6000, line + 6000 FROM offers WHERE false ON CONFLICT DO NOTHING;
INSERT INTO crews (driver) VALUES (7000), (7001), (7000) ON CONFLICT DO NOTHING;
WITH RECURSIVE r (n) AS (SELECT 9 UNION ALL SELECT n - 1 FROM r WHERE n > 1) INSERT INTO crews SELECT 8000 + n / 2, 8000 + n % 3 FROM r ON CONFLICT DO NOTHING;
SELECT * FROM crews WHERE driver >= 5000 ORDER BY 1;

CREATE TABLE slots (id int PRIMARY KEY, tier int NOT NULL CHECK (tier > 0));
INSERT INTO slots SELECT 1, tier FROM generate_series(5, 1, -1) tier ON CONFLICT DO NOTHING;
INSERT INTO slots SELECT 10 + i % 20, 1 + i / 20 FROM generate_series(0, 59) i UNION ALL SELECT 10, 9 ON CONFLICT DO NOTHING;
CREATE TABLE sendings /*+ UNPARTITIONED PARTITIONS 1 */ AS SELECT 50 + i % 20 AS id, 1 + i / 20 AS tier FROM generate_series(0, 59) i;
INSERT INTO slots SELECT * FROM sendings UNION ALL SELECT 50, 9 ON CONFLICT DO NOTHING;
INSERT INTO slots VALUES (100, 1), (101, 1), (102, 1), (103, 1), (104, 1), (105, 1), (106, 1), (107, 1), (108, 1), (109, 1), (110, 1), (111, 1), (112, 1), (113, 1), (114, 1), (115, 1), (116, 1), (117, 1), (118, 1), (119, 1), (100, 2), (101, 2), (102, 2), (103, 2), (104, 2), (105, 2), (106, 2), (107, 2), (108, 2), (109, 2), (110, 2), (111, 2), (112, 2), (113, 2), (114, 2), (115, 2), (116, 2), (117, 2), (118, 2), (119, 2), (100, 3), (101, 3), (102, 3), (103, 3), (104, 3), (105, 3), (106, 3), (107, 3), (108, 3), (109, 3), (110, 3), (111, 3), (112, 3), (113, 3), (114, 3), (115, 3), (116, 3), (117, 3), (118, 3), (119, 3) UNION ALL SELECT 199, 1 ON CONFLICT DO NOTHING;
SELECT * FROM slots ORDER BY 1;

-- A proposed row is checked even if a later condition leaves it out.
CREATE TABLE bad_slots AS SELECT * FROM (VALUES (1, 0, NULL), (2, 1, 1)) v (id, tier, other);
INSERT INTO slots SELECT id, tier FROM bad_slots ON CONFLICT DO NOTHING;
INSERT INTO slots SELECT id, other FROM bad_slots ON CONFLICT DO NOTHING;
INSERT INTO slots SELECT id, min(tier) FROM bad_slots GROUP BY id ON CONFLICT DO NOTHING;
INSERT INTO slots SELECT a.id, b.tier FROM bad_slots a JOIN bad_slots b USING (tier) ON CONFLICT DO NOTHING;
INSERT INTO slots SELECT id, tier FROM bad_slots ON CONFLICT (id) DO UPDATE SET tier = 1 WHERE false;
INSERT INTO slots SELECT id, tier FROM bad_slots ON CONFLICT (id) DO UPDATE SET tier = 1 WHERE excluded.tier > 0;
SELECT * FROM slots WHERE id < 10;
