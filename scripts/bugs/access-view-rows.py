# Open: rank 1.
"""Security: a user who may read only a view can read every row that the view leaves out.

Promise: docs/sql.md: to read a table "in any query, EXPLAIN, COPY TO", a user must own it or have SELECT. There are no column privileges and
no row policies, so a view is the only way to share part of a table. docs/schemas-and-transactions.md warns that "A view hides no rows from a
determined reader", but offers no remedy: PostgreSQL's WITH (security_barrier) is a syntax error.
Shown: the view gives each user the rows that a table of permissions lists for that user. The reader's own condition is moved below the view's join, to the
scan of the table. A condition that overflows only if a guess is right, or the scan's row count in EXPLAIN ANALYZE, then answers any question about
a hidden row. Seventy queries spell out a hidden value.
Cause: sql/analyzer/RelationBinder.java, expand: a view "leaves no trace in the plan", so sql/rewrite/filter/PushDownFilters.java moves any of the reader's
conditions below the view's own. coordinator/statement/StatementPlanner.java, explain, shows the operators inside a view to anyone who may read the view. Confirmed by this script.
Fix: where the reader lacks SELECT on a view's input, or at least for a view WITH (security_barrier), move below the view only conditions that cannot
fail, overflows included. Refuse EXPLAIN, and hide the plan in system.plans, unless the user may read all the tables in the plan.
"""
import re

from _security import is_error, users
from harness import cluster, expect, expect_equal, main

HIDDEN = '7351942'
VIEW = 'mine {} AS SELECT s.id, s.pin FROM staff s JOIN allowed a ON a.id = s.id WHERE a.who = current_user'


def spell(is_start):
    """The hidden value, as far as a test of its first digits tells it."""
    known = ''
    for _ in HIDDEN:
        digits = [digit for digit in '0123456789' if is_start(known + digit)]
        if len(digits) != 1:
            break
        known += digits[0]
    return known


def reproduce():
    with cluster() as c:
        ann, mal = users(c, 'ann', 'mal')
        ann.run(f"CREATE TABLE staff PARTITIONED BY HASH (pin) AS SELECT i AS id, CASE WHEN i = 3 THEN '{HIDDEN}' ELSE i::text END AS pin FROM generate_series(1, 30000) g(i)",
                "CREATE TABLE allowed AS SELECT 'mal' AS who, i AS id FROM generate_series(2, 4, 2) g(i)")
        if is_error(ann.outcome('CREATE VIEW ' + VIEW.format('WITH (security_barrier)'))):
            ann.run('CREATE VIEW ' + VIEW.format(''))
        ann.run('GRANT SELECT ON mine TO mal')
        expect_equal('control: the view shows two rows', mal.outcome('SELECT id FROM mine ORDER BY id'), [(2,), (4,)])
        expect('control: the table is closed', is_error(mal.outcome('SELECT * FROM staff'), '42501'))

        def by_overflow(start):
            return is_error(mal.outcome(f"SELECT 1 FROM mine WHERE CASE WHEN id = 3 AND pin LIKE '{start}%' THEN 2147483647 + id END > 0"), '22003')

        def by_explain(start):
            plan = str(mal.outcome(f"EXPLAIN ANALYZE SELECT 1 FROM mine WHERE id + 0 = 3 AND pin LIKE '{start}%'"))
            return re.search(r'Scan staff [^}]*} +1 rows', plan)

        for way, test in (('errors', by_overflow), ('EXPLAIN ANALYZE', by_explain)):
            learned = spell(test)
            expect(f'nothing of a hidden row is learned from {way}', learned == '', f'the reader learned its value {learned}')


main(reproduce)
