"""The queries with which pgcli starts and fills its completions."""
import sys
import urllib.parse

from pgcli.pgexecute import PGExecute

url = urllib.parse.urlparse(sys.argv[1])
executor = PGExecute(url.path[1:], url.username, url.password, url.hostname, url.port)
assert executor.search_path() == ["pg_catalog", "public"]
assert "public" in executor.schemata()
assert ("public", "parcels") in list(executor.tables())
assert ("public", "parcels", "fee", "numeric", False, None) in list(executor.table_columns())
assert "stowage" in executor.databases()
for listing in (executor.views, executor.view_columns, executor.foreignkeys, executor.functions, executor.datatypes):
    list(listing())
