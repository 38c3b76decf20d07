"""Clients of tables that have second layouts and are compacted, and the right answers to their query."""

import collections
import functools
import random

from clients import numbers

BY_HAND = ["parcels", "pallets"]
# Nobody adds a layout to this one, or alters it while it is written to. The system does that by itself.
AUTOMATIC = "crates"
TABLES = BY_HAND + [AUTOMATIC]
# Three fifths of this table's barcodes are NULL, so that its layout leaves that key out.
SKEWED = "pallets"
FIRST_ROWS = 60_000
APPENDED_ROWS = 100


def ids(batch):
    """Batch 0 is what a table starts with. The ids of later batches rise with their numbers."""
    first = FIRST_ROWS + batch * APPENDED_ROWS
    return range(first, first + APPENDED_ROWS) if batch else range(FIRST_ROWS)


def batch_query(table, batch):
    barcode = f"CASE WHEN i % 5 >= {3 if table == SKEWED else 0} THEN i * 7 % 5003 END"
    return (f"SELECT CAST(i AS BIGINT) AS id, CAST({batch} AS BIGINT) AS batch, CAST({barcode} AS BIGINT) AS barcode "
            f"FROM generate_series({ids(batch)[0]}, {ids(batch)[-1]}) s(i)")


def ranking_query(table):
    """Its answer changes if a row is lost, repeated, in the wrong partition of the layout, or out of order there."""
    return ("SELECT batch, count(*), sum(id * place) FROM "
            f"(SELECT batch, id, row_number() OVER (PARTITION BY barcode ORDER BY id) AS place FROM {table}) r GROUP BY batch")


def rank_batch(table, batch, places):
    """The row of `ranking_query` for one batch. `places` counts the rows of each barcode in the batches before it."""
    total = 0
    for i in ids(batch):
        barcode = None if table == SKEWED and i % 5 < 3 else i * 7 % 5003
        places[barcode] += 1
        total += i * places[barcode]
    return [batch, len(ids(batch)), total]


@functools.cache
def first_ranking(table):
    places = collections.Counter()
    return rank_batch(table, 0, places), places


def ranking(table, batches):
    """What `ranking_query` must return if the table has these batches."""
    first, places = first_ranking(table)
    places = places.copy()
    return [first] + [rank_batch(table, batch, places) for batch in sorted(set(batches) - {0})]


class LayoutClient:
    def __init__(self, client):
        self.client = client

    def create_tables(self):
        for table in TABLES:
            sql = f"CREATE TABLE {table} PARTITIONED BY HASH (id) PARTITIONS 4 SORTED BY (id) AS {batch_query(table, 0)}"
            assert self.client.write("setup", sql), sql
        for table in BY_HAND:
            assert self.add_layout(table), table
        self.client.settle("user system", "CREATE USER system PASSWORD 'system'")

    def alter(self, table, action):
        return self.client.write("alter", f"ALTER TABLE {table} {action}", table=table, action=action)

    def add_layout(self, table):
        return self.alter(table, "ADD LAYOUT by_hand PARTITIONED BY HASH (barcode) SORTED BY (barcode, id)")

    def append(self):
        table, batch = random.choice(TABLES), next(numbers)
        self.client.write("append to ranked", f"INSERT INTO {table} {batch_query(table, batch)}", table=table, batch=batch)

    def rank(self, table=None):
        table = table or random.choice(TABLES)
        self.client.settle("ranking", ranking_query(table), summarize=sorted, table=table)

    def maintain(self):
        table = random.choice(BY_HAND)
        actions = ["REFRESH LAYOUT by_hand"] * 5 + ["COMPACT", "COMPACT MINOR", "COMPACT LAYOUT by_hand"] * 2
        actions += [f"SPLIT PARTITION {random.randrange(3)}", "DROP LAYOUT IF EXISTS by_hand"]
        actions += [f"SET PARTITIONED BY HASH (id) PARTITIONS {random.randint(3, 7)} SORTED BY (id)"]
        action = random.choice(actions)
        self.alter(table, action)
        if action.startswith("DROP"):
            self.add_layout(table)

    def refresh(self):
        for table in BY_HAND:
            if not self.alter(table, "REFRESH LAYOUT by_hand"):
                self.add_layout(table)

    def look_at_layouts(self, kind="layouts"):
        columns = "table_name, automatic, row_count, rows_behind, min_copies, omitted_keys, reads"
        return self.client.settle(kind, f"SELECT {columns} FROM system.layouts")

    def look_at_jobs(self):
        columns = "user_name, sql_text, shuffled_bytes, naive_bytes, output_rows, exchanges"
        condition = "state = 'done' AND (sql_text LIKE 'ALTER%' OR sql_text LIKE 'SELECT batch, count(*), sum(id%')"
        self.client.settle("layout jobs", f"SELECT {columns} FROM system.jobs WHERE {condition}")
