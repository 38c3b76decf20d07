"""What Stowage can do, and the SQL of a model's contract and grants."""

import re
from dataclasses import dataclass, replace
from typing import Any

from dbt.adapters.base import AdapterConfig, BaseRelation, Column, ConstraintSupport, available
from dbt.adapters.sql import SQLAdapter
from dbt_common.contracts.constraints import ConstraintType
from dbt_common.exceptions import CompilationError

from .connections import StowageConnectionManager

# As the catalogs spell it.
LIMITED_TEXT = re.compile(r"character(?: varying)?\((\d+)\)(?:\[\])?")
# The OIDs of CHAR and VARCHAR, and of their arrays.
TEXTS, TEXT_ARRAYS = (1042, 1043), (1014, 1015)
# The letters of an access control list.
PRIVILEGES = {"r": "select", "a": "insert", "w": "update", "d": "delete", "D": "truncate"}


@dataclass
class StowageConfig(AdapterConfig):  # type: ignore[misc]
    partitioned_by: str | None = None
    subpartitioned_by: str | None = None
    sorted_by: str | list[str] | None = None
    indexes: list[dict[str, Any]] | None = None


class StowageColumn(Column):  # type: ignore[misc]
    """Its `dtype` is the whole type, with any length or precision."""

    @property
    def data_type(self) -> str:
        return str(self.dtype)

    def is_string(self) -> bool:
        return self._has_text() and not self.dtype.endswith("[]")

    def _has_text(self) -> bool:
        return bool(self.dtype.startswith(("text", "character", "bpchar")))

    def is_numeric(self) -> bool:
        return bool(self.dtype.startswith("numeric"))

    def can_expand_to(self, other_column: "StowageColumn") -> bool:
        own, other = self.string_size(), other_column.string_size()
        is_alike = other_column._has_text() and self.is_string() == other_column.is_string()
        return bool(own and is_alike and (not other or other > own))

    def expanded_to(self, other: "StowageColumn") -> str:
        """The other's type, unless that would pad this one's values or ignore their trailing spaces."""
        if self.dtype.startswith("character varying") and other.dtype.startswith(("character(", "bpchar")):
            return self.string_type(other.string_size()) + ("" if self.is_string() else "[]")
        return other.data_type

    def string_size(self) -> int:
        limit = LIMITED_TEXT.fullmatch(self.dtype)
        return int(limit[1]) if limit else 0

    @classmethod
    def string_type(cls, size: int) -> str:
        return f"character varying({size})" if size else "text"


class StowageAdapter(SQLAdapter):  # type: ignore[misc]
    ConnectionManager = StowageConnectionManager
    Column = StowageColumn
    AdapterSpecificConfigs = StowageConfig

    CONSTRAINT_SUPPORT = {
        ConstraintType.check: ConstraintSupport.ENFORCED,
        ConstraintType.not_null: ConstraintSupport.ENFORCED,
        ConstraintType.unique: ConstraintSupport.ENFORCED,
        ConstraintType.primary_key: ConstraintSupport.ENFORCED,
        ConstraintType.foreign_key: ConstraintSupport.NOT_ENFORCED,
    }

    @classmethod
    def date_function(cls) -> str:
        return "now()"

    def valid_incremental_strategies(self) -> list[str]:
        return ["append", "delete+insert", "merge", "microbatch"]

    def timestamp_add_sql(self, add_to: str, number: int = 1, interval: str = "hour") -> str:
        return f"{add_to} + interval '{number} {interval}'"

    def drop_relation(self, relation: BaseRelation) -> None:
        with self.connections.turn_at_dependents():
            super().drop_relation(relation)

    def expand_column_types(self, goal: BaseRelation, current: BaseRelation) -> None:
        wanted = {column.name: column for column in self.get_columns_in_relation(goal)}
        for column in self.get_columns_in_relation(current):
            if column.name in wanted and column.can_expand_to(wanted[column.name]):
                self.alter_column_type(current, column.name, column.expanded_to(wanted[column.name]))

    @available  # type: ignore[untyped-decorator]
    def with_default_grants(self, configured: dict[str, list[str]], defaults: list[str]) -> dict[str, list[str]]:
        """Adds default privileges such as `bob=ar/ann` to a model's grants. It is never empty, which dbt would pass over."""
        grants: dict[str, list[str]] = {"select": []}
        for privilege, grantees in configured.items():
            grants.setdefault(privilege.lower(), []).extend(grantees)
        for item in defaults:
            parts = re.fullmatch(r"(.*)=(\w*)/(.*)", item)
            if parts and parts[1] != parts[3]:
                for letter in parts[2]:
                    grants.setdefault(PRIVILEGES[letter], []).append(parts[1] or "public")
        return grants

    @available  # type: ignore[untyped-decorator]
    def contracted_columns(self, model: dict[str, Any]) -> str:
        """A select list that gives the query's columns the contract's order and types."""
        limited = self._length_checks(model)
        return ", ".join(
            name if name in limited else f"cast({name} as {column['data_type']}) as {name}"
            for name, column in self._columns_of(model).items()
        )

    @available  # type: ignore[untyped-decorator]
    def contracted_constraints(self, model: dict[str, Any]) -> list[tuple[str | None, str]]:
        """The name, if it has one, and the definition of each constraint that is enforced.

        NOT NULL and a text's length become CHECKs, which outlast a replacement of the table.
        """
        declared: list[dict[str, Any]] = []
        lengths = self._length_checks(model)
        for name, column in self._columns_of(model).items():
            if name in lengths:
                declared.append({"type": "check", "expression": lengths[name]})
            for constraint in column.get("constraints") or []:
                if constraint["type"] == "custom":
                    raise CompilationError(f"declare the custom constraint of {name} for the whole model")
                declared.append({**constraint, "columns": [name]})
        parsed = map(self._parse_model_constraint, declared + (model.get("constraints") or []))
        return [
            (constraint.name, definition)
            for constraint in parsed
            if (definition := self.process_parsed_constraint(constraint, self._definition_of))
        ]

    def _length_checks(self, model: dict[str, Any]) -> dict[str, str]:
        """A condition for each column of the contract whose texts have a length, since a cast would cut longer ones off.

        The database says which those are, because a type has many spellings.
        """
        types = {name: column["data_type"] for name, column in self._columns_of(model).items()}
        _, cursor = self.connections.add_select_query("select " + ", ".join(f"cast(null as {it})" for it in types.values()))
        checks = {}
        for (name, declared), found in zip(types.items(), cursor.description, strict=True):
            if found.type_code in TEXTS and found.internal_size > 0:
                checks[name] = f"char_length({name}) <= {found.internal_size}"
            elif found.type_code in TEXT_ARRAYS and found.internal_size > 0:
                checks[name] = f"cast(cast({name} as {declared}) as bpchar[]) = cast({name} as bpchar[])"
        return checks

    def _columns_of(self, model: dict[str, Any]) -> dict[str, dict[str, Any]]:
        return {self.quote(it["name"]) if it.get("quote") else it["name"]: it for it in model["columns"].values()}

    def _definition_of(self, constraint: Any) -> str | None:
        if constraint.type == ConstraintType.foreign_key:
            return None
        if constraint.type == ConstraintType.not_null:
            return f"check ({' and '.join(f'{name} is not null' for name in constraint.columns)})"
        return str(self.render_model_constraint(replace(constraint, name=None)))
