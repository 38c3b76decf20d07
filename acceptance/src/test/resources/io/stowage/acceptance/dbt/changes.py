"""Has dbt build a project three times on Stowage, while its sources and settings change under it.

Each case is a generator that yields when it wants the project built, so that all share those runs.
"""

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from target import Target

Case = Iterator[None]
VIEWS = ("view", "materialized_view")


class Project(Target):
    # What the last build said of each model, and words of the error of each that the next must fail.
    messages: dict[str, str] = {}
    failing: dict[str, str] = {}


def contract(ours: Project, name: str, **types: str) -> None:
    columns = [{"name": column, "data_type": it} for column, it in types.items()]
    model = {"name": name, "config": {"contract": {"enforced": True}}, "columns": columns}
    ours.write(f"models/{name}.yml", json.dumps({"models": [model]}))


def views_read_what_has_the_name_now(ours: Project) -> Case:
    queries = {
        "swapped": "select euros from raw.rates",
        "traded": "select a.n - b.n as n from raw.a, raw.b",
        "renamed": "select weight from raw.loads",
        "restored": "select weight from raw.boxes",
        "calling": "select raw.fee(1) as n",
    }
    ours.rows("""CREATE TABLE raw.rates AS SELECT 10 AS euros; CREATE TABLE raw.a AS SELECT 1 AS n; CREATE TABLE raw.b AS SELECT 8 AS n;
                 CREATE TABLE raw.loads AS SELECT 1 AS weight, 1000 AS grams; CREATE TABLE raw.boxes AS SELECT 1 AS weight;
                 CREATE FUNCTION raw.fee(n int) RETURNS int LANGUAGE sql AS 'SELECT 1'""")
    for kind in VIEWS:
        for name, query in queries.items():
            ours.model(f"{name}_{kind}", f"materialized='{kind}'", query)
    ours.model("report", "materialized='table'", "select * from {{ ref('swapped_view') }}")
    yield
    ours.rows("""ALTER TABLE raw.rates RENAME TO rates_yesterday; CREATE TABLE raw.rates AS SELECT 20 AS euros;
                 ALTER TABLE raw.a RENAME TO c; ALTER TABLE raw.b RENAME TO a; ALTER TABLE raw.c RENAME TO b;
                 ALTER TABLE raw.loads RENAME COLUMN weight TO former; ALTER TABLE raw.loads RENAME COLUMN grams TO weight;
                 ALTER TABLE raw.boxes RENAME COLUMN weight TO former; CREATE OR REPLACE TABLE raw.boxes AS SELECT 2 AS weight;
                 ALTER FUNCTION raw.fee RENAME TO former_fee; CREATE FUNCTION raw.fee(n int) RETURNS int LANGUAGE sql AS 'SELECT 3'""")
    yield
    for kind in VIEWS:
        assert [ours.rows(f"TABLE mart.{name}_{kind}") for name in queries] == [[(it,)] for it in (20, 7, 1000, 2, 3)], kind
    assert ours.rows("TABLE mart.report") == [(20,)]
    yield
    for name in queries:
        assert ours.messages[f"{name}_view"] == "UNCHANGED", name
        assert ours.messages[f"{name}_materialized_view"].startswith("REFRESH"), name


def a_header_comes_before_its_view(ours: Project) -> Case:
    for kind in VIEWS:
        function = f"create function raw.tons_{kind}(kg int) returns int language sql as 'select kg / 1000';"
        ours.model(f"headed_{kind}", f"materialized='{kind}', sql_header={function!r}", f"select raw.tons_{kind}(5000)")
    yield
    for kind in VIEWS:
        assert ours.rows(f"TABLE mart.headed_{kind}") == [(5,)]
        (ours.folder / f"models/headed_{kind}.sql").unlink()


def views_under_one_view_take_turns(ours: Project) -> Case:
    ours.rows("CREATE TABLE raw.gates AS SELECT i AS id FROM generate_series(0, 3) i")
    for number in range(4):
        ours.model(f"gate_{number}", "post_hook='select count(*) from raw.gates'", f"select * from raw.gates where id = {number}")
    ours.model("gates", "materialized='view'", " union all ".join(f"select id from {{{{ ref('gate_{it}') }}}}" for it in range(4)))
    yield
    ours.rows("CREATE VIEW raw.by_hand AS TABLE mart.gates; ALTER TABLE raw.gates ADD COLUMN kg int")
    yield
    assert len(ours.rows("TABLE raw.by_hand")) == 4
    ours.rows("CREATE OR REPLACE TABLE raw.gates AS SELECT i::bigint AS id FROM generate_series(0, 3) i")
    yield
    assert len(ours.rows("TABLE mart.gates")) == 4


