"""Clients that change rows, names and columns, use transactions and files, and read through a stored join.

Every write is a numbered batch, and every read returns rows of (batch, count, sum). A row with a positive batch says that this
batch was seen. The whole answer follows from the set of batches that were seen, and `right_answer` computes it.
"""

import collections
import random

from clients import BATCH_ROWS, numbers

SUBJECTS = ["transfers", "merges", "swaps", "files", "stored join"]
ACCOUNTS = 8
MOST_BATCHES = 20_000
WHOLE_BATCH = [BATCH_ROWS, sum(range(BATCH_ROWS))]

QUERIES = {
    "transfers": "SELECT batch, count(*), sum(n) FROM receipts GROUP BY batch UNION ALL "
                 f"SELECT -id, 1, balance FROM checking UNION ALL SELECT -id - {ACCOUNTS}, 1, balance FROM savings",
    "merges": f"SELECT CASE WHEN k > {MOST_BATCHES} THEN 0 ELSE k END, count(*), sum(n) FROM tallies GROUP BY 1",
    "swaps": "SELECT batch, count(*), sum(n) FROM model GROUP BY batch",
    "files": "SELECT batch, count(*), sum(n) FROM days GROUP BY batch",
    "stored join": "SELECT legs.batch, count(*), sum(n * price) FROM legs JOIN prices ON legs.batch = prices.batch GROUP BY 1",
}


def series(first, last):
    return f"(SELECT CAST(i AS BIGINT) AS i FROM generate_series({first}, {last}) s(i)) s"


def batch_rows(batch):
    return f"SELECT CAST({batch} AS BIGINT) AS batch, i AS n FROM {series(0, BATCH_ROWS - 1)}"


def account(batch):
    return 1 + batch % ACCOUNTS


def right_answer(subject, batches):
    moved = collections.Counter()
    for batch in batches:
        moved[account(batch)] += batch
    accounts = range(1, ACCOUNTS + 1)
    if subject == "merges":
        stock = [0, MOST_BATCHES - len(batches), sum(range(MOST_BATCHES + 1)) - sum(batches)]
        return sorted([[batch, 1, batch] for batch in batches] + [[-a, 1, moved[a]] for a in accounts] + [stock])
    rows = [[batch, *WHOLE_BATCH] for batch in batches]
    if subject == "transfers":
        rows += [[-a, 1, -moved[a]] for a in accounts] + [[-a - ACCOUNTS, 1, moved[a]] for a in accounts]
    if subject == "files":
        rows += [[0, *WHOLE_BATCH]]
    return sorted(rows)


