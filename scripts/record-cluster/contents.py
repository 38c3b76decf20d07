"""The statements that fill a recorded cluster.

Every table has a column `id`, which is unique, and a column `k`, which is its first partition key
if it has one. `RecordedClustersTest` relies on both.
"""

ROWS = 48

# A column's type, and its value for the number i.
TYPES = {
    "boolean": ("BOOLEAN", "i % 2 = 0"),
    "smallint": ("SMALLINT", "i * 600 - 15000"),
    "integer": ("INTEGER", "i * 40000003 - 900000000"),
    "bigint": ("BIGINT", "i::bigint * 190000000000000007 - 4000000000000000000"),
    "real": ("REAL", "i * 0.25 - 3"),
    "double": ("DOUBLE PRECISION", "i * 0.125e0 - 2"),
    "narrow": ("NUMERIC(12,2)", "i * 12.35 - 200"),
    "whole": ("NUMERIC(9,0)", "i * 1000 - 20000"),
    "wide": ("NUMERIC(30,6)", "(i - 20) * 123456789012345678.250001"),
    "numeric": ("NUMERIC", "i * 1.125 - 9"),
    "text": ("TEXT", "repeat('é', i % 5) || i"),
    "varchar": ("VARCHAR", "'v' || i || repeat(' ', i % 2)"),
    "limited": ("VARCHAR(8)", "'l' || i"),
    "char": ("CHAR(5)", "'c' || i"),
    "date": ("DATE", "DATE '1969-12-01' + i * 400"),
    "timestamp": ("TIMESTAMP", "TIMESTAMP '2024-03-01 00:00:00.000001' + i * INTERVAL '97 minutes'"),
    "zoned": ("TIMESTAMPTZ", "TIMESTAMPTZ '2024-03-30 12:00:00+02' + i * INTERVAL '61 minutes'"),
    "uuid": ("UUID", "md5(i::text)::uuid"),
    "bytea": ("BYTEA", "decode(md5(i::text), 'hex')"),
}
RANGE_KEYS = ["integer", "double", "narrow", "wide", "numeric", "text", "char", "zoned", "uuid"]
NUMBERS = f"(SELECT n::integer AS i FROM generate_series(1, {ROWS}) AS g(n)) AS numbers"
MIXED = "(id INTEGER, k INTEGER, price NUMERIC(12,2), at TIMESTAMP, note TEXT)"
MIXED_ROWS = (
    "SELECT i, nullif(i % 12, 5), i * 1.25, TIMESTAMP '2024-03-01' + i * INTERVAL '90 minutes',"
    f" nullif('n' || i % 7, 'n3') FROM {NUMBERS}"
)
LAYOUTS = {
    "hashed": "PARTITIONED BY HASH (k) PARTITIONS 5 SORTED BY (k DESC NULLS LAST, id)",
    "two_keys": "PARTITIONED BY HASH (k, price)",
    "bounded": "PARTITIONED BY RANGE (k) BOUNDS (3, 8) SORTED BY (k, id)",
    "descending": "PARTITIONED BY RANGE (k DESC, price) PARTITIONS 3",
    "bucketed": "PARTITIONED BY BUCKET (k) PARTITIONS 4",
    "replicated": "REPLICATED SORTED BY (id)",
    "scattered": "UNPARTITIONED PARTITIONS 2",
    "daily": "PARTITIONED BY HASH (k) SUBPARTITIONED BY (at::date) SORTED BY (k)",
    "by_price": "PARTITIONED BY HASH (k) SUBPARTITIONED BY (floor(price / 25))",
    "by_pattern": "PARTITIONED BY HASH (k) SUBPARTITIONED BY (substring(note FROM '(n|n1).*'))",
    "by_product": "UNPARTITIONED SUBPARTITIONED BY (round(price * 0.03, 0))",
}


def typed_tables() -> list[str]:
    """A table of all types, and one for each type as the key of a hash and of a range."""
    columns = ", ".join(f"c_{name} {kind}" for name, (kind, _) in TYPES.items())
    values = ", ".join(f"CASE WHEN i % 11 > 0 THEN {value} END" for _, value in TYPES.values())
    statements = [
        f"CREATE TABLE all_types (id INTEGER NOT NULL, k INTEGER, {columns}) PARTITIONED BY HASH (k)",
        f"INSERT INTO all_types SELECT i, i % 9, {values} FROM {NUMBERS}",
        "INSERT INTO all_types (id, c_real, c_double, c_text, c_bytea, c_bigint, c_wide) VALUES"
        " (101, 'NaN', '-Infinity', '', '', 9223372036854775807, 999999999999999999999999.999999),"
        " (102, 'Infinity', 'NaN', E'a\\n''b\"', '\\x00ff', -9223372036854775807, -0.000001)",
    ]
    for method, names in (("HASH", list(TYPES)), ("RANGE", RANGE_KEYS)):
        for name in names:
            kind, value = TYPES[name]
            table = f"{method.lower()}_{name}"
            statements += [
                f"CREATE TABLE {table} (id INTEGER, k {kind})"
                f" PARTITIONED BY {method} (k) PARTITIONS 3 SORTED BY (k)",
                f"INSERT INTO {table} SELECT i, CASE WHEN i > 1 THEN {value} END FROM {NUMBERS}",
            ]
    return statements


