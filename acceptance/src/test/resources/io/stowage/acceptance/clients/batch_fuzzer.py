"""Sends random batches to Stowage and to PostgreSQL, and compares every reply and the rows.

Arguments: Stowage's URL, PostgreSQL's URL, the first seed, the number of seeds.
Each seed also sends transactions of many INSERTs with a Sync now and then, whose rows may be held.
The first seed, and every twentieth, also cuts the connection after each message of both, under a key.
"""

import os
import random
import re
import socket
import struct
import sys
import uuid
from collections.abc import Callable

import psycopg

INT2, INT4, INT8 = 21, 23, 20
Cell = str | None

TABLES = [
    "id bigint PRIMARY KEY, n int CHECK (n <> 13), s varchar(3), p numeric(5, 2)",
    "id int PRIMARY KEY, n int UNIQUE, s char(3) NOT NULL DEFAULT 'x', p numeric",
    "id int, n smallint, s text DEFAULT 'd', p float8, u uuid DEFAULT gen_random_uuid()",
    "id numeric UNIQUE, n bigint, s text, p numeric, u uuid DEFAULT gen_random_uuid()",
]
SERIES_TABLES = [
    *TABLES[:2],
    "id bigint PRIMARY KEY, n int, s varchar(3), p numeric(5, 2) DEFAULT 7",
    "id int, n smallint CHECK (n <> 13), s char(3) NOT NULL DEFAULT 'd', p float8",
    "id numeric UNIQUE, n bigint, s text, p numeric, t timestamptz DEFAULT now()",
    "id int, n int, s text, p numeric(5, 2) CHECK (p < n), UNIQUE NULLS NOT DISTINCT (id)",
    "id int, n int, s char(3) DEFAULT 'k', p real, PRIMARY KEY (s, id)",
]
# The columns, one row with a letter for each of its values, and what follows the rows.
SERIES = [
    ("id, n, s, p", "K, N, S, P", ""),
    ("s, id", "S, K", ""),
    ("id, n, s", "K, 1000000 / N::int, DEFAULT", ""),
    ("id, n, s", "K, N, S", "ON CONFLICT DO NOTHING"),
    ("id, n, s, p", "K, N, S, P", "ON CONFLICT (id) DO UPDATE SET s = excluded.s"),
    (
        "id, n, p",
        "K, N, P",
        "ON CONFLICT (id) DO UPDATE SET id = excluded.id, n = excluded.n, p = excluded.p",
    ),
    ("id, n", "K, N", "ON CONFLICT (id) DO UPDATE SET n = excluded.n WHERE fuzzed.n > 20"),
]
# Each letter stands for a parameter: a key, a number, a string or a price.
WRITES = [
    ("INSERT INTO fuzzed (id, n, s, p) VALUES ($1, $2, $3, $4)", "knsp"),
    ("INSERT INTO fuzzed (n, id, s) VALUES (100 / $1::int, $2, upper($3))", "nks"),
    ("INSERT INTO fuzzed (id, s) VALUES ($1, DEFAULT), ($2, $3)", "kks"),
    ("INSERT INTO fuzzed (id, n) VALUES ($1, $2) ON CONFLICT DO NOTHING", "kn"),
    ("INSERT INTO fuzzed (id) VALUES ($1), ($2) ON CONFLICT (id) DO NOTHING", "kk"),
    (
        "INSERT INTO fuzzed (id, s) VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET s = excluded.s",
        "ks",
    ),
    (
        "INSERT INTO fuzzed (id, n) VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET n = excluded.n",
        "kn",
    ),
    (
        """INSERT INTO fuzzed (id, p) VALUES ($1, $2) ON CONFLICT (id)
        DO UPDATE SET p = fuzzed.p + $3 WHERE fuzzed.n > $4""",
        "kppn",
    ),
    ("UPDATE fuzzed SET s = $1, p = p + $2 WHERE id = $3", "spk"),
    ("UPDATE fuzzed SET n = $1 WHERE id = $2 AND n <= $3", "nkn"),
    ("UPDATE fuzzed SET n = n + 1 WHERE n = $1", "n"),
    ("UPDATE fuzzed SET id = $1 WHERE id = $2", "kk"),
    ("UPDATE fuzzed SET p = $1 WHERE s = $2", "ps"),
    ("DELETE FROM fuzzed WHERE id = $1", "k"),
    ("DELETE FROM fuzzed WHERE s = $1 AND id > $2", "sk"),
    ("DELETE FROM fuzzed WHERE id < $1", "k"),
]
BAD: dict[str, list[Cell]] = {
    "k": [None, "x"],
    "n": ["13", "0", "x"],
    "s": [None, "long"],
    "p": ["x", "1e4"],
}


