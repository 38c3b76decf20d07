"""What Stowage can do, and the SQL of a model's contract."""

import re
from dataclasses import dataclass, replace
from typing import Any

from dbt.adapters.base import AdapterConfig, Column, ConstraintSupport, available
from dbt.adapters.sql import SQLAdapter
from dbt_common.contracts.constraints import ConstraintType
from dbt_common.exceptions import CompilationError

from .connections import StowageConnectionManager

# A cast to such a type would cut a longer text off, where storing it is an error.
LIMITED_TEXT = re.compile(r"(?:varchar|char|character|character varying)\s*\((\d+)\)", re.IGNORECASE)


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
        return bool(self.dtype == "text" or self.dtype.startswith("character"))

    def is_numeric(self) -> bool:
        return bool(self.dtype.startswith("numeric"))

    def can_expand_to(self, other_column: Column) -> bool:
        own, other = (LIMITED_TEXT.fullmatch(it.dtype) for it in (self, other_column))
        return bool(own and other_column.is_string() and (not other or int(other[1]) > int(own[1])))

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

    @available  # type: ignore[untyped-decorator]
    def contracted_columns(self, model: dict[str, Any]) -> str:
        """A select list that gives the query's columns the contract's order and types."""
        return ", ".join(
            name if LIMITED_TEXT.fullmatch(column["data_type"]) else f"cast({name} as {column['data_type']}) as {name}"
            for name, column in self._columns_of(model).items()
        )

    @available  # type: ignore[untyped-decorator]
    def contracted_constraints(self, model: dict[str, Any]) -> list[tuple[str | None, str]]:
        """The name, if it has one, and the definition of each constraint that is enforced.

        NOT NULL and a text's length become CHECKs, which outlast a replacement of the table.
        """
        declared: list[dict[str, Any]] = []
        for name, column in self._columns_of(model).items():
            if limit := LIMITED_TEXT.fullmatch(column["data_type"]):
                declared.append({"type": "check", "expression": f"char_length({name}) <= {limit[1]}"})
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

    def _columns_of(self, model: dict[str, Any]) -> dict[str, dict[str, Any]]:
        return {self.quote(it["name"]) if it.get("quote") else it["name"]: it for it in model["columns"].values()}

    def _definition_of(self, constraint: Any) -> str | None:
        if constraint.type == ConstraintType.foreign_key:
            return None
        if constraint.type == ConstraintType.not_null:
            return f"check ({' and '.join(f'{name} is not null' for name in constraint.columns)})"
        return str(self.render_model_constraint(replace(constraint, name=None)))
