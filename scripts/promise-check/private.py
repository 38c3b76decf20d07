"""What must stay out of others' reach: erased values, and the shared names of a cluster that nobody has opened."""
import contextlib
import glob
import time
from pathlib import Path
from typing import Any

from client import PASSWORD, Client, step
from service import Unread
from workloads import keyed, series


class Erased(Unread):
    """Each table has three random words. One is deleted, one is in a dropped column, and one stays, to show that the search finds them."""
    name, pause, PATIENCE = 'erased', 6, 90

    def __init__(self) -> None:
        self.tables: dict[str, list[str]] = {}

    def write_one(self, client: Client) -> None:
        table, words = f'erased{next(client.history.ids)}', [client.random.randbytes(12).hex() for _ in range(3)]
        deleted, dropped, kept = (f"decode('{word}', 'hex')" for word in words)
        statements = [f'CREATE TABLE {table} UNPARTITIONED PARTITIONS 1 AS SELECT i AS id, CASE i WHEN 1 THEN {deleted} WHEN 2 THEN {kept} END AS a, '
                      f'CASE i WHEN 2 THEN {dropped} END AS b FROM {series(1, 100)}',
                      *client.random.sample([f'DELETE FROM {table} WHERE id = 1', f'ALTER TABLE {table} DROP COLUMN b'], 2), f'ALTER TABLE {table} COMPACT']
        for sql in statements:
            op = next(client.history.ids)
            if client.write(op, keyed(f'k{op}', sql), f'k{op}', object=self.name, form='erasure'):
                return
        self.tables[table] = words

    def search(self, folder: str) -> dict[str, Any]:
        """Waits for the workers to delete the old files, and returns what they then hold."""
        deadline = time.monotonic() + self.PATIENCE
        while True:
            left, kept = [], set()
            for path in glob.glob(f'{folder}/worker[0-9]/**/files/**', recursive=True):
                with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                    stored = Path(path).read_bytes()
                    for table, words in self.tables.items():
                        deleted, dropped, stays = (bytes.fromhex(word) in stored for word in words)
                        left += [[table, path]] * (deleted or dropped)
                        kept |= {table} if stays else set()
            if not left or time.monotonic() > deadline:
                return {'tables': len(self.tables), 'left': left, 'found': len(kept)}
            time.sleep(3)


class Closed(Unread):
    """A new user can work in his own schema, and can neither take nor hide a shared name."""
    name, pause, writer = 'closed', 2, 'joe'
    # The other workloads share `public`, so their two users get the rights that an open cluster gives to all.
    ADMIN_SETUP = ('DROP SCHEMA ann', 'DROP SCHEMA eve', 'GRANT CREATE ON SCHEMA public TO ann, eve', 'GRANT CREATE ON DATABASE stowage TO ann, eve',
                   f"CREATE USER joe PASSWORD '{PASSWORD}'", 'CREATE TABLE joe.mine AS SELECT 1 AS n', 'ALTER TABLE joe.mine OWNER TO joe')
    FORBIDDEN = ('CREATE TABLE public.taken (n int)', 'CREATE TABLE public.taken AS SELECT 1 AS n', 'CREATE VIEW public.taken AS SELECT 1 AS n', 'CREATE SCHEMA taken',
                 'ALTER TABLE mine SET SCHEMA public', 'CREATE OR REPLACE TABLE base AS SELECT 1 AS n', 'BEGIN; ALTER TABLE mine SET SCHEMA public; COMMIT')

    def write_one(self, client: Client) -> None:
        op = next(client.history.ids)
        client.write(op, keyed(f'k{op}', f'CREATE OR REPLACE TABLE mine AS SELECT {op} AS n'), f'k{op}', object=self.name, form='own table', user='joe')
        sql = client.random.choice(self.FORBIDDEN)
        client.send(client.begin('other', sql=sql, object=self.name, intrudes=True, forbidden='P84'), [step(sql)])
