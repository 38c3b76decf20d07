"""Runs dbt in this process."""

import json
import os
from pathlib import Path
from typing import Any
from urllib.parse import urlparse

os.environ.update(DO_NOT_TRACK="1", DBT_SEND_ANONYMOUS_USAGE_STATS="false")

import psycopg2
from dbt.cli.main import dbtRunner


class Target:
    """A database, and a project that is built there."""

    def __init__(self, url: str, folder: Path, settings: dict[str, Any]) -> None:
        self.folder, self.settings = folder, settings
        self.connection = psycopg2.connect(url)
        self.connection.autocommit = True
        at = urlparse(url)
        output = {"type": "stowage", "host": at.hostname, "port": at.port, "dbname": at.path[1:], "threads": 4}
        output |= {"user": at.username, "password": at.password, "schema": "mart"}
        self.write("profiles.yml", json.dumps({"freight": {"target": "it", "outputs": {"it": output}}}))
        self.rows("DROP SCHEMA IF EXISTS mart CASCADE; DROP SCHEMA IF EXISTS raw CASCADE; CREATE SCHEMA raw")
        layout = "PARTITIONED BY HASH (id) SORTED BY (id)" if settings else ""
        self.rows(f"CREATE TABLE raw.scans (id bigint, depot int, at timestamp, kg numeric(8, 2), note text) {layout}")

    def rows(self, sql: str) -> list[tuple[Any, ...]]:
        with self.connection.cursor() as cursor:
            cursor.execute(sql)
            return sorted(cursor.fetchall(), key=repr) if cursor.description else []

    def dbt(self, *words: str, **variables: Any) -> Any:
        places = ["--project-dir", str(self.folder), "--profiles-dir", str(self.folder)]
        return dbtRunner().invoke([*words, "--quiet", "--vars", json.dumps(self.settings | variables), *places])

    def write(self, name: str, text: str) -> None:
        (self.folder / name).parent.mkdir(parents=True, exist_ok=True)
        (self.folder / name).write_text(text)

    def model(self, name: str, settings: str, query: str) -> None:
        self.write(f"models/{name}.sql", f"{{{{ config({settings}) }}}} {query}")

    def build(self, day: int, *words: str) -> None:
        period = ["--event-time-start", "2024-01-01", "--event-time-end", f"2024-01-0{day + 1}"]
        outcome = self.dbt("build", *period, *words, day=day)
        assert outcome.success, outcome.exception
