# Open: rank 3.
"""Broken promise: if a join is wrongly expected to return over a billion rows, an early aggregate that merges nothing makes the job shuffle more than the naive plan.

Promise: the brief, "Bytes shuffled never exceed what the naive always-repartition plan would move for the same job" (P38).
Cause: TransformedPlanGuard does not give way to a plain plan that might take hours, and judges that by the first estimates.
Possible fix: estimate the plain plan again from the inputs that have been counted.
"""
import harness

QUERY = ('SELECT customer, sum(kg), min(kg), max(kg), count(*) FROM weighings JOIN parcels USING (pallet) '
         "WHERE note NOT LIKE '%trial%' GROUP BY customer")


def shuffled(session: harness.Session, planner: str, transformations: str) -> int:
    session.run(f'SET planner = {planner}', f'SET transformations = {transformations}', QUERY)
    return session.rows('SELECT shuffled_bytes FROM system.jobs WHERE sql_text = %s ORDER BY id DESC LIMIT 1', [QUERY])[0][0]


def reproduce() -> None:
    with harness.cluster(workers=4, layout_budget=0) as cluster:
        session = cluster.session()
        session.run('CREATE TABLE weighings PARTITIONED BY HASH (id) AS SELECT i AS id, i % 50 AS pallet, i % 97 AS kg, '
                    "CASE WHEN i < 50 THEN 'final' ELSE 'trial ' || i END AS note FROM generate_series(0, 999999) g(i)",
                    'CREATE TABLE parcels PARTITIONED BY HASH (barcode) AS SELECT 7 * i AS barcode, i % 50 AS pallet, i AS customer '
                    'FROM generate_series(0, 99999) g(i)')
        naive = shuffled(session, 'naive', 'off')
        for what, transformations in ('control: without transformations', 'off'), ('with default settings', 'on'):
            moved = shuffled(session, 'aware', transformations)
            harness.expect(f'{what}, the job shuffles no more than the naive plan', moved <= naive, f'{moved:,} bytes against {naive:,}')


if __name__ == '__main__':
    harness.main(reproduce)
