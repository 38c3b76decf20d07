# Open: rank 1.
"""Wrong answer: in a CHAR(n) column trailing spaces count, so filters, joins and DISTINCT miss rows.

Promise: docs/sql.md: "a query means what it means in PostgreSQL with the C collation". It says that CHAR(n) "is not padded", but the
declaration is accepted and then means something else.
Shown: a CHAR(4) column is loaded with 'AB  ', as every export of such a column has it. `WHERE code = 'AB'` does not find that row, and count(DISTINCT code) counts it apart from 'AB'.
Cause: sql/.../lexer/ParsedTypeName.java, parse makes CHAR(n) a TEXT with a length. The effect is confirmed, and the cause is read from the code.
Fix: drop trailing spaces from what is stored in, cast to or compared with a CHAR(n), or refuse the type and advise VARCHAR.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        s.run('CREATE TABLE plain (code varchar(4))', "INSERT INTO plain VALUES ('AB'), ('AB  ')")
        s.control("SELECT count(*) FROM plain WHERE code = 'AB'", 1)
        if s.accepts('CREATE TABLE depots (code char(4))', "INSERT INTO depots VALUES ('AB'), ('AB  ')"):
            s.gives("SELECT count(*) FROM depots WHERE code = 'AB'", 2)
            s.gives("SELECT count(*) FROM depots WHERE code = 'AB  '", 2)
            s.gives('SELECT count(DISTINCT code) FROM depots', 1)
            s.gives('SELECT count(*) FROM depots a JOIN depots b USING (code)', 4)


main(reproduce)
