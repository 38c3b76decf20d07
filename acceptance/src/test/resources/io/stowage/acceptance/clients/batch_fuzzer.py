"""Sends random batches to Stowage and to PostgreSQL, and compares every reply and the rows.

Arguments: Stowage's URL, PostgreSQL's URL, the first seed, the number of seeds.
The first seed, and every twentieth, also cuts the connection after each message of a keyed batch.
"""

import os
import random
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
    bad: dict[str, list[Cell]] = {
        "k": [None, "x"],
        "n": ["13", "0", "x"],
        "s": [None, "long"],
        "p": ["x", "1e4"],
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
            cells[spoiled] = dice.choice(bad[letters[spoiled]])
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


def create(clients: list[Client], dice: random.Random) -> str:
    columns = dice.choice(TABLES)
    for client in clients:
        replies = client.send(
            [
                query("DROP TABLE IF EXISTS fuzzed"),
                query(f"CREATE TABLE fuzzed ({columns})"),
                query(
                    "INSERT INTO fuzzed (id, n, s, p) SELECT 2 * i, 14 + i, chr(97 + i % 3), i"
                    " FROM generate_series(0, 30) i"
                ),
            ]
        )
        assert "INSERT 0 31" in replies[-2], replies
    return columns


def compare(seed: int, ours: Client, reference: Client) -> None:
    dice = random.Random(seed)
    columns = create([ours, reference], dice)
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


def send_anew(url: str, key: list[bytes], messages: list[bytes]) -> list[str]:
    client = Client(url)
    client.send(key)
    replies = client.send(messages)
    client.cut([])
    return replies


def cut_after_each_message(
    seed: int, url: str, ours: Client, reference: Client
) -> None:
    """A batch that is sent again under its key has the replies and the rows of one sending."""
    dice = random.Random(seed)
    columns = create([ours, reference], dice)
    for sent in range(1, 20):
        messages = batch(dice, columns, 4, 0)
        expected = reference.send(messages)
        if any(reply.startswith("C") for reply in expected):
            continue
        key = [query(f"SET job_key = '{uuid.uuid4()}'")]
        first = Client(url)
        first.send(key)
        first.cut(messages[:sent])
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
        if (seed - first) % 20 == 0:
            cut_after_each_message(seed, url, ours, reference)
    for client in (ours, reference):
        client.send([query("DROP TABLE fuzzed")])


main()
