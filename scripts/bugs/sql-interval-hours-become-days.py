# Open: rank 2.
"""Wrong answer: EXTRACT(HOUR ...) of a sum or multiple of hours wraps at 24, so three shifts of ten hours are six hours.

Promise: docs/sql.md: "a query means what it means in PostgreSQL with the C collation". The page lists this among its differences, but
the query succeeds with another number.
Shown: `extract(hour FROM sum(ended - began))` is 6 and its day is 1, where PostgreSQL gives 30 and 0. `extract(hour FROM minutes * INTERVAL '1 minute')` is
9 for 2,000 minutes, not 33. The month and year of an interval that is NULL are 0, which count and avg then take in.
Cause: sql/.../typing/DateTimeFieldFunctionSignatures.java, fromInterval derives days from the microseconds, because BoundExpression.Interval.withDays keeps no
days in a zone with a fixed offset. It takes months from a part that is not NULL when the microseconds are. The effect is confirmed, and the cause is read from the code.
Fix: always keep days apart from hours, or refuse DAY and HOUR of an interval whose days are not known. Make each field NULL if any part is.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        s.run('CREATE TABLE shifts (began timestamp, ended timestamp, minutes int)',
              "INSERT INTO shifts SELECT '2024-01-01 08:00', '2024-01-01 18:00', 2000 FROM generate_series(1, 3)",
              "INSERT INTO shifts VALUES ('2024-01-02 08:00', NULL, NULL)")
        s.control('SELECT extract(epoch FROM sum(ended - began)) FROM shifts', 108000)
        s.gives_or_refuses('SELECT extract(day FROM sum(ended - began)), extract(hour FROM sum(ended - began)) FROM shifts', (0, 30))
        s.gives_or_refuses("SELECT max(extract(hour FROM minutes * INTERVAL '1 minute')) FROM shifts", 33)
        s.gives_or_refuses("SELECT extract(hour FROM INTERVAL '36 hours')", 36)
        s.gives('SELECT extract(month FROM ended - began), extract(year FROM ended - began) FROM shifts WHERE ended IS NULL', (None, None))


main(reproduce)
