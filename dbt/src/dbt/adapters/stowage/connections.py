"""A profile's settings, and the connections that are made from them."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

import psycopg2
from dbt.adapters.contracts.connection import AdapterResponse, Connection, Credentials
from dbt.adapters.events.logging import AdapterLogger
from dbt.adapters.sql import SQLConnectionManager
from dbt_common.exceptions import DbtDatabaseError
from psycopg2.extensions import TRANSACTION_STATUS_IDLE, string_types


@dataclass
class StowageCredentials(Credentials):  # type: ignore[misc]
    """These have the names that dbt-postgres gives them. `host` may list several coordinators."""

    host: str = "localhost"
    port: int = 5432
    user: str = ""
    password: str | None = None
    role: str | None = None
    search_path: str | None = None
    sslmode: str | None = None
    sslrootcert: str | None = None
    connect_timeout: int = 10
    retries: int = 3

    _ALIASES = {"dbname": "database", "pass": "password"}

    @property
    def type(self) -> str:
        return "stowage"

    @property
    def unique_field(self) -> str:
        return self.host

    def _connection_keys(self) -> tuple[str, ...]:
        return ("host", "port", "user", "database", "schema", "role", "search_path", "sslmode")


class StowageConnectionManager(SQLConnectionManager):  # type: ignore[misc]
    """Connections are in autocommit, since dbt sends BEGIN and COMMIT itself."""

    TYPE = "stowage"

    _turn = threading.Lock()
    _thread_in_turn: int | None = None

    @contextmanager
    def turn_at_dependents(self) -> Iterator[None]:
        """For a DROP ... CASCADE. No other thread gets a turn until this one's transaction has ended.

        Stowage locks nothing, so of two transactions that drop the same dependent view, one would fail with 40001.
        """
        if self._thread_in_turn != threading.get_ident():
            self._turn.acquire()
            self._thread_in_turn = threading.get_ident()
        try:
            yield
        finally:
            if not self.get_thread_connection().transaction_open:
                self._end_turn()

    def _end_turn(self) -> None:
        if self._thread_in_turn == threading.get_ident():
            self._thread_in_turn = None
            self._turn.release()

    def commit(self) -> Connection:
        try:
            return super().commit()
        finally:
            self._end_turn()

    def release(self) -> None:
        try:
            super().release()
        finally:
            self._end_turn()

    @classmethod
    def open(cls, connection: Connection) -> Connection:
        if connection.state == "open":
            return connection
        return cls.retry_connection(
            connection,
            connect=lambda: connect(connection.credentials),
            logger=AdapterLogger("Stowage"),
            retry_limit=connection.credentials.retries,
            retryable_exceptions=[psycopg2.OperationalError],
        )

    @contextmanager
    def exception_handler(self, sql: str) -> Iterator[None]:
        try:
            yield
        except psycopg2.Error as error:
            self.rollback_if_open()
            raise DbtDatabaseError(str(error).strip()) from error

    @classmethod
    def _rollback_handle(cls, connection: Connection) -> None:
        handle = connection.handle
        if not handle.closed and handle.get_transaction_status() != TRANSACTION_STATUS_IDLE:
            with handle.cursor() as cursor:
                cursor.execute("ROLLBACK")

    def cancel(self, connection: Connection) -> None:
        connection.handle.cancel()

    @classmethod
    def get_response(cls, cursor: Any) -> AdapterResponse:
        tag = cursor.statusmessage or ""
        code = " ".join(word for word in tag.split() if not word.isdigit())
        return AdapterResponse(_message=tag, code=code, rows_affected=cursor.rowcount)

    @classmethod
    def data_type_code_to_name(cls, type_code: int) -> str:
        known = string_types.get(type_code)
        return str(known.name) if known else f"the type with OID {type_code}"


def connect(profile: StowageCredentials) -> Any:
    handle = psycopg2.connect(
        host=profile.host,
        port=profile.port,
        dbname=profile.database,
        user=profile.user,
        password=profile.password,
        sslmode=profile.sslmode,
        sslrootcert=profile.sslrootcert,
        connect_timeout=profile.connect_timeout,
        application_name="dbt",
    )
    handle.autocommit = True
    with handle.cursor() as cursor:
        for name, value in (("role", profile.role), ("search_path", profile.search_path)):
            if value:
                cursor.execute("SELECT set_config(%s, %s, false)", (name, value))
    return handle
