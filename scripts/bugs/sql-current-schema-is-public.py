# Open: rank 2.
"""Wrong answer: in a job, current_schema() is 'public' whatever the search path is.

Promise: docs/sql.md: "a query means what it means in PostgreSQL".
Shown: after `SET search_path = staging`, `SELECT current_schema()` is 'staging', but the same call is 'public' as soon as the statement reads or writes
a table. So `CREATE TABLE mine AS SELECT ... FROM information_schema.tables WHERE table_schema = current_schema()` lists another schema's tables.
Cause: sql/.../typing/TextFunctionSignatures.java, definePlain defines it as the literal 'public'. The effect is confirmed, and the cause is read from the code.
Fix: make it a value of the session, in BindingEnvironment.sessionValue.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        s.run('CREATE TABLE public.other (k int)', 'CREATE SCHEMA staging', 'SET search_path = staging', 'CREATE TABLE t (k int)', 'INSERT INTO t VALUES (1)')
        s.control('SELECT current_schema()', 'staging')
        s.gives_or_refuses('SELECT current_schema() FROM t', 'staging')
        if s.accepts("CREATE TABLE mine AS SELECT table_name::text FROM information_schema.tables WHERE table_schema = current_schema() AND table_name <> 'mine'"):
            s.gives('SELECT * FROM mine', 't')


main(reproduce)
