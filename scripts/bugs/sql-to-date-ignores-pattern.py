# Open: rank 1.
"""Wrong answer: to_date and to_timestamp ignore their pattern when the text does not fit it, and guess a date instead.

Promise: docs/sql.md: "a query means what it means in PostgreSQL with the C collation".
Shown: with the pattern 'YYYY-DD-MM HH24:MI:SS', a row without seconds has its day and month swapped, while the row beside it is right.
The malformed '1122024' as 'DDMMYYYY' becomes a day of the year 11220, and the words in '2024 Mar 04 05' are skipped. The pattern SSSS is taken for SS twice.
Cause: sql/.../typing/DateTimeConstructorSignatures.java, fromText: the fields are rearranged by regexp_replace, which returns text that does
not match unchanged, and the cast that follows then reads it as an ISO date. A separator matches any run of letters. The effect is confirmed, and the cause is read from the code.
Fix: fail with 22007 when the text does not match, or parse it field by field as PostgreSQL does.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        s.run('CREATE TABLE raw (id int, t text)', "INSERT INTO raw VALUES (1, '2024-03-04 10:11:12'), (2, '2024-03-04 10:11')")
        s.control("SELECT to_timestamp(t, 'YYYY-DD-MM HH24:MI:SS') FROM raw WHERE id = 1", '2024-04-03 10:11:12+00')
        s.gives_or_refuses("SELECT to_timestamp(t, 'YYYY-DD-MM HH24:MI:SS') FROM raw WHERE id = 2", '2024-04-03 10:11:00+00')
        s.gives_or_refuses("SELECT to_timestamp('2024-03-04 3600', 'YYYY-MM-DD SSSS')", '2024-03-04 01:00:00+00')
        s.refuses("SELECT to_date('1122024', 'DDMMYYYY')")
        s.refuses("SELECT to_date('2024-03-04', 'DD/MM/YYYY')")
        s.refuses("SELECT to_date('2024 Mar 04 05', 'YYYY MM DD')")


main(reproduce)
