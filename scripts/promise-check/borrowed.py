"""What the check takes from the reproductions of bugs: a small S3 server and a temporary PostgreSQL."""
import os
import sys

sys.path.append(os.path.join(os.path.dirname(__file__), '../bugs'))
from _files import S3
from harness import postgres

__all__ = ['S3', 'postgres']
