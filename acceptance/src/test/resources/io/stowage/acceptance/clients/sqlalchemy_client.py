"""SQLAlchemy and pandas with their defaults: reflection, read_sql and to_sql."""
import sys

import pandas
import sqlalchemy

engine = sqlalchemy.create_engine(sys.argv[1], pool_pre_ping=True)
inspector = sqlalchemy.inspect(engine)
assert inspector.default_schema_name == "public"
assert "public" in inspector.get_schema_names()
assert "parcels" in inspector.get_table_names()
assert not inspector.has_table("nowhere")
assert inspector.get_view_names("sales") == ["costly_ids"]
assert "fee > " in inspector.get_view_definition("costly")
assert inspector.get_table_comment("parcels") == {"text": "One row for each parcel"}

parcels = sqlalchemy.Table("parcels", sqlalchemy.MetaData(), autoload_with=engine)
assert [(column.name, str(column.type), column.nullable) for column in parcels.columns] == [
    ("id", "BIGINT", False),
    ("depot", "VARCHAR(10)", True),
    ("fee", "NUMERIC(9, 2)", True),
    ("day", "DATE", True),
]
assert str(parcels.c.depot.server_default.arg) == "'none'::character varying"
assert not parcels.indexes and not parcels.foreign_keys and not parcels.primary_key.columns

assert [type(column["type"]).__name__ for column in inspector.get_columns("scans")] == ["TIMESTAMP", "REAL", "UUID", "BYTEA"]

assert pandas.read_sql_table("parcels", engine)["id"].sum() == 5000 * 5001 // 2
with engine.connect().execution_options(stream_results=True) as connection:
    chunks = pandas.read_sql(sqlalchemy.text("SELECT id FROM parcels"), connection, chunksize=2000)
    assert [len(chunk) for chunk in chunks] == [2000, 2000, 1000]

frame = pandas.DataFrame(
    {"n": [1, 2], "ratio": [0.5, None], "Name": ["a'b", None], "ok": [True, False], "at": pandas.to_datetime(["2024-02-29 01:02:03", None])}
)
frame.to_sql("frame", engine)
frame.to_sql("frame", engine, if_exists="replace", index=False)
frame.to_sql("frame", engine, if_exists="append", index=False)
twice = pandas.concat([frame, frame]).sort_values("n").reset_index(drop=True)
pandas.testing.assert_frame_equal(pandas.read_sql("SELECT * FROM frame ORDER BY n", engine), twice)
sqlalchemy.Table("frame", sqlalchemy.MetaData()).drop(engine, checkfirst=True)
assert not sqlalchemy.inspect(engine).has_table("frame")
