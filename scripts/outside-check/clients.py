"""The clients. They write what they sent and what they got back to the record, and judge nothing."""

import ctypes
import functools
import hashlib
import io
import itertools
import json
import random
import threading
import time

import psycopg2

from cluster import COORDINATORS, sql_port

ROWS = 60_000
STEPS = [7, 11, 13, 17, 19, 23]
BATCH_ROWS = 40
PATIENCE_SECONDS = 240
numbers = itertools.count(1)


def md5(text):
    return hashlib.md5(text.encode()).hexdigest()


@functools.cache
def joined_rows(step):
    """What `join_query` must return."""
    partners = ((i, i * step % ROWS) for i in range(ROWS))
    return [(i, i % 1009 + j % 1009, md5(md5(str(i)) + md5(str(j)))) for i, j in partners]


def join_query(step):
    return ("SELECT a.id, a.v + b.v AS v, md5(a.pad || b.pad) AS pad "
            f"FROM facts a JOIN facts b ON b.id = a.id * {step} % {ROWS}")


@functools.cache
def joined_summary(step):
    rows = joined_rows(step)
    return [[len(rows), sum(i * v for i, v, _ in rows), sum(i * ord(pad[0]) for i, _, pad in rows)]]


def digest(rows):
    return md5(repr(sorted(map(tuple, rows))))


def is_unknown(code):
    return code.startswith(("08", "57P0")) or code == "40003"


class Record:
    def __init__(self, path):
        self.file = open(path, "w", buffering=1)
        self.lock = threading.Lock()
        self.began = time.monotonic()
        self.events = []

    def now(self):
        return round(time.monotonic() - self.began, 3)

    def add(self, kind, **fields):
        line = json.dumps({"kind": kind, "at": self.now(), **fields}, default=int)
        with self.lock:
            self.file.write(line + "\n")
            self.events.append(json.loads(line))
            return self.events[-1]


