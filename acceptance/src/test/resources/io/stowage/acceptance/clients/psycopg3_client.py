"""psycopg 3 with its defaults: automatic preparation, lists as text and binary, server-side cursors."""
import datetime
import decimal
import sys
import uuid

import psycopg
from psycopg.types import TypeInfo

with psycopg.connect(sys.argv[1]) as connection:
    # From its sixth run a query is prepared, and a rollback then sends DEALLOCATE ALL.
    for id in range(1, 9):
        assert connection.execute("SELECT id FROM parcels WHERE id = %s", (id,)).fetchall() == [(id,)]
    connection.rollback()

    for placeholder in ("%s", "%t", "%b"):
        for column, values, count in (
            ("id", [1, 2, None, 5_000_000_000], 2),
            ("id", [1.5, 2.0], 1),
            ("depot", ["d1", 'a "b", {c}\\', "NULL"], 500),
            ("fee", [decimal.Decimal("0.25"), decimal.Decimal("0.501")], 1),
            ("day", [datetime.date(2024, 1, 2)], 50),
            ("day", [datetime.datetime(2024, 1, 2, 12)], 0),
        ):
            query = f"SELECT count(*) FROM parcels WHERE {column} = ANY({placeholder})"
            assert connection.execute(query, (values,)).fetchone() == (count,), (query, values)

    scan = (datetime.datetime(2024, 2, 29, 0, 2, 3, tzinfo=datetime.timezone.utc), uuid.UUID(int=1), b"\x00\xff")
    for p in ("%t", "%b"):
        query = f"SELECT at, label, image FROM scans WHERE at = ANY({p}) AND label = ANY({p}) AND image = ANY({p})"
        assert connection.execute(query, [[value] for value in scan]).fetchall() == [scan]

    for binary in (False, True):
        with connection.cursor("named", binary=binary) as cursor:
            cursor.execute("SELECT id, fee FROM parcels WHERE id > %s ORDER BY id", (1,))
            assert [column.name for column in cursor.description] == ["id", "fee"]
            assert cursor.fetchone() == (2, decimal.Decimal("0.50"))
            cursor.scroll(100, mode="absolute")
            assert [row[0] for row in cursor] == list(range(102, 5001))

    bigint = TypeInfo.fetch(connection, "bigint")
    assert (bigint.name, bigint.oid, bigint.array_oid) == ("int8", 20, 1016)
    assert TypeInfo.fetch(connection, "hstore") is None
