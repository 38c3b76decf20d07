"""The single machines whose answers are right."""
import contextlib
import hashlib
import io
import re
import sqlite3

import psycopg2

from borrowed import postgres
from history import digest


class Refused(Exception):
    """PostgreSQL failed a statement, with this code."""


class Sqlite:
    def __init__(self, setup):
        self.database, self.answers = sqlite3.connect(':memory:', isolation_level=None), {}
        self.database.execute("ATTACH ':memory:' AS yard")
        self.database.execute('CREATE TABLE numbers (i INTEGER PRIMARY KEY)')
        self.database.create_function('md5', 1, lambda text: hashlib.md5(text.encode()).hexdigest())
        self.highest = 0
        self.apply(setup)

    def _series(self, match):
        if int(match[2]) > self.highest:
            self.database.executemany('INSERT INTO numbers VALUES (?)', ((i,) for i in range(self.highest + 1, int(match[2]) + 1)))
            self.highest = int(match[2])
        return f'(SELECT i FROM numbers WHERE i BETWEEN {match[1]} AND {match[2]}) g'

    def apply(self, statements):
        """Returns how many rows they changed."""
        statements = [re.sub(r'generate_series\((\d+), (\d+)\) g\(i\)', self._series, sql) for sql in statements]
        self.answers, before = {}, self.database.total_changes
        for sql in statements:
            self.database.execute(sql)
            if sql.startswith('CREATE TABLE l '):
                self.database.execute('CREATE INDEX l_oid ON l (oid)')
        return self.database.total_changes - before

    def gives(self, read):
        sql, ordered = read.facts.get('twin') or read.facts['sql'], read.facts['ordered']
        if sql not in self.answers:
            try:
                cursor = self.database.execute(sql)
                self.answers[sql] = digest(cursor.fetchall(), ordered), [column[0] for column in cursor.description]
            except sqlite3.OperationalError as error:
                if 'no such' not in str(error):
                    raise
                self.answers[sql] = None
        if read.code or not self.answers[sql]:
            return bool(read.code) and not self.answers[sql]
        rows, columns = self.answers[sql]
        names = next((step['columns'] for step in read.sending['steps'] if 'columns' in step), None)
        return rows == read.sending['in_order' if ordered else 'any_order'] and (names == columns or not read.facts['sql'].startswith('SELECT *'))


class Postgres:
    def __init__(self, url, setup):
        self.connection = psycopg2.connect(url, client_encoding='UTF8')
        as_sent = psycopg2.extensions.new_type(tuple(psycopg2.extensions.string_types), 'AS_SENT', lambda value, _: value)
        psycopg2.extensions.register_type(as_sent, self.connection)
        self.cursor = self.connection.cursor()
        self.apply(setup)

    def apply(self, statements, keep=True):
        """They are one transaction. A COPY comes with its data. Returns how many rows the last changed."""
        self.answers = {}
        try:
            for sql in statements:
                self.cursor.execute(sql) if isinstance(sql, str) else self.cursor.copy_expert(sql[0], io.StringIO(sql[1], newline=''))
            if keep:
                self.connection.commit()
            return self.cursor.rowcount
        except psycopg2.Error as error:
            raise Refused(error.pgcode) from None
        finally:
            self.connection.rollback()

    def gives(self, read):
        sql, ordered = read.facts.get('twin') or read.facts['sql'], read.facts['ordered']
        if sql not in self.answers:
            try:
                if sql.startswith('COPY'):
                    self.cursor.copy_expert(sql, text := io.StringIO(newline=''))
                    self.answers[sql] = digest([[line] for line in text.getvalue().split('\n')], ordered)
                else:
                    self.cursor.execute(sql)
                    self.answers[sql] = digest(self.cursor.fetchall(), ordered)
            except psycopg2.Error as error:
                self.answers[sql] = error.pgcode
            self.connection.rollback()
        return self.answers[sql] == (read.code or read.sending['in_order' if ordered else 'any_order'])


@contextlib.contextmanager
def model_of(setup):
    if setup.get('engine') != 'postgres':
        yield Sqlite(setup['twin'])
        return
    with postgres() as url:
        yield Postgres(url, setup['twin'])