def a_contract_cuts_no_text(ours: Project) -> Case:
    types = {"listed": "varchar(3)[]", "blanks": "char(3)[]", "padded": "bpchar(3)", "letter": "char", "spaced": "varchar( 3 )"}
    for text in ("a", "abcdef"):
        for name, declared in types.items():
            value = {"listed": f"array['{text}']::varchar[]", "blanks": f"array['{text}']::char(6)[]"}.get(name, f"'{text}'::varchar")
            ours.model(name, "materialized='table'", f"select {value} as code")
            contract(ours, name, code=declared)
        if text == "a":
            yield
    before = [ours.rows(f"TABLE mart.{name}") for name in types]
    ours.failing = dict.fromkeys(types, "violates check constraint")
    yield
    assert [ours.rows(f"TABLE mart.{name}") for name in types] == before
    for name in types:
        for suffix in ("sql", "yml"):
            (ours.folder / f"models/{name}.{suffix}").unlink()
    ours.failing = {}


def texts_widen(ours: Project) -> Case:
    ours.rows("CREATE TABLE raw.codes AS SELECT 1 AS id, 'HAM'::varchar(5) AS code, ARRAY['HAM']::varchar(5)[] AS codes")
    settings = "materialized='incremental', unique_key='id', partitioned_by='HASH (code)', indexes=[{'columns': ['code'], 'unique': true}]"
    ours.model("viewed", settings, "select * from raw.codes")
    ours.model("above", "materialized='view'", "select * from {{ ref('viewed') }}")
    ours.model("promised", f"{settings}, on_schema_change='fail'", "select * from raw.codes")
    contract(ours, "promised", id="integer", code="varchar(50)", codes="varchar(50)[]")
    yield
    ours.rows("""CREATE VIEW raw.codes_by_hand AS TABLE mart.viewed;
                 CREATE OR REPLACE TABLE raw.codes AS SELECT 2 AS id, 'HAM-SOUTH'::varchar(9) AS code, ARRAY['HAM-SOUTH']::varchar[] AS codes""")
    yield
    for name in ("mart.above", "mart.promised", "raw.codes_by_hand"):
        assert ours.rows(f"TABLE {name}") == [(1, "HAM", ["HAM"]), (2, "HAM-SOUTH", ["HAM-SOUTH"])], name
    assert ours.rows("SELECT count(*) FROM pg_indexes WHERE tablename = 'viewed'") == [(1,)]
    assert "HASH (code)" in ours.rows("SELECT layout FROM system.tables WHERE name = 'mart.viewed'")[0][0]


def a_batch_obeys_its_predicates_and_its_key(ours: Project) -> Case:
    ours.rows("CREATE TABLE raw.seen AS SELECT 1 AS id, timestamp '2024-01-01 10:00' AS at, unnest(ARRAY['HAM', 'LDS']) AS depot")
    ours.model("seen", "event_time='at'", "select * from raw.seen")
    batches = "materialized='incremental', incremental_strategy='microbatch', event_time='at', batch_size='day', begin='2024-01-01'"
    for depot in ("HAM", "LDS"):
        only = [f"DBT_INTERNAL_DEST.depot = '{depot}' or depot is null"]
        for name, key in (("batched", None), ("batched_by_key", "id")):
            query = f"select * from {{{{ ref('seen') }}}} where depot = '{depot}'"
            ours.model(name, f"{batches}, unique_key={key!r}, incremental_predicates={only}", query)
        yield
    for name in ("batched", "batched_by_key"):
        assert ours.rows(f"SELECT depot FROM mart.{name}") == [("HAM",), ("LDS",)], name
    # The row moves here from a day that is not run again.
    ours.rows("UPDATE mart.batched_by_key SET at = at - interval '9 days'")
    yield
    assert ours.rows("SELECT depot, at::date::text FROM mart.batched_by_key") == [("HAM", "2023-12-23"), ("LDS", "2024-01-01")]