def message(kind: bytes, body: bytes = b"") -> bytes:
    return kind + struct.pack("!i", len(body) + 4) + body


def parse(name: str, text: str, types: list[int]) -> bytes:
    body = f"{name}\0{text}\0".encode() + struct.pack(
        f"!h{len(types)}i", len(types), *types
    )
    return message(b"P", body)


def bind(name: str, cells: list[Cell]) -> bytes:
    values = b"".join(
        struct.pack("!i", -1)
        if cell is None
        else struct.pack("!i", len(cell)) + cell.encode()
        for cell in cells
    )
    return message(
        b"B",
        f"\0{name}\0".encode() + struct.pack("!hh", 0, len(cells)) + values + b"\0\0",
    )


def query(text: str) -> bytes:
    return message(b"Q", f"{text}\0".encode())


class Client:
    """A connection that sends messages as they are given. Only its login is psycopg's."""

    def __init__(self, url: str) -> None:
        self.login = psycopg.connect(url, sslmode="disable")
        self.link = socket.socket(fileno=os.dup(self.login.pgconn.socket))
        self.link.settimeout(120)
        self.input = self.link.makefile("rb")

    def send(self, messages: list[bytes]) -> list[str]:
        """Each reply up to the last ReadyForQuery. Of an error it has only the SQLSTATE."""
        self.link.sendall(b"".join(messages))
        replies: list[str] = []
        waiting = sum(sent[:1] in b"QS" for sent in messages)
        while waiting:
            kind, length = struct.unpack("!ci", self.input.read(5))
            body = self.input.read(length - 4)
            waiting -= kind == b"Z"
            if kind == b"E":
                replies += [
                    field.decode() for field in body.split(b"\0") if field[:1] == b"C"
                ]
            elif kind not in b"TNS":
                replies.append(repr(kind + body))
        return replies

    def rows(self) -> list[str]:
        return sorted(self.send([query("SELECT id, n, s, p FROM fuzzed")]))

    def cut(self, messages: list[bytes]) -> None:
        self.link.sendall(b"".join(messages))
        self.link.shutdown(socket.SHUT_RDWR)
        self.input.close()
        self.link.close()
        self.login.close()


def batch(dice: random.Random, columns: str, rows: int, faults: float) -> list[bytes]:
    """One transaction, with at most one bad value in each execution."""
    has_key = "KEY" in columns or "UNIQUE" in columns
    text, letters = dice.choice(
        [it for it in WRITES if has_key or "CONFLICT (id)" not in it[0]]
    )
    keys = dice.choice([30, 100, 100_000])
    makers: dict[str, Callable[[], Cell]] = {
        "k": lambda: str(dice.randrange(keys)),
        "n": lambda: dice.choice(
            [None] + [str(dice.randrange(14, min(keys, 30_000)))] * 9
        ),
        "s": lambda: dice.choice(["a", "a ", "b", "c", "", "ab", "ba", "cd"]),
        "p": lambda: dice.choice([None, "1", "1.5", "1.50", "2.25", "-3"]),
    }
    is_named, is_typed, is_described, is_explicit = (
        dice.random() < 0.6 for _ in range(4)
    )
    messages = [query("BEGIN")] if is_explicit else []
    prepared: set[str] = set()
    prefix = str(dice.getrandbits(60))
    for _ in range(rows):
        cells = [makers[letter]() for letter in letters]
        if dice.random() < faults:
            spoiled = dice.randrange(len(cells))
            cells[spoiled] = dice.choice(BAD[letters[spoiled]])
        types = [
            dice.choice([INT4, INT8] if keys > 100 else [INT2, INT4])
            if is_typed and letter == "k"
            else 0
            for letter in letters
        ]
        name = f"{prefix}{types}" if is_named else ""
        if not is_named or name not in prepared:
            prepared.add(name)
            messages.append(parse(name, text, types))
        messages.append(bind(name, cells))
        messages += [message(b"D", b"P\0")] * is_described + [message(b"E", bytes(5))]
        if dice.random() < 0.05:
            messages.append(message(b"H"))
    return [*messages, message(b"S")] + [query("COMMIT")] * is_explicit


