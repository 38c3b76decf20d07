"""Refusal: a write to Iceberg failed if its OAuth2 token expired as it committed, although its credentials could get another.

Promise: docs/iceberg.md: a REST catalog is reached with OAuth2 client credentials, and a job appends its rows once.
Cause: IcebergPublication.publish gave up at the first 401.
"""
import json
from collections.abc import Callable

from _lake import Reply, error, rest_catalog
from harness import cluster, expect, expect_equal, main


def reproduce() -> None:
    with cluster() as c, rest_catalog(f'{c.scratch}/lake') as catalog:
        s, faults, issued, valid = c.session(), [], [], set()

        def guard(method: str, path: str, forward: Callable[[], Reply]) -> Reply:
            if path.endswith('/oauth/tokens'):
                issued.append(f'secret-{len(issued)}')
                valid.add(f'Bearer {issued[-1]}')
                return 200, {}, json.dumps({'access_token': issued[-1], 'token_type': 'bearer', 'expires_in': 3600}).encode()
            if method == 'POST' and not path.endswith('/tables') and faults:
                valid.clear()
                if faults.pop() == 'after a lost answer':
                    forward()
                    return error(504, 'GatewayTimeout')
            return forward() if catalog.request.headers.get('Authorization') in valid else error(401, 'NotAuthorizedException')
        catalog.around = guard
        catalog.create_location(s, options=", catalog_credential 'id:secret'")
        for table, fault in (('t', 'before the commit'), ('u', 'after a lost answer')):
            for write in (f'CREATE TABLE lake.n.{table} AS SELECT 1 AS k', f'INSERT INTO lake.n.{table} VALUES (2)'):
                faults[:] = [fault]
                expect_equal(f'{write} succeeds if its token expires {fault}', s.outcome(write), None)
            expect_equal('each has added its row once', s.outcome(f'SELECT k FROM lake.n.{table} ORDER BY k'), [(1,), (2,)])
        faults[:] = ['before the commit'] * 100
        outcome = str(s.outcome('INSERT INTO lake.n.u VALUES (3)'))
        expect('a catalog that refuses every token fails the job, and no secret is shown', outcome.startswith('58030') and 'secret' not in outcome, outcome)


main(reproduce)