def mixed_table(name: str, layout: str) -> list[str]:
    return [f"CREATE TABLE {name} {MIXED} {layout}", f"INSERT INTO {name} {MIXED_ROWS}"]


def computed_tables() -> list[str]:
    """Tables whose types and layouts come from a query."""
    computed = "sum(price * 3) AS k, avg(price) AS mean, sum(price) / 7 AS part, max(price) AS most"
    return [
        f"CREATE TABLE computed_{method.lower()} PARTITIONED BY {method} (k) PARTITIONS 3"
        f" SORTED BY (k) AS SELECT id, {computed} FROM hashed GROUP BY id"
        for method in ("HASH", "RANGE")
    ] + [
        "CREATE TABLE delivered AS SELECT min(id) AS id, price * 2 AS k FROM hashed GROUP BY 2",
        "CREATE TABLE ordered AS SELECT id, price AS k, note FROM hashed ORDER BY price DESC",
        "CREATE TABLE copied AS SELECT id, c_char AS k, c_varchar, c_numeric FROM all_types",
        "CREATE TABLE documents PARTITIONED BY HASH (id) AS SELECT i AS id, i % 4 AS k,"
        """ ('{"b": [1.50, null], "a": ' || i || '}')::jsonb AS doc,"""
        f""" ('{{"z":  ' || i || '}}')::json AS raw FROM {NUMBERS}""",
        "CREATE TABLE nothing (id INTEGER, k NUMERIC) PARTITIONED BY RANGE (k)",
    ]


def changed_tables() -> list[str]:
    by_key = "PARTITIONED BY HASH (k) SORTED BY (k)"
    return [
        *mixed_table("edited", by_key),
        "DELETE FROM edited WHERE id % 10 = 3",
        "UPDATE edited SET price = price + 0.01, k = k + 1 WHERE id % 10 = 4",
        "MERGE INTO edited e USING (VALUES (5), (500)) AS s(id) ON e.id = s.id"
        " WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT (id, k) VALUES (s.id, 1)",
        *mixed_table("first_name", by_key),
        "ALTER TABLE first_name DROP COLUMN note",
        "ALTER TABLE first_name ADD COLUMN note INTEGER DEFAULT 7",
        "ALTER TABLE first_name ADD COLUMN fee NUMERIC(8,3) DEFAULT 1.5",
        "ALTER TABLE first_name ADD COLUMN rate NUMERIC DEFAULT 0.25",
        "ALTER TABLE first_name RENAME COLUMN price TO cost",
        "ALTER TABLE first_name ALTER COLUMN note SET DEFAULT 8",
        "INSERT INTO first_name (id, k, cost) VALUES (100, 1, 2.5)",
        "ALTER TABLE first_name RENAME TO renamed",
        *mixed_table("keyless", "PARTITIONED BY RANGE (price) PARTITIONS 3 SORTED BY (price)"),
        "ALTER TABLE keyless DROP COLUMN price",
        *mixed_table("rewritten", "UNPARTITIONED"),
        "ALTER TABLE rewritten SET PARTITIONED BY RANGE (k) BOUNDS (6) SORTED BY (k)",
        "ALTER TABLE rewritten SPLIT PARTITION 1",
        "INSERT INTO rewritten (id, k) VALUES (100, 2)",
        "ALTER TABLE rewritten COMPACT",
        "ALTER TABLE daily DROP SUBPARTITION ('2024-03-02')",
        *mixed_table("dropped", by_key),
        "DROP TABLE dropped",
        "BEGIN",
        *mixed_table("committed", by_key),
        "DELETE FROM committed WHERE id = 7",
        "COMMIT",
        "BEGIN",
        "TRUNCATE committed",
        "ROLLBACK",
        *mixed_table("laid_out", by_key),
        "ALTER TABLE laid_out ADD LAYOUT by_price (id, price) PARTITIONED BY HASH (price)",
        "INSERT INTO laid_out (id, k, price) VALUES (100, 2, 1.25)",
        "ALTER TABLE laid_out ADD LAYOUT by_note PARTITIONED BY RANGE (note) SORTED BY (note)",
        *mixed_table("joined", "PARTITIONED BY HASH (id)"),
        "ALTER TABLE joined ADD LAYOUT with_partner (note, price, bounded.at)"
        " JOIN bounded ON k = bounded.id PARTITIONED BY HASH (note)",
    ]