class Client:
    def __init__(self, record, password):
        self.record = record
        self.password = password

    def address(self):
        return (f"host=127.0.0.1 port={sql_port(random.choice(COORDINATORS))} dbname=stowage user=admin "
                f"password={self.password} connect_timeout=20 tcp_user_timeout=30000 keepalives_idle=10")

    def send(self, sql, key=None, data=None):
        """Sends a statement, or a list of them, once, to any coordinator. Returns its SQLSTATE or "ok", and its rows or its error."""
        connection = None
        try:
            connection = psycopg2.connect(self.address())
            connection.autocommit = True
            cursor = connection.cursor()
            if key:
                cursor.execute(f"SET job_key = '{key}'")
            if data:
                cursor.copy_expert(sql, io.StringIO(data))
            else:
                for statement in sql if isinstance(sql, list) else [sql]:
                    cursor.execute(statement)
            return "ok", cursor.fetchall() if cursor.description else None
        except psycopg2.Error as error:
            return error.pgcode or "08006", str(error).strip()[:300]
        finally:
            if connection:
                connection.close()

    def settle(self, kind, sql, key=None, data=None, summarize=lambda rows: rows, **fields):
        """Sends a statement until its outcome is known, and records every answer."""
        sent, answers = self.record.now(), []
        while True:
            code, result = self.send(sql, key, data)
            if code != "ok":
                answers.append([self.record.now(), code, result])
            if not (is_unknown(code) or code == "53000") or self.record.now() - sent > PATIENCE_SECONDS:
                rows = summarize(result) if code == "ok" else None
                return self.record.add(kind, sql=sql[:200], key=key, sent=sent, code=code, rows=rows, errors=answers, **fields)
            time.sleep(0.5)

    def write(self, kind, sql, data=None, **fields):
        """Writes under a key, and sometimes uses that key again, rightly and wrongly."""
        key = f"key{next(numbers)}"
        first = self.settle(kind, sql, key, data, **fields)
        if random.random() < 0.2:
            self.settle("same key", sql, key, data, first=first["code"])
            if data:
                self.settle("misused key", sql, key, data + "-1,0\n", first=first["code"])
            else:
                self.settle("misused key", "INSERT INTO ledger VALUES (-1, 0)", key, first=first["code"])
        return first["code"] == "ok"

    def create_tables(self):
        for sql in [
            "CREATE TABLE facts PARTITIONED BY HASH (v) PARTITIONS 12 AS SELECT CAST(i AS BIGINT) AS id, "
            f"i % 1009 AS v, md5(CAST(i AS TEXT)) AS pad FROM generate_series(0, {ROWS - 1}) s(i)",
            "CREATE TABLE ledger (batch BIGINT, n BIGINT) PARTITIONED BY HASH (n) PARTITIONS 5",
            "CREATE TABLE counter AS SELECT 0 AS n",
        ]:
            assert self.settle("setup", sql, f"key{next(numbers)}")["code"] == "ok", sql

    def join(self):
        """Exchanges both sides of a join and its output, and reads the result back."""
        table, step = f"joined{next(numbers)}", random.choice(STEPS)
        sql = f"CREATE TABLE {table} PARTITIONED BY HASH (pad) PARTITIONS {random.randint(3, 9)} AS {join_query(step)}"
        if self.write("join", sql, table=table, step=step):
            self.look_at_holders(table)
            self.settle("summary", f"SELECT count(*), sum(id * v), sum(id * ascii(pad)) FROM {table}", step=step)

    def look_at_holders(self, table):
        self.settle("holders", f"SELECT machines FROM system.partitions WHERE table_name = '{table}' AND row_count > 0")

    def places(self):
        """The machines that hold each partition of a table that never changes."""
        sql = "SELECT machines FROM system.partitions WHERE table_name = 'facts' ORDER BY partition_index"
        return self.settle("places", sql)["rows"]

    def append(self):
        batch = next(numbers)
        if batch % 3 == 0:
            rows = "".join(f"{batch},{n}\n" for n in range(BATCH_ROWS))
            self.write("append", "COPY ledger FROM STDIN (FORMAT csv)", rows, batch=batch)
        elif batch % 3 == 1:
            rows = ", ".join(f"({batch}, {n})" for n in range(BATCH_ROWS))
            self.write("append", f"INSERT INTO ledger VALUES {rows}", batch=batch)
        else:
            self.write("append", f"INSERT INTO ledger SELECT {batch}, id FROM facts WHERE id < {BATCH_ROWS}", batch=batch)

    def append_with_parameters(self):
        """Uses libpq itself, since psycopg2 would put the parameters into the text."""
        libpq = ctypes.CDLL("libpq.so.5")
        libpq.PQconnectdb.restype = libpq.PQexec.restype = libpq.PQexecParams.restype = ctypes.c_void_p
        libpq.PQresultErrorField.restype = ctypes.c_char_p
        sql = f"INSERT INTO ledger SELECT CAST($1 AS BIGINT), id FROM facts WHERE id < {BATCH_ROWS}"
        batch = next(numbers)
        for kind, value in [("append", batch), ("same key", batch), ("misused key", -1)]:
            sent = self.record.now()
            connection = ctypes.c_void_p(libpq.PQconnectdb(self.address().encode()))
            libpq.PQexec(connection, f"SET job_key = 'key{batch}'".encode())
            values = (ctypes.c_char_p * 1)(str(value).encode())
            result = libpq.PQexecParams(connection, sql.encode(), 1, None, values, None, None, 0)
            code = libpq.PQresultErrorField(ctypes.c_void_p(result), ord("C")) if result else b"08006"
            libpq.PQfinish(connection)
            self.record.add(kind, sql=sql, key=f"key{batch}", sent=sent, code=(code or b"ok").decode(), errors=[],
                            batch=value, first="ok")

    def load(self):
        """Makes a table of rows from outside, whose third copy must not wait."""
        number = next(numbers)
        table = f"loaded{number}"
        rows = [(n, md5(f"{table} {n}")) for n in range(4000 if number % 2 else 300)]
        if self.write("setup", f"CREATE TABLE {table} (id BIGINT, pad TEXT) PARTITIONED BY HASH (id) PARTITIONS 3"):
            if number % 2:
                sql, data = f"COPY {table} FROM STDIN (FORMAT csv)", "".join(f"{n},{pad}\n" for n, pad in rows)
            else:
                sql, data = f"INSERT INTO {table} VALUES {', '.join(map(repr, rows))}", None
            if self.write("load", sql, data, table=table, digest=digest(rows)):
                self.look_at_holders(table)

    def increment(self):
        self.write("increment", "CREATE OR REPLACE TABLE counter AS SELECT n + 1 AS n FROM counter")

    def read(self):
        self.settle("ledger", "SELECT batch, count(*), sum(n) FROM ledger GROUP BY batch")
        self.settle("counter", "SELECT n FROM counter")

    def look_at_copies(self):
        return self.settle("copies", "SELECT name, min_copies, pending_copy_bytes FROM system.tables WHERE row_count > 0")

    def look_at_nodes(self):
        return self.settle("nodes", "SELECT name, state, CAST(incarnation AS TEXT) FROM system.nodes")

    def read_everything(self):
        """Reads every row of every table that anyone tried to write."""
        for write in [event for event in self.record.events if event["kind"] in ("join", "load")]:
            self.settle("contents", f"SELECT * FROM {write['table']}", summarize=digest, table=write["table"])
        self.record.add("last reading")
        self.read()