def snapshots_have_their_sources_rows(ours: Project) -> Case:
    by_time = "strategy='timestamp', hard_deletes="
    snapshots = {
        "invalidated": (f"{by_time}'invalidate'", "dbt_valid_to IS NULL"),
        "until_9999": (f"{by_time}'invalidate', dbt_valid_to_current=\"date '9999-12-31'\"", "dbt_valid_to = '9999-12-31'"),
        "recorded": (f"{by_time}'new_record'", "dbt_valid_to IS NULL AND dbt_is_deleted = 'False'"),
        "checked": ("strategy='check', check_cols=['docks']", "dbt_valid_to IS NULL"),
    }
    for name, (settings, _) in snapshots.items():
        body = f"{{{{ config(unique_key='id', updated_at='updated', {settings}) }}}} select * from raw.depots"
        ours.write(f"snapshots/{name}.sql", f"{{% snapshot {name} %}} {body} {{% endsnapshot %}}")
    ours.rows("CREATE TABLE raw.depots AS SELECT i AS id, timestamp '2020-01-01' AS updated, 4 AS docks FROM generate_series(1, 3) i")
    yield
    ours.rows("DELETE FROM raw.depots WHERE id > 1; UPDATE raw.depots SET docks = 5; ALTER TABLE raw.depots ADD COLUMN opened date")
    yield
    assert ours.rows("SELECT id, opened FROM mart.recorded WHERE dbt_is_deleted = 'True'") == [(2, None), (3, None)]
    ours.rows("INSERT INTO raw.depots VALUES (2, '2020-01-02', 4), (3, '2020-01-01', 4)")
    yield
    for name, (_, live) in snapshots.items():
        assert ours.rows(f"SELECT id FROM mart.{name} WHERE {live}") == [(1,), (2,), (3,)], name
    assert ours.rows("SELECT docks FROM mart.checked WHERE id = 1 AND dbt_valid_to IS NULL") == [(5,)]


def readers_lose_their_grants(ours: Project) -> Case:
    ours.rows("""CREATE USER "Bob"; CREATE USER cat; CREATE USER dan; CREATE ROLE team; CREATE SCHEMA mart_pay AUTHORIZATION team""")
    ours.rows("ALTER DEFAULT PRIVILEGES IN SCHEMA mart_pay GRANT SELECT ON TABLES TO dan")
    kinds = ("table", "view", "materialized_view", "incremental")

    def configure(grants: Any) -> None:
        for kind in kinds:
            hook = f"alter {kind.replace('incremental', 'table').replace('_', ' ')} {{{{ this }}}} owner to team"
            ours.model(f"pay_{kind}", f"materialized='{kind}', schema='PAY', grants={grants}, post_hook={hook!r}", "select 4200 as pay")

    def readers() -> list[str]:
        query = "SELECT lower(grantee) FROM system.grants WHERE table_name = 'mart_pay.pay_{}'"
        return [" ".join(name for name, in ours.rows(query.format(kind))) for kind in kinds]

    configure({"select": ['"Bob"', "cat", "public"]})
    yield
    assert readers() == ["bob cat dan public"] * 4, readers()
    configure({"select": ["cat"]})
    yield
    assert readers() == ["cat dan", "cat dan", "cat", "cat"], readers()
    configure({})
    yield
    assert readers() == ["dan", "dan", "cat", "cat"], readers()


def unquoted_names_are_folded(ours: Project) -> Case:
    ours.model("appended", "materialized='incremental', schema='SALES', alias='Appended'", "select 1 as id")
    for column in ("a", "b"):
        settings = f"materialized='table', schema='SALES', alias='Indexed', indexes=[{{'columns': ['{column}']}}]"
        ours.model("indexed", settings, "select 1 as a, 2 as b")
        yield
    assert ours.rows("TABLE mart_sales.appended") == [(1,), (1,)]
    assert ours.rows("SELECT count(*) FROM pg_indexes WHERE tablename = 'indexed'") == [(1,)]


CASES = (
    views_read_what_has_the_name_now,
    a_header_comes_before_its_view,
    views_under_one_view_take_turns,
    a_contract_cuts_no_text,
    texts_widen,
    a_batch_obeys_its_predicates_and_its_key,
    snapshots_have_their_sources_rows,
    readers_lose_their_grants,
    unquoted_names_are_folded,
)


def check_changes(url: str, folder: Path) -> None:
    ours = Project(url, folder, {})
    ours.write("dbt_project.yml", "{name: freight, profile: freight, quoting: {schema: false, identifier: false}}")
    cases = [case(ours) for case in CASES]
    while cases := [case for case in cases if next(case, "done") is None]:
        outcome = ours.dbt("build", "--event-time-start", "2024-01-01", "--event-time-end", "2024-01-02")
        assert not outcome.exception, outcome.exception
        ours.messages = {it.node.name: it.message for it in outcome.result}
        failed = {it.node.name: it.message for it in outcome.result if it.status != "success"}
        assert failed.keys() == ours.failing.keys(), failed
        assert all(words in failed[name] for name, words in ours.failing.items()), failed
