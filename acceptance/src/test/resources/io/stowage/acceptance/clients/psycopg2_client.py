"""psycopg2 with its defaults: lists, named cursors, a pool, and ending another session."""
import sys

import psycopg2
import psycopg2.pool

url = sys.argv[1]
pool = psycopg2.pool.SimpleConnectionPool(1, 2, url)
connection = pool.getconn()
with connection.cursor() as cursor:
    cursor.execute("SELECT id FROM parcels WHERE id = ANY(%s) AND depot <> ALL(%s)", ([1, 2, 3], ["d1", "d2"]))
    assert cursor.fetchall() == [(3,)]
    cursor.execute("SELECT count(*) FROM parcels WHERE id = ANY(%s)", ([],))
    assert cursor.fetchall() == [(0,)]
    cursor.execute("SELECT array_agg(attname::text ORDER BY attnum) FROM pg_attribute WHERE attrelid = %s::regclass AND attnum > 0", ("parcels",))
    assert cursor.fetchone() == (["id", "depot", "fee", "day"],)

with connection.cursor("named") as cursor:
    cursor.execute("SELECT id FROM parcels WHERE id > %s ORDER BY id", (10,))
    assert cursor.fetchmany(2) == [(11,), (12,)]
    cursor.scroll(8)
    assert [row[0] for row in cursor] == list(range(21, 5001))

with connection.cursor("held", withhold=True) as cursor:
    cursor.execute("SELECT id FROM parcels ORDER BY id")
    connection.commit()
    assert cursor.fetchone() == (1,)
connection.reset()

other = pool.getconn()
with connection.cursor() as cursor:
    cursor.execute("SELECT pg_terminate_backend(%s)", (other.get_backend_pid(),))
    assert cursor.fetchone() == (True,)
try:
    other.cursor().execute("SELECT count(*) FROM parcels")
    raise AssertionError("the session was not ended")
except psycopg2.OperationalError:
    pass
