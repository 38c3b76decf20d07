# Open: rank 3.
"""Broken promise: SET SCHEMA to a table's own schema fails, and so does DROP TABLE IF EXISTS while no schema of the search path exists.

Promise: P26, a valid statement is never told that it is at fault. In PostgreSQL both do nothing.
Cause: SchemaCommandExecutor.rename wants the new name to be free. NameResolution.existing puts a name without a current schema into pg_catalog.
"""
from harness import cluster, expect_equal, main


def reproduce():
    with cluster() as c:
        s = c.session()
        s.run('CREATE TABLE t (k int)')
        expect_equal('SET SCHEMA to the same schema', s.outcome('ALTER TABLE t SET SCHEMA public'), None)
        s.run('SET search_path = absent')
        expect_equal('DROP TABLE IF EXISTS', s.outcome('DROP TABLE IF EXISTS t'), None)
        expect_equal('the table of public is untouched', s.outcome('SELECT count(*) FROM public.t'), [(0,)])


main(reproduce)