def history() -> list[str]:
    """Kept versions, and what is made of them."""
    by_key = "PARTITIONED BY HASH (k)"
    return [
        *mixed_table("versioned", by_key),
        "ALTER TABLE versioned SET RETENTION '7 days'",
        "DELETE FROM versioned WHERE id % 3 = 0",
        "CREATE TABLE cloned CLONE versioned",
        "UPDATE cloned SET price = 0 WHERE id = 1",
        "CREATE OR REPLACE TABLE versioned AS SELECT id, k FROM hashed WHERE id < 10",
        *mixed_table("undropped", by_key),
        "DROP TABLE undropped",
        "UNDROP TABLE undropped",
    ]


def constraints_and_routines() -> list[str]:
    """Tables whose names end in `_guarded` refuse a second copy of their rows."""
    return [
        "CREATE TABLE keys_guarded (id INTEGER PRIMARY KEY, k INTEGER CHECK (k < 100), code TEXT UNIQUE,"
        " at TIMESTAMPTZ DEFAULT now(), mail TEXT)",
        "CREATE UNIQUE INDEX one_mail ON keys_guarded (mail)",
        f"INSERT INTO keys_guarded (id, k, code, mail) SELECT i, i % 9, 'c' || i, 'm' || i FROM {NUMBERS}",
        "INSERT INTO keys_guarded (id, k) VALUES (1, 50) ON CONFLICT (id) DO UPDATE SET k = excluded.k",
        "CREATE INDEX by_code ON keys_guarded (code, k)",
        "CREATE TABLE checks_guarded (id INTEGER PRIMARY KEY, k INTEGER, code CHAR(3) CHECK (code IN ('a', 'b')),"
        " price NUMERIC, CONSTRAINT priced CHECK (price BETWEEN k AND 2.5 * id + 10))",
        f"INSERT INTO checks_guarded SELECT i, i % 9, 'a', i % 9 + 0.5 FROM {NUMBERS}",
        "ALTER TABLE checks_guarded RENAME COLUMN price TO cost",
        "ALTER TABLE checks_guarded ALTER COLUMN code TYPE TEXT",
        "CREATE TABLE nested (id INTEGER, k INTEGER, stops TEXT[], doc JSONB, span INTERVAL, due TIME(3))",
        "INSERT INTO nested SELECT i, i % 5, ARRAY['z', 's' || i, NULL], jsonb_build_object('i', i),"
        f" i * INTERVAL '25 hours', TIME '10:00' + i * INTERVAL '1.5 seconds' FROM {NUMBERS}",
        "ALTER TABLE nested ALTER COLUMN k TYPE BIGINT",
        "CREATE FUNCTION fee(price NUMERIC, rate NUMERIC DEFAULT 0.5) RETURNS NUMERIC RETURN price * rate",
        "CREATE FUNCTION ids_of(wanted INTEGER) RETURNS TABLE (id INTEGER) LANGUAGE sql"
        " AS 'SELECT id FROM hashed WHERE k = wanted'",
        "CREATE VIEW fees AS SELECT id, fee(price) FROM hashed",
        *mixed_table("summed", "PARTITIONED BY HASH (k)"),
        "CREATE MATERIALIZED VIEW sums_guarded AS SELECT min(id) AS id, k, sum(price) FROM summed GROUP BY k",
        "INSERT INTO summed (id, k, price) VALUES (100, 1, 1000)",
        "REFRESH MATERIALIZED VIEW sums_guarded",
        "INSERT INTO summed (id, k, price) VALUES (101, 2, 2000)",
    ]


