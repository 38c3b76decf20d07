"""NUMERICs of mixed scales, intervals, times, JSON and padded texts, in columns whose types change. PostgreSQL is the model."""
from random import Random
from typing import Any

from workloads import Sequence, change, series

NUMBERS = ['1.5', '1.50', '-0.000', 'NaN', 'Infinity', '-Infinity', '1e40', '1e-130', '170141183460469231731687303715884105728.5', '']
INTERVALS = ['1 day', '24:00:00', '1 mon -30 days', 'P1Y2M3DT4H5M6.7S', '-00:00:00.000001', '']
DOCUMENTS = ['[1]', '[1.0]', '{"k": 2, "k": 1.50}', '{ "b" : [], "a" : null }', 'null', '']


def rows(first: int, last: int) -> str:
    return ("SELECT i, round(i % 40 / 4.0, i % 5), i * 7919 % 20001 / 8.0, i % 5 * INTERVAL '1 day' + i % 3 * INTERVAL '24 hours', "
            "TIME '23:59:59.9994' + i % 7 * INTERVAL '50 minutes', TIMESTAMP '1969-12-31 23:59:59.996' + i % 11 * INTERVAL '1 month', "
            f"""('{{"k": ' || round(i % 6 / 2.0, i % 4) || '}}')::jsonb, ('[ ' || i || ' ]')::json, 'c' || i % 9 || repeat(' ', i % 6) FROM {series(first, last)}""")


class Types(Sequence):
    """Equal values that look different are grouped and joined, but not shown, since either of them would be right."""
    name, engine, next_id = 'types', 'postgres', 1201
    KEYS = ('n', 'm', 'span', 'clock', 'stamp', 'doc', 'code')
    setup = [('CREATE TABLE tt (id bigint, n numeric, m numeric(9, 3), span interval, clock time(3), stamp timestamp(2), doc jsonb, raw json, code char(4))',
              'PARTITIONED BY HASH (n) SORTED BY (n)'), (f'INSERT INTO tt {rows(1, 1200)}', ''),
             ('CREATE TABLE tk (n numeric(6, 3))', 'PARTITIONED BY HASH (n) SORTED BY (n)'), (f'INSERT INTO tk SELECT i / 4.0 FROM {series(1, 30)}', '')]

    def queries(self, random: Random) -> list[str]:
        key = random.choice(self.KEYS)
        return ['SELECT * FROM tt ORDER BY id NULLS LAST', f'SELECT id FROM tt ORDER BY {key} DESC, id NULLS LAST',
                'SELECT trim_scale(n), count(*), sum(n), sum(m), avg(m), sum(span) FROM tt GROUP BY n',
                f'SELECT count(*), min(id), sum(n), count(DISTINCT n), count(DISTINCT doc) FROM tt GROUP BY {key}',
                'SELECT tk.n, count(*), sum(tt.n * m), sum(m / tk.n) FROM tt JOIN tk ON tt.n = tk.n GROUP BY tk.n',
                f'SELECT count(*), sum(a.id) FROM tt a JOIN (SELECT DISTINCT {key} FROM tt WHERE id % 7 = 0) b USING ({key})',
                f'SELECT sum(r * id) FROM (SELECT id, rank() OVER (PARTITION BY {key} ORDER BY n DESC) AS r FROM tt) w',
                f"SELECT count(*), sum(id) FROM tt WHERE n {random.choice(['=', '>', '<=', '<>'])} '{random.choice(NUMBERS[:-1])}'",
                "SELECT id, n / 3, doc ->> 'k', stamp + span, clock - span, code || '.' FROM tt WHERE id % 9 = 0",
                'SELECT code, variance(m), avg(span), max(clock) FROM tt GROUP BY code', 'COPY (SELECT * FROM tt WHERE id > 1100) TO STDOUT (FORMAT csv)']

    def next_changes(self, random: Random) -> list[dict[str, Any]]:
        return [self.next_change(random) for _ in range(random.choice([1, 1, 1, 2]))]

    def next_change(self, random: Random) -> dict[str, Any]:
        first, r = self.next_id, random.randrange(31)
        self.next_id += 30
        lines = [[str(i), random.choice(NUMBERS), random.choice(INTERVALS), random.choice(DOCUMENTS), random.choice(['ab', 'ab     ', 'é', ''])] for i in range(first, first + 30)]
        if random.random() < .2:
            column, value = random.choice([(1, '1.5.0'), (2, 'soon'), (3, '{'), (4, 'far too long')])
            random.choice(lines)[column] = value
        copy, data = "COPY tt (id, n, span, doc, code) FROM STDIN (NULL '')", ''.join('\t'.join(line) + '\n' for line in lines)
        conversions = ['m TYPE numeric', 'm TYPE numeric(9, 3)', 'm TYPE numeric(5, 1)', 'm TYPE bigint', 'm TYPE numeric USING round(id / 7.0, (id % 4)::int)',
                       'id TYPE integer', 'id TYPE bigint', 'code TYPE varchar(6)', 'code TYPE char(4)', 'stamp TYPE timestamp(0)', 'stamp TYPE timestamp',
                       'n TYPE numeric USING trim_scale(n)', 'n TYPE numeric USING n * 1.0', 'n TYPE numeric(8, 2)']
        return random.choice([change(f'ALTER TABLE tt ALTER COLUMN {each}') for each in random.sample(conversions, 3)] + 2 * [change(copy, [[copy, data]], copy=data)] + [
            change(f'INSERT INTO tt {rows(first, first + 29)}'), change(f'UPDATE tt SET n = n + 0.250, m = m * 3, span = -span WHERE id % 31 = {r}'),
            change(f"DELETE FROM tt WHERE n = '{random.choice(NUMBERS[:-1])}' AND id % 3 = {r % 3}")])

    def maintain(self, random: Random) -> str:
        key, order = random.choice(self.KEYS), random.choice(self.KEYS)
        return random.choice(['ALTER TABLE tt COMPACT', 'ALTER TABLE tt SPLIT PARTITION 0', 'ALTER TABLE tt SET PARTITIONED BY HASH (n) SORTED BY (n)',
                              f'ALTER TABLE tt SET PARTITIONED BY {random.choice(["HASH", "RANGE"])} ({key}) PARTITIONS 5 SORTED BY ({order})',
                              f'ALTER TABLE tt ADD LAYOUT by_{key} PARTITIONED BY HASH ({key}) SORTED BY ({key})', f'ALTER TABLE tt REFRESH LAYOUT by_{key}'])