class Series:
    """Makes a transaction of INSERTs that are mostly of one form, and mostly have new keys."""

    def __init__(self, dice: random.Random, columns: str, faults: float) -> None:
        self.dice = dice
        self.faults = faults
        has_key = re.search("KEY,|id [a-z]+ UNIQUE|DISTINCT", columns)
        self.forms = [it for it in SERIES if has_key or "CONFLICT (id)" not in it[2]]
        self.form = dice.choice(self.forms)
        self.step = dice.choice([1, -1])
        self.start = self.step * dice.randrange(1, 30) * 1000
        self.rows = 0

    def cell(self, letter: str, is_safe: bool) -> Cell:
        dice = self.dice
        if not is_safe and dice.random() < self.faults / 3:
            return dice.choice(BAD[letter])
        if letter == "s":
            return dice.choice(["a", "a ", "b", ""])
        if letter == "p":
            return dice.choice([None, "1", "1.5", "1.50", "2.255", "-3"])
        repeats = 0.3 if letter == "k" and "UPDATE" in self.form[2] else self.faults
        if not is_safe and dice.random() < repeats:
            earlier = abs(self.start) + dice.randrange(self.rows)
            own = self.step * earlier if letter == "k" else earlier
            return str(dice.choice([own, own, own, 20]))
        fresh = abs(self.start) + self.rows
        return str(self.step * fresh if letter == "k" else fresh)

    def insert(self, rows: int, *, is_safe: bool = False) -> list[bytes]:
        """A statement with literals, or an execution with parameters and without its Sync."""
        columns, row, rest = self.form
        is_literal = rows > 2 or self.dice.random() < 0.1
        cells: list[Cell] = []

        def place(letter: re.Match[str]) -> str:
            cells.append(self.cell(letter[0].lower(), is_safe))
            if is_literal:
                return "NULL" if cells[-1] is None else f"'{cells[-1]}'"
            return f"${len(cells)}"

        written = []
        for _ in range(rows):
            self.rows += 1
            written.append(re.sub(r"\b[KNSP]\b", place, f"({row})"))
        text = f"INSERT INTO fuzzed ({columns}) VALUES {', '.join(written)} {rest}"
        return [
            parse("", text, []),
            bind("", [] if is_literal else cells),
            message(b"E", bytes(5)),
        ]

    def page(self) -> list[bytes]:
        dice = self.dice
        kind = dice.random()
        if kind < 0.05:
            return [query("SELECT count(*), sum(id), sum(n) FROM fuzzed")]
        if kind < 0.08:
            return [query(f"DELETE FROM fuzzed WHERE id = {self.start + self.step}")]
        if kind < 0.11:
            self.form = dice.choice(self.forms)
        if kind < 0.16:
            return [
                query("SAVEPOINT s"),
                query("INSERT INTO fuzzed (id) VALUES ('x')"),
                query("ROLLBACK TO s"),
                # Stowage refuses to return to it once another write has succeeded.
                query("RELEASE s"),
            ]
        each = dice.choice([1, 1, 1, 2])
        executions = [self.insert(each) for _ in range(dice.choice([1, 2, 6]))]
        return [*(sent for own in executions for sent in own), message(b"S")]

    def pages(self, count: int) -> list[list[bytes]]:
        """The first INSERT is long enough for those after it to be held."""
        return [
            [query("BEGIN"), *self.insert(16, is_safe=True), message(b"S")],
            *(self.page() for _ in range(count)),
            [query(self.dice.choice(["COMMIT"] * 7 + ["ROLLBACK"]))],
        ]


def without_acknowledgements(replies: list[str]) -> list[str]:
    """PostgreSQL refuses at Bind the bad values that Stowage refuses at Execute."""
    error = next(
        (at for at, reply in enumerate(replies) if reply.startswith("C")), len(replies)
    )
    start = error
    while (
        error < len(replies)
        and start > 0
        and replies[start - 1] in ("b'1'", "b'2'", "b'n'")
    ):
        start -= 1
    return replies[:start] + replies[error:]


