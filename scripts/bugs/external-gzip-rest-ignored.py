# Open: rank 1.
"""Wrong answer: a gzip file of several members that is damaged or cut at the start of a member silently loses all later rows.

Promise: docs/external-files.md, "When a file is bad": a damaged file fails the job with 22xxx, and nothing is published.
Shown: a CSV file of two gzip members, as `gzip >>`, bgzip and log writers make them, has 200 rows. With one wrong byte in the second member's header, with
the file cut inside that header, or with zeros in place of a block that begins there, read_csv and `stowage import` succeed with 100 rows. gzip
itself reports each of these, and the same damage to a zstd file is an error here too.
Cause (confirmed): storage/.../external/CsvObjectText.java, decompressed, uses the JDK's GZIPInputStream, which takes a header that it cannot read for the
end of the data.
Fix: require that the members cover the file to its end.
"""
import gzip
import os

from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster() as c:
        s, lake = c.session(), f'{c.scratch}/lake'
        os.mkdir(lake)
        s.run(f"CREATE LOCATION lake '{lake}'")
        first = gzip.compress(b'id\n' + b''.join(b'%d\n' % id for id in range(100)))
        second = gzip.compress(b''.join(b'%d\n' % id for id in range(100, 200)))

        def count(name, rest):
            with open(f'{lake}/{name}.csv.gz', 'wb') as file:
                file.write(first + rest)
            return s.outcome(f"SELECT count(*) FROM read_csv('{lake}/{name}.csv.gz')")

        expect_equal('control: the sound file', count('sound', second), [(200,)])
        for name, rest in [('flipped', b'\x1e' + second[1:]), ('cut', second[:6]), ('zeroed', bytes(32) + second[32:])]:
            got = count(name, rest)
            expect(f'the {name} file is an error', str(got).startswith('22'), got)
        s.run('DROP LOCATION lake')
        imported = c.stowage('import', 't', f'{lake}/flipped.csv.gz', check=False)
        expect("the client's import fails too", imported.returncode != 0, imported.stdout.splitlines()[-1:])


main(reproduce)
