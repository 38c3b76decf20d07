# Open: rank 2.
"""Security: a user who has run a night can give a new job that night's `now()`, and so read rows that a view has hidden by the time since.

Promise: P84, a view's reader learns nothing of the rows that it hides.
Cause: StepMoments gives any step of a user's the clock of the earlier step that the setting job_repeats names. A mend needs that for the steps that it replays.
Possible fix: evaluate another owner's view at the present, or let only a step's recorded text have its clock.
"""
import time

import harness
from _security import PASSWORD, users
from _session import script

NIGHT = """UPDATE mine SET k = k + (SELECT max(k) FROM rise_${DAY});
INSERT INTO seen SELECT price FROM open_offers, mine;"""


def reproduce() -> None:
    with harness.cluster(workers=2) as c:
        admin = c.session()
        ann, = users(c, 'ann')
        admin.run('CREATE TABLE offers (price int, ends_at timestamptz)', "INSERT INTO offers VALUES (1, '2999-01-01')",
                  'CREATE VIEW open_offers AS SELECT price FROM offers WHERE ends_at > now()', 'GRANT SELECT ON open_offers TO ann')
        ann.run('CREATE TABLE mine AS SELECT 0 AS k', *(f'CREATE TABLE rise_{day} AS SELECT 1 AS k' for day in ('monday', 'tuesday')), 'CREATE TABLE seen (price int)')

        def run(night: str) -> None:
            c.stowage('run', '--night', night, '--param', f'DAY={night}', '--url', c.url(user='ann', password=PASSWORD), script(c, 'night.sql', NIGHT))

        run('monday')
        run('tuesday')
        admin.run('INSERT INTO offers VALUES (2, now())')
        time.sleep(1)
        harness.expect_equal('control: the view hides the offer that has ended', ann.rows('TABLE open_offers'), [(1,)])
        ann.run('UPDATE rise_monday SET k = 2')
        run('monday')
        harness.expect_equal('so it does from a mend', ann.rows('SELECT DISTINCT price FROM seen'), [(1,)])


harness.main(reproduce)