def create(clients: list[Client], columns: str, rows: int = 31) -> None:
    for client in clients:
        replies = client.send(
            [
                query("DROP TABLE IF EXISTS fuzzed"),
                query(f"CREATE TABLE fuzzed ({columns})"),
                query(
                    "INSERT INTO fuzzed (id, n, s, p) SELECT 2 * i, 14 + i, chr(97 + i % 3), i"
                    f" FROM generate_series(0, {rows - 1}) i"
                ),
            ]
        )
        assert f"INSERT 0 {rows}" in replies[-2], replies


def compare(seed: int, ours: Client, reference: Client) -> None:
    dice = random.Random(seed)
    columns = dice.choice(TABLES)
    create([ours, reference], columns)
    for _ in range(4):
        messages = batch(
            dice, columns, dice.choice([2, 8, 25]), dice.choice([0, 0, 0.1])
        )
        actual, expected = (
            without_acknowledgements(it.send(messages)) for it in (ours, reference)
        )
        assert actual == expected, f"seed {seed}: {messages}\n{actual}\n{expected}"
        assert ours.rows() == reference.rows(), (
            f"seed {seed}: other rows after {messages}"
        )


def compare_series(seed: int, ours: Client, reference: Client) -> None:
    dice = random.Random(seed)
    columns = dice.choice(SERIES_TABLES)
    create([ours, reference], columns, dice.choice([0, 31]))
    for _ in range(2):
        pages = Series(dice, columns, dice.choice([0, 0, 0.02])).pages(10)
        for page in pages:
            actual, expected = (
                without_acknowledgements(it.send(page)) for it in (ours, reference)
            )
            assert actual == expected, (
                f"seed {seed}: {page} of {pages}\n{actual}\n{expected}"
            )
        assert ours.rows() == reference.rows(), f"seed {seed}: other rows after {pages}"


def send_anew(url: str, key: list[bytes], messages: list[bytes]) -> list[str]:
    client = Client(url)
    client.send(key)
    replies = client.send(messages)
    client.cut([])
    return replies


def cut_after_each_message(
    seed: int, url: str, ours: Client, reference: Client, is_series: bool
) -> None:
    """A batch that is sent again under its key has the replies and the rows of one sending."""
    dice = random.Random(seed)
    columns = dice.choice(SERIES_TABLES if is_series else TABLES)
    create([ours, reference], columns)
    for sent in range(5 if is_series else 1, 20):
        if is_series:
            series = Series(dice, columns, 0)
            series.start = series.step * sent * 1000
            messages = [it for page in series.pages(2) for it in page]
        else:
            messages = batch(dice, columns, 4, 0)
        expected = reference.send(messages)
        errors = sum(reply.startswith("C") for reply in expected)
        if errors > messages.count(query("ROLLBACK TO s")):
            continue
        key = [query(f"SET job_key = '{uuid.uuid4()}'")]
        first = Client(url)
        first.send(key)
        # Some cuts fall after the COMMIT, or just before it.
        first.cut(messages[: len(messages) - sent % 2 if sent > 17 else sent])
        actual = send_anew(url, key, messages)
        if "C40003" in actual:
            # The first sending was slower to claim the key, so the outcome is unknown.
            actual = send_anew(url, key, messages)
        assert actual == expected, (
            f"seed {seed}, cut after {sent}: {messages}\n{actual}\n{expected}"
        )
        assert ours.rows() == reference.rows(), (
            f"seed {seed}, cut after {sent}: other rows"
        )


def main() -> None:
    url, reference_url, first, count = (
        sys.argv[1],
        sys.argv[2],
        int(sys.argv[3]),
        int(sys.argv[4]),
    )
    ours, reference = Client(url), Client(reference_url)
    for seed in range(first, first + count):
        compare(seed, ours, reference)
        compare_series(seed, ours, reference)
        if (seed - first) % 20 == 0:
            for is_series in (False, True):
                cut_after_each_message(seed, url, ours, reference, is_series)
    for client in (ours, reference):
        client.send([query("DROP TABLE fuzzed")])


main()
