# Open: rank 2.
"""Wrong answer: to_char copies or misreads the patterns that it does not know, so three in the afternoon is '03:06 A.M.'.

Promise: docs/sql.md: "a query means what it means in PostgreSQL with the C collation". It lists no pattern of to_char as missing, and
docs/types.md only TZ and OF, which are not refused either.
Shown: 'A.M.' is printed for the afternoon, 'IYY-IW' gives 'I24-01' for 2025's first week, 'Y,YYY' gives '4,024', 'TMMonth' gives 'T12onth',
and 'FF3', 'TZ', 'OF' and 'RM' appear as themselves. 'FMMS' drops the zero of 091 milliseconds.
Cause: columns/.../time/TimestampFormatter.java, TOKEN: whatever is not in its list is literal text, or is taken apart into shorter keywords.
The effect is confirmed, and the cause is read from the code.
Fix: recognize all of PostgreSQL's keywords, and refuse those that are not implemented with 0A000.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        s.run('CREATE TABLE t (at timestamptz)', "INSERT INTO t VALUES ('2024-12-30 15:06:07.091+00')")
        s.control("SELECT to_char(at, 'YYYY-MM-DD HH12:MI AM IYYY-IW') FROM t", '2024-12-30 03:06 PM 2025-01')
        for pattern, wanted in [('HH12:MI A.M.', '03:06 P.M.'), ('IYY-IW', '025-01'), ('IY', '25'), ('IDDD', '001'), ('Y,YYY', '2,024'),
                                ('TMMonth', 'December'), ('SS.FF3', '07.091'), ('SS.FMMS', '07.091'), ('HH24:MI TZ', '15:06 UTC'),
                                ('HH24:MIOF', '15:06+00'), ('TZH:TZM', '+00:00'), ('FMRM', 'XII'), ('FXYYYY', '2024'), (r'\"YYYY\"', '"2024"')]:
            s.gives_or_refuses(f"SELECT to_char(at, '{pattern}') FROM t", wanted)


main(reproduce)
