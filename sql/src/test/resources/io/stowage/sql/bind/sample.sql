CREATE TABLE a (k INTEGER, v INTEGER);
INSERT INTO a VALUES (1, 1), (1, 2), (2, 2), (2, NULL), (3, 5), (NULL, 1), (NULL, NULL), (4, 3), (1, 2);

CREATE TABLE b (k BIGINT, v SMALLINT);
INSERT INTO b VALUES (1, 2), (1, 2), (2, 3), (3, NULL), (NULL, 5), (5, 1);

CREATE TABLE c (k INTEGER, v BIGINT);
INSERT INTO c VALUES (1, 1), (2, 2), (3, 2), (6, 4);

CREATE TABLE nothing (k INTEGER, v INTEGER);

CREATE TABLE trips (
  id BIGINT, depot TEXT, fare DECIMAL(10, 2), km DOUBLE PRECISION, day DATE, began TIMESTAMP, paid BOOLEAN);
INSERT INTO trips VALUES
  (1, 'Oslo', 12.50, 3.5, '2024-01-31', '2024-01-31 08:15:00', true),
  (2, 'Oslo', 7.25, 1.25, '2024-02-01', '2024-02-01 23:59:59.5', false),
  (3, 'Bergen', 12.50, NULL, '2024-02-29', '2024-02-29 00:00:00', true),
  (4, 'bergen', NULL, 20, '2023-12-25', '2024-02-02 00:20:00', NULL),
  (5, NULL, 100.00, 0.5, NULL, NULL, false),
  (6, 'Oslo', -3.10, 8, '2024-02-03', '2024-02-02 00:10:00', true);

CREATE TABLE n (k INTEGER);
INSERT INTO n VALUES (1), (2), (3);

CREATE TABLE i (a INTEGER, b INTEGER);
INSERT INTO i VALUES (1, 5), (1, 6), (2, 7);

CREATE TABLE w (k INTEGER, x INTEGER, y INTEGER);
INSERT INTO w VALUES (1, 1, 2), (2, 2, 3), (3, 3, NULL);