class ChangeClient:
    def __init__(self, client, folder):
        self.client = client
        self.folder = folder

    def create_tables(self):
        self.folder.mkdir()
        batches = series(1, MOST_BATCHES)
        for sql in [
            f"CREATE TABLE checking PARTITIONED BY HASH (id) PARTITIONS 3 AS SELECT i AS id, i - i AS balance FROM {series(1, ACCOUNTS)}",
            "CREATE TABLE savings REPLICATED AS SELECT * FROM checking",
            "CREATE TABLE receipts (batch BIGINT, n BIGINT) PARTITIONED BY HASH (n) PARTITIONS 3",
            "CREATE TABLE tallies PARTITIONED BY HASH (k) PARTITIONS 5 SORTED BY (k) AS SELECT -id AS k, balance AS n FROM checking "
            f"UNION ALL SELECT i + {MOST_BATCHES}, i FROM {batches}",
            "CREATE TABLE model (batch BIGINT, n BIGINT)",
            f"CREATE LOCATION lake '{self.folder}'",
            f"CREATE TABLE days PARTITIONED BY HASH (n) PARTITIONS 3 SUBPARTITIONED BY (batch) AS {batch_rows(0)}",
            # An even batch lacks only its price, and an odd one only its legs, so that a write to either table changes the join.
            "CREATE TABLE legs PARTITIONED BY HASH (n) PARTITIONS 4 AS SELECT b.i AS batch, r.n "
            f"FROM (SELECT i FROM {batches}) b, ({batch_rows(0)}) r WHERE b.i % 2 = 0",
            f"CREATE TABLE prices PARTITIONED BY HASH (price) PARTITIONS 2 AS SELECT i AS batch, 1 AS price FROM {batches} WHERE i % 2 = 1",
            "ALTER TABLE legs ADD LAYOUT priced (batch, n, prices.price) JOIN prices USING (batch) PARTITIONED BY HASH (batch)",
        ]:
            assert self.client.write("setup", sql), sql

    def change(self, subject, batch, sql):
        return self.client.write("change", sql, subject=subject, batch=batch)

    def transfer(self):
        """Moves money between two tables and writes a receipt into a third, or does all that and rolls back."""
        batch = next(numbers)
        steps = ["BEGIN", f"UPDATE checking SET balance = balance - {batch} WHERE id = {account(batch)}",
                 f"INSERT INTO receipts (batch, n) {batch_rows(batch)}",
                 f"UPDATE savings SET balance = balance + {batch} WHERE id = {account(batch)}"]
        if random.random() < 0.2:
            self.client.settle("rollback", steps + ["ROLLBACK"])
        else:
            self.change("transfers", batch, steps + ["COMMIT"])

    def merge(self):
        """Adds to a counter, deletes a row of the stock, and inserts the batch's own row."""
        batch = next(numbers)
        self.change("merges", batch,
                    f"MERGE INTO tallies t USING (VALUES ({-account(batch)}), ({batch + MOST_BATCHES}), ({batch})) s(k) ON t.k = s.k "
                    f"WHEN MATCHED AND t.k > {MOST_BATCHES} THEN DELETE WHEN MATCHED THEN UPDATE SET n = t.n + {batch} "
                    f"WHEN NOT MATCHED THEN INSERT (k, n) VALUES (s.k, {batch})")

    def swap(self):
        """Builds the next version of a table under another name and swaps it in, as dbt does. Only one client may do this."""
        batch = next(numbers)
        self.change("swaps", batch, ["BEGIN", f"CREATE TABLE next_model AS SELECT * FROM model UNION ALL {batch_rows(batch)}",
                                     "ALTER TABLE model RENAME TO last_model", "ALTER TABLE next_model RENAME TO model",
                                     "DROP TABLE last_model", "COMMIT"])

    def export_and_load(self):
        batch = next(numbers)
        url = self.folder / str(batch)
        if self.client.write("export", f"COPY ({batch_rows(batch)}) TO '{url}' (FORMAT parquet)"):
            self.change("files", batch, f"INSERT INTO days (batch, n) SELECT batch, n FROM read_parquet('{url}')")

    def extend_join(self):
        batch = next(numbers)
        rows = f"legs {batch_rows(batch)}" if batch % 2 else f"prices VALUES ({batch}, 1)"
        self.change("stored join", batch, f"INSERT INTO {rows}")
        self.read("stored join")
        self.client.write("alter", "ALTER TABLE legs REFRESH LAYOUT priced")
        self.read("stored join")

    def alter(self):
        """None of these may change an answer."""
        table, column = random.choice(["tallies", "days", "receipts"]), f"c{next(numbers)}"
        for sql in [f"ALTER TABLE {table} ADD COLUMN {column} BIGINT DEFAULT 7", f"ALTER TABLE {table} COMPACT",
                    f"ALTER TABLE {table} RENAME COLUMN {column} TO renamed_{column}",
                    f"ALTER TABLE {table} DROP COLUMN renamed_{column}",
                    "ALTER TABLE days REPLACE SUBPARTITION (0) AS SELECT * FROM days WHERE batch = 0"]:
            self.client.write("alter", sql)

    def read(self, subject=None):
        subject = subject or random.choice(SUBJECTS)
        self.client.settle("changed", QUERIES[subject], summarize=sorted, subject=subject)

    def look_at_stored_join(self):
        self.client.settle("stored join reads", "SELECT reads FROM system.layouts WHERE name = 'priced'")
