"""Broken promise: a clean CSV file is refused as having subtotals if its small numbers have both signs, or a name in it has the word Total.

P255, and docs/csv.md: where nothing tells a file from a clean one, it is read as one. Release 0.6.0 loaded all of these with no option.
Whether a day's file is refused depends on its values, so a nightly load fails now and then.

The cause is in CsvTotalsRow.isTotal. A running sum of numbers with both signs meets an ordinary row sooner or later. Only hasManyTerms allows for that:
two columns that meet at once are `isDistinctive`, and `followsSums` comes from an earlier accident, after which the group starts again. A word such as
Total anywhere in a cell counts as two signs, however many other rows have the same cell, and outweighs an id and a date.
"""
import random

from harness import cluster, expect_equal, main


def moves(low):
    return 'sku,dx,dy', 5000, lambda r, _: f'A{r.randrange(99)},{r.randint(low, low + 10)},{r.randint(low, low + 10)}'


def ledger(carrier):
    return 'id,day,carrier,delta', 2000, lambda r, i: (
        f'{i + 1},2026-03-{1 + i % 28:02},{r.choice(["DHL", "UPS", carrier, "FedEx", "DPD"])},{r.randint(-20, 20)}')


def reproduce():
    with cluster() as c:
        s = c.session()
        s.run(f"CREATE LOCATION files '{c.scratch}'")
        for number, (what, (header, count, row)) in enumerate([
                ('control: numbers of one sign', moves(10)), ('control: another name', ledger('Quality Logistics')),
                ('two columns from -5 to 5', moves(-5)), ('a carrier called Total Quality Logistics', ledger('Total Quality Logistics'))]):
            refused = []
            for seed in range(20):
                r, path = random.Random(seed), f'{c.scratch}/{number}-{seed}.csv'
                with open(path, 'w') as file:
                    print(header, *(row(r, i) for i in range(count)), sep='\n', file=file)
                outcome = s.outcome(f"SELECT count(*) FROM read_csv('{path}')")
                refused += [] if outcome == [(count,)] else [outcome]
            expect_equal(f'{what}: none of 20 files is refused', (len(refused), refused[:1]), (0, []))


main(reproduce)
