# Open: rank 1.
"""Crash: casting a UUID to text fails with an internal error once the column has a NULL and its rows have passed through a join.

Promise: docs/types.md: UUIDs "follow PostgreSQL"; docs/sql.md calls an internal error "a bug".
Shown: `SELECT token::text FROM scans JOIN devices ...` ends with XX000 and a StringIndexOutOfBoundsException, also with `||` and
after a LEFT JOIN that pads the column. It depends on the sizes of batches, so a job that worked may fail on other data.
Cause: columns/.../expression/DictionaryAwareEvaluator.java, tryEvery: it evaluates the cast for every entry of the vector's buffer, which includes
the empty entries that stand under NULLs. model/.../type/BinaryTextFormat.java, formatUuid throws on those, and
EvaluationContext.tryBuildLookupTable catches only StowageException. The exception's place is confirmed by the worker's log, and the rest is read from the code.
Fix: leave out the entries that are not values of the type, or let the UUID kernels tolerate them.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        token = '00000000-0000-0000-0000-000000000001'
        s.run('CREATE TABLE devices (id int, token uuid)', f"INSERT INTO devices VALUES (1, '{token}'), (2, NULL)",
              'CREATE TABLE scans AS SELECT i % 3 AS device FROM generate_series(1, 3000) i',
              "CREATE TABLE tokens AS SELECT i AS id, md5((i % 3)::text)::uuid AS token FROM generate_series(1, 10000) i")
        s.control('SELECT token::text FROM devices ORDER BY id', token, None)
        s.control('SELECT count(token) FROM scans JOIN devices ON id = device', 1000)
        s.gives('SELECT max(token::text), count(token::text) FROM scans JOIN devices ON id = device', (token, 1000))
        s.gives("SELECT count('urn:' || token) FROM scans JOIN devices ON id = device", 1000)
        s.gives('SELECT count(token::text) FROM generate_series(1, 100) g LEFT JOIN tokens ON id = g * 200', 50)


main(reproduce)
