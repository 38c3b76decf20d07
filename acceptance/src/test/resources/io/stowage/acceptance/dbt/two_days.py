"""Has dbt build a project on Stowage and on PostgreSQL for two days, and compares the tables.

Arguments: Stowage's URL, PostgreSQL's URL, an empty folder.
"""

import json
import os
import shutil
import sys
from pathlib import Path
from unittest import mock

from changes import check_changes
from target import Target

HERE = Path(__file__).parent
DAYS = {
    1: """INSERT INTO raw.scans SELECT i % 60000, i % 4, '2024-01-01 10:00', i % 97 * 0.25, 'n' || i % 3
          FROM generate_series(1, 120000) i""",
    2: """INSERT INTO raw.scans SELECT i * 601, i % 5, '2024-01-02 10:00', 1.55, 'new'
          FROM generate_series(0, 120) i""",
}
COMPARED = {
    **dict.fromkeys(
        "depots totals contracted by_append by_merge by_delete_insert by_batch by_depot changes_kind by_time".split(),
        "*",
    ),
    "by_check": "depot, region, kg, dbt_valid_to IS NULL",
}


def check_batches_in_other_zones(ours: Target) -> None:
    """A batch replaces its own day, whatever the type of its event time."""
    ours.rows("""CREATE TABLE raw.hours AS SELECT at, at::date AS day, at AT TIME ZONE 'UTC' AS instant
                 FROM (SELECT timestamp '2024-01-01' + i * interval '1 hour' AS at FROM generate_series(0, 71) i) h""")
    columns = ("at", "day", "instant")
    for column in columns:
        ours.model(f"zoned_{column}", f"event_time='{column}'", "select * from raw.hours")
        batches = "materialized='incremental', incremental_strategy='microbatch', batch_size='day', begin='2024-01-01'"
        ours.model(f"batched_{column}", f"{batches}, event_time='{column}'", f"select * from {{{{ ref('zoned_{column}') }}}}")
    for zone, first, end in (("America/New_York", 1, 4), ("Europe/Berlin", 2, 3)):
        period = ["--event-time-start", f"2024-01-0{first}", "--event-time-end", f"2024-01-0{end}"]
        with mock.patch.dict(os.environ, PGTZ=zone):
            assert ours.dbt("run", "--select", *(f"+batched_{it}" for it in columns), *period, day=2).success
        for column in columns:
            assert ours.rows(f"TABLE mart.batched_{column}") == ours.rows("TABLE raw.hours"), (zone, column)


def check_views_follow_their_text(ours: Target) -> None:
    """A view has the rows of its query after an input has got a column, and after another has taken its name."""
    ours.rows("CREATE TABLE parcels AS SELECT 5 AS kg FROM generate_series(1, 3)")
    kinds = ("view", "materialized_view")
    for kind in kinds:
        query = "with once as (select distinct * from public.parcels) select count(*) as n from once"
        ours.model(f"starred_{kind}", f"materialized='{kind}'", query)
    three = "CREATE OR REPLACE TABLE parcels AS SELECT 5 AS kg, i AS id FROM generate_series(1, 3) i"
    swap = "ALTER TABLE parcels RENAME TO former; CREATE TABLE parcels AS SELECT * FROM former WHERE id < 3"
    for change, count in (("SELECT 1", 1), (three, 3), (swap, 2), ("SELECT 1", 2)):
        ours.rows(change)
        outcome = ours.dbt("run", "--select", *(f"starred_{kind}" for kind in kinds), day=2)
        for kind in kinds:
            assert ours.rows(f"TABLE mart.starred_{kind}") == [(count,)], (change, kind, outcome)
    assert "UNCHANGED" in [it.message for it in outcome.result], outcome


def main() -> None:
    scratch = Path(sys.argv[3])
    ours = Target(sys.argv[1], scratch / "ours", {"by_id": "HASH (id)", "order": ["id"]})
    reference = Target(sys.argv[2], scratch / "reference", {})
    for target in (ours, reference):
        shutil.copytree(HERE / "project", target.folder, dirs_exist_ok=True)
    shutil.copytree(HERE / "reference_macros", reference.folder / "macros")
    for day, arrivals in DAYS.items():
        for target in (ours, reference):
            target.rows(arrivals)
            target.build(day)
    for table, columns in COMPARED.items():
        query = f"SELECT {columns} FROM mart.{table}"
        assert ours.rows(query) == reference.rows(query) != [], table

    assert ours.rows("SELECT weeks, quarters FROM mart.changes_kind") == [(1, 1)]
    assert ours.rows("SELECT count(*) FROM pg_indexes WHERE tablename = 'by_depot'") == [(2,)]
    # A contract's constraints are added after its first build, so only later ones are patches.
    ours.rows(DAYS[2])
    assert ours.dbt("run", "--select", "+contracted", day=2).success
    patched = ours.rows("SELECT DISTINCT target FROM system.jobs WHERE reused_rows > 0 AND target LIKE 'mart.%'")
    assert {("mart.totals",), ("mart.contracted",)} <= set(patched), patched

    before = ours.rows("SELECT * FROM mart.contracted")
    broken = ours.dbt("run", "--select", "contracted", day=2, repeats_key=True)
    assert "duplicate key" in broken.result[0].message, broken
    assert ours.rows("SELECT * FROM mart.contracted") == before

    assert ours.dbt("docs", "generate", "--no-compile", day=2).success
    documented = json.loads((ours.folder / "target/catalog.json").read_text())["nodes"]["model.freight.totals"]
    assert documented["columns"]["id"]["comment"] == "The parcel's number"

    check_batches_in_other_zones(ours)
    check_views_follow_their_text(ours)
    check_changes(sys.argv[1], scratch / "changes")


main()
