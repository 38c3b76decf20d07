# Open: rank 3.
"""Broken promise: `system.audit` drops the last character of a held INSERT without parameters, as in `VALUES (17, 1`.

Promise: docs/audit.md: `sql_text` has "the first 4,096 characters", and held INSERTs are recorded "with the first one's text".
Cause: JobSubmissionCodec.of marks the job of held rows as abridged, so that no other coordinator runs it. JobSubmission.abridgedTo does so only if it has something to cut.
Possible fix: mark it without cutting its text.
"""
from _session import column
from harness import cluster, expect_equal, main


def reproduce() -> None:
    with cluster(workers=2) as c:
        s = c.session()
        inserts = [f'INSERT INTO t VALUES ({k}, 1)' for k in range(1, 21)]
        s.run('CREATE TABLE t (k INT, v INT)', 'BEGIN', *inserts, 'COMMIT')
        assert s.rows('SELECT count(*) FROM t') == [(len(inserts),)]
        recorded = column(s, "SELECT sql_text FROM system.audit WHERE action = 'write' AND sql_text LIKE 'INSERT%'")
        assert isinstance(recorded, list) and 1 < len(recorded) < len(inserts), f'some INSERTs should be held: {recorded}'
        expect_equal('the audit has no text that was not sent', [text for text in recorded if text not in inserts], [])


main(reproduce)
