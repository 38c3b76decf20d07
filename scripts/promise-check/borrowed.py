"""What the check takes from the reproductions of bugs: a small S3 server, a temporary PostgreSQL, Iceberg's library and a writer of Parquet."""
import os
import sys

sys.path.append(os.path.join(os.path.dirname(__file__), '../bugs'))
from _files import BYTE_ARRAY, INT64, S3, iceberg, parquet
from harness import postgres

__all__ = ['BYTE_ARRAY', 'INT64', 'S3', 'iceberg', 'parquet', 'postgres']
