"""The plugin that dbt loads for a profile with `type: stowage`."""

from importlib.resources import files

from dbt.adapters.base import AdapterPlugin

from .adapter import StowageAdapter
from .connections import StowageCredentials

Plugin = AdapterPlugin(
    adapter=StowageAdapter,
    credentials=StowageCredentials,
    include_path=str(files("dbt.include.stowage")),
)
