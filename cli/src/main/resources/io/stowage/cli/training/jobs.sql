-- Every operator, over each kind of key, for long enough to be compiled.
SET incremental = off;

-- Scans and expressions
CREATE OR REPLACE TABLE late AS
SELECT loan, member, book, lent, fee * (1 + 0.05 * days) AS owed, coalesce(days, 0) - 21 AS over, distance * 1.6 AS km
FROM loans WHERE state IN ('late', 'renewed') AND lent >= TIMESTAMP '2024-03-01' AND (fee BETWEEN 2 AND 15 OR NOT online);
CREATE OR REPLACE TABLE labels AS
SELECT member, upper(left(name, 9)) || '/' || kind AS label, length(name) AS letters, nullif(branch, 3) AS branch
FROM imported WHERE name LIKE '%a%' AND kind <> 'child' AND joined < DATE '2022-01-01';
INSERT INTO late SELECT loan, member, book, lent, fee, days, distance FROM loans WHERE days IS NULL AND distance > 20;

-- Aggregates
CREATE OR REPLACE TABLE totals AS
SELECT state, online, count(*) AS n, count(days) AS ended, sum(fee) AS fees, sum(fee * days) AS weighted, avg(fee) AS fee,
       avg(distance) AS distance, min(lent) AS first, max(days) AS longest
FROM loans GROUP BY state, online ORDER BY state, online;
CREATE OR REPLACE TABLE habits AS
SELECT member, count(*) AS n, sum(fee) AS fees, min(lent) AS first, max(lent) AS last, bool_or(online) AS online,
       sum(CASE WHEN state = 'late' THEN 1 ELSE 0 END) AS late, count(*) FILTER (WHERE days > 40) AS slow
FROM loans GROUP BY member;
CREATE OR REPLACE TABLE demand PARTITIONED BY HASH (book) SORTED BY (book, month) AS
SELECT book, date_trunc('month', lent) AS month, count(*) AS n, sum(days) AS days, sum(distance) AS distance, max(fee) AS fee
FROM loans GROUP BY 1, 2;
CREATE OR REPLACE TABLE readers AS
SELECT branch, extract(dow FROM lent) AS weekday, count(DISTINCT member) AS readers FROM loans GROUP BY 1, 2;
CREATE OR REPLACE TABLE rolled AS
SELECT kind, branch, count(*) AS n, round(avg(deposit), 2) AS deposit, min(name) AS name FROM members GROUP BY ROLLUP (kind, branch);
CREATE OR REPLACE TABLE pairs AS SELECT DISTINCT book, branch, state FROM loans WHERE online;

-- Joins
CREATE OR REPLACE TABLE detailed AS
SELECT l.loan, l.member, m.name, m.kind, m.deposit, b.name AS branch, l.lent, l.fee
FROM loans l JOIN members m USING (member) JOIN branches b ON b.branch = l.branch WHERE b.district < 5;
CREATE OR REPLACE TABLE takings AS
SELECT k.genre, m.kind, l.lent::date AS day, sum(k.price * (1 - l.fee / 100)) AS takings, avg(k.rating) AS rating
FROM loans l JOIN books k USING (book) JOIN members m USING (member) WHERE k.title NOT LIKE 'The %' GROUP BY 1, 2, 3;
CREATE OR REPLACE TABLE settled PARTITIONED BY HASH (loan) SORTED BY (loan) AS
SELECT l.loan, l.state, l.lent, f.due, coalesce(f.amount, 0) + l.fee AS paid FROM loans l LEFT JOIN fines f USING (loan);
CREATE OR REPLACE TABLE standing AS
SELECT m.member, m.kind, h.n, h.fees, greatest(m.deposit, h.fees) AS stake FROM members m LEFT JOIN habits h USING (member);
CREATE OR REPLACE TABLE blameless AS
SELECT * FROM members m
WHERE EXISTS (SELECT 1 FROM loans l WHERE l.member = m.member AND l.branch <> m.branch)
  AND NOT EXISTS (SELECT 1 FROM fines f WHERE f.member = m.member AND f.due > DATE '2024-09-01');
CREATE OR REPLACE TABLE repeats AS
SELECT a.book, count(*) AS n FROM loans a JOIN loans b ON a.book = b.book AND a.branch = b.branch AND a.lent < b.lent GROUP BY 1;
CREATE OR REPLACE TABLE renamed AS
SELECT coalesce(a.name, b.name) AS name, a.member, b.joined FROM members a FULL JOIN blameless b ON a.name = b.name;
CREATE OR REPLACE TABLE dear AS
SELECT loan, fee FROM loans l
WHERE fee > (SELECT 1.5 * avg(fee) FROM loans o WHERE o.book = l.book) AND book IN (SELECT book FROM books WHERE price > 20);
CREATE OR REPLACE TABLE involved AS SELECT member, due AS day FROM fines UNION SELECT member, lent::date FROM late;

-- Windows and sorts
CREATE OR REPLACE TABLE history AS
SELECT member, lent, row_number() OVER w AS nth, lag(branch) OVER w AS before, sum(fee) OVER w AS so_far,
       extract(epoch FROM lead(lent) OVER w - lent) AS pause, avg(distance) OVER (w ROWS 3 PRECEDING) AS distance
FROM loans WINDOW w AS (PARTITION BY member ORDER BY lent);
CREATE OR REPLACE TABLE ranked AS
SELECT book, loan, state, rank() OVER (PARTITION BY book ORDER BY fee DESC) AS place, count(*) OVER (PARTITION BY book) AS n FROM loans;
CREATE OR REPLACE TABLE latest AS
SELECT * FROM (SELECT book, state, lent, row_number() OVER (PARTITION BY book ORDER BY lent DESC, loan) AS nth FROM loans) AS t
WHERE nth <= 3;
CREATE OR REPLACE TABLE diary AS SELECT lent, loan, state, days, distance FROM loans ORDER BY lent, loan;
CREATE OR REPLACE TABLE register AS SELECT kind, name, deposit FROM members ORDER BY kind, deposit DESC, name;
SELECT member, fees, last FROM habits ORDER BY fees DESC, member LIMIT 100;