def views_and_rights(schema: str) -> list[str]:
    return [
        "CREATE VIEW totals AS SELECT k, count(*) AS n, sum(price) AS total FROM hashed GROUP BY k",
        "CREATE VIEW large_totals (key, twice) AS SELECT k, total * 2 FROM totals WHERE total > 100",
        "CREATE VIEW everything AS SELECT * FROM all_types",
        "CREATE VIEW months AS SELECT id, date_trunc('month', c_date) AS month FROM all_types",
        "CREATE VIEW costs AS SELECT r.id, r.cost, t.n FROM renamed r JOIN totals t USING (k)",
        *mixed_table("viewed", "PARTITIONED BY HASH (k)"),
        "CREATE VIEW starred AS SELECT * FROM viewed",
        "ALTER TABLE viewed ADD COLUMN later INTEGER DEFAULT 1",
        "COMMENT ON TABLE hashed IS 'Hashed rows'",
        "COMMENT ON VIEW totals IS 'Totals'",
        f"CREATE USER {schema}_reader PASSWORD 'secret'",
        f"CREATE USER {schema}_writer PASSWORD 'secret'",
        f"ALTER USER {schema}_writer CONNECTION LIMIT 7",
        f"GRANT USAGE ON SCHEMA {schema} TO {schema}_reader, {schema}_writer",
        f"GRANT SELECT ON totals, renamed, bounded TO {schema}_reader",
        f"REVOKE SELECT ON bounded FROM {schema}_reader",
        f"GRANT ALL ON edited TO {schema}_writer",
        f"CREATE LOCATION {schema}_lake 's3://recorded/{schema}' WITH (endpoint 'http://127.0.0.1:9',"
        f" access_key_id '{schema}-key-id', secret_access_key '{schema}-secret-key')",
        f"GRANT SELECT ON LOCATION {schema}_lake TO {schema}_reader",
    ]


def roles(schema: str) -> list[str]:
    return [
        f"CREATE ROLE {schema}_team NOLOGIN",
        f"CREATE USER {schema}_colleague PASSWORD 'secret' IN ROLE {schema}_team",
        f"GRANT USAGE ON SCHEMA {schema} TO {schema}_team",
        f"ALTER DEFAULT PRIVILEGES IN SCHEMA {schema} GRANT SELECT ON TABLES TO {schema}_team",
        *mixed_table("for_team", "PARTITIONED BY HASH (k)"),
        *mixed_table("of_team", "PARTITIONED BY HASH (k)"),
        f"ALTER TABLE of_team OWNER TO {schema}_team",
    ]


def night(schema: str) -> str:
    """A job file. It is run for the days 1 and 2, as the nights `SCHEMA-1` and `SCHEMA-2`."""
    return f"""
        CREATE TABLE IF NOT EXISTS {schema}.nightly (id INTEGER, k INTEGER) PARTITIONED BY HASH (k) SUBPARTITIONED BY (k);
        INSERT INTO {schema}.nightly SELECT id + 100 * ${{DAY}}, ${{DAY}} FROM {schema}.two_keys;
        DELETE FROM {schema}.nightly WHERE k = ${{DAY}} AND id % 10 = 0;
        CREATE OR REPLACE TABLE {schema}.nightly_totals AS SELECT min(id) AS id, k FROM {schema}.nightly GROUP BY k;
        """


def schema_contents(schema: str) -> list[str]:
    return [
        f"CREATE SCHEMA {schema}",
        f"SET search_path = {schema}",
        *typed_tables(),
        # Version 4 fails to declare subpartitions under a search path.
        "RESET search_path",
        *(each for name, how in LAYOUTS.items() for each in mixed_table(f"{schema}.{name}", how)),
        f"SET search_path = {schema}",
        *computed_tables(),
        *changed_tables(),
        *history(),
        *constraints_and_routines(),
        *views_and_rights(schema),
        *roles(schema),
        "RESET search_path",
    ]


def owned_contents(schema: str) -> list[str]:
    """What an ordinary user makes."""
    return [
        *mixed_table(f"{schema}_owned", "PARTITIONED BY HASH (k)"),
        f"CREATE VIEW {schema}_shown AS SELECT id, price FROM {schema}_owned",
        f"GRANT SELECT ON {schema}_shown TO {schema}_reader",
    ]


def keyed_write(schema: str) -> str:
    return f"INSERT INTO {schema}.scattered (id, k) VALUES (200, 1), (201, 2)"


# Commands in the log that change what is in the snapshot.
LATE_CHANGES = [
    "DELETE FROM early.edited WHERE id % 10 = 6",
    "INSERT INTO early.hash_numeric VALUES (100, 0.001)",
    "INSERT INTO early.range_narrow VALUES (100, 9999.99)",
    "ALTER TABLE early.replicated RENAME COLUMN note TO remark",
    "ALTER TABLE early.descending RENAME TO falling",
    "ALTER TABLE early.laid_out REFRESH LAYOUT by_price",
    "CREATE OR REPLACE TABLE early.delivered AS SELECT id, price * 3 AS k FROM late.hashed",
    "GRANT SELECT ON early.two_keys TO early_reader",
    "GRANT SELECT ON ALL TABLES IN SCHEMA public TO late_reader",
]

