# Open: rank 2.
"""Security: in a cluster that was open before its upgrade, a user from that time who takes a name first gets what a colleague sends to it.

Promise: docs/guarantees.md, P84.
Cause: those users keep CREATE on public, which their programs need. See journal/bugs/access-upgraded-cluster-stays-open.md.
Until it is fixed: REVOKE CREATE ON SCHEMA public FROM PUBLIC, and ON DATABASE stowage.
"""
from _security import PASSWORD, login
from harness import cluster, expect, main


def reproduce() -> None:
    with cluster(recorded_version=5) as c:
        names = ('early_reader', 'early_writer')
        c.session().run(*(f"ALTER USER {name} PASSWORD '{PASSWORD}'" for name in names))
        taker, colleague = (login(c, name) for name in names)
        taker.outcome('CREATE TABLE shared (amount int); GRANT ALL ON shared TO PUBLIC')
        colleague.outcome('CREATE TABLE IF NOT EXISTS shared (amount int); INSERT INTO shared VALUES (777123)')
        expect('she gets none of his rows', taker.outcome('TABLE shared') != [(777123,)])


main(reproduce)