KEPT_VERSIONS = "SELECT name, version, row_count FROM system.table_history WHERE name LIKE '%.versioned'"

LISTINGS = [
    KEPT_VERSIONS,
    "SELECT name, owner, partitions, row_count FROM system.tables",
    "SELECT table_name, name, automatic, rows_behind, row_count FROM system.layouts",
    "SELECT name, superuser, can_login FROM system.users",
    "SELECT table_name, grantee, privilege FROM system.grants WHERE grantee LIKE '%er'",
    "SELECT name, url, readers, writers FROM system.locations",
    "SELECT job_key, user_name, state FROM system.jobs WHERE job_key LIKE '%-key'",
    "SELECT rolname, rolconnlimit FROM pg_roles WHERE rolname LIKE '%writer'",
    "SELECT roleid::regrole::text, member::regrole::text FROM pg_auth_members",
    "SELECT id, user_name, action, object_name, detail FROM system.audit WHERE action IN ('rights', 'write') AND object_name LIKE '%team'",
    "SELECT name, user_name, state FROM system.nights",
]


def queries(schema: str) -> list[tuple[str, str]]:
    """Who asks what, beyond every table's and view's rows. Some are refused."""
    reader, writer = f"{schema}_reader", f"{schema}_writer"
    return [
        ("admin", f"SELECT obj_description('{schema}.hashed'::regclass, 'pg_class')"),
        ("admin", f"SELECT id, doc::jsonb -> 'a', raw::json ->> 'z' FROM {schema}.documents"),
        ("admin", f"SELECT id FROM {schema}.daily WHERE at::date = '2024-03-03'"),
        ("admin", f"SELECT id FROM {schema}.by_price WHERE floor(price / 25) = 1"),
        ("admin", f"SELECT id FROM {schema}.by_pattern WHERE note = 'n1'"),
        ("admin", f"SELECT id FROM {schema}.by_product WHERE round(price * 0.03, 0) = 1"),
        ("admin", f"SELECT price, count(id) FROM {schema}.laid_out GROUP BY price"),
        ("admin", f"SELECT note, sum(id) FROM {schema}.laid_out GROUP BY note"),
        ("admin", f"SELECT j.note, count(j.price), max(b.at) FROM {schema}.joined j"
                  f" JOIN {schema}.bounded b ON j.k = b.id GROUP BY j.note"),
        ("admin", f"INSERT INTO {schema}.all_types (id) VALUES (NULL)"),
        ("admin", f"INSERT INTO {schema}.all_types (id, c_limited) VALUES (0, 'far too long')"),
        ("admin", f"INSERT INTO {schema}.keys_guarded (id) VALUES (2)"),
        ("admin", f"INSERT INTO {schema}.keys_guarded (id, code) VALUES (100, 'c2')"),
        ("admin", f"INSERT INTO {schema}.keys_guarded (id, mail) VALUES (100, 'm2')"),
        ("admin", f"INSERT INTO {schema}.keys_guarded (id, k) VALUES (100, 100)"),
        ("admin", f"INSERT INTO {schema}.checks_guarded (id, code) VALUES (100, 'c')"),
        ("admin", f"INSERT INTO {schema}.checks_guarded (id, k, cost) VALUES (100, 2, 1.5)"),
        ("admin", f"SELECT id, {schema}.fee(id, 2) FROM {schema}.ids_of(3)"),
        ("admin", f"DROP FUNCTION {schema}.fee"),
        ("admin", f"DROP TABLE {schema}.summed"),
        ("admin", f"DROP VIEW {schema}.totals"),
        ("admin", f"SELECT id FROM {schema}.dropped"),
        (reader, f"SELECT k, n FROM {schema}.totals"),
        (reader, f"SELECT id FROM {schema}.renamed"),
        (reader, f"SELECT id FROM {schema}.two_keys"),
        (reader, f"SELECT id FROM {schema}.bounded"),
        (reader, f"SELECT id FROM {schema}_shown"),
        (reader, f"SELECT id FROM {schema}_owned"),
        (reader, f"DELETE FROM {schema}.renamed"),
        (f"{schema}_colleague", f"SELECT id FROM {schema}.for_team"),
        (f"{schema}_colleague", f"SELECT id FROM {schema}.of_team"),
        (f"{schema}_colleague", f"SELECT id FROM {schema}.hashed"),
        (writer, f"SELECT id FROM {schema}.edited"),
        (writer, f"SELECT id FROM {schema}_owned"),
        (writer, f"SELECT id FROM {schema}.hashed"),
    ]
