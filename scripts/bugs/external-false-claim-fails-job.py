# Open: rank 3.
"""Wrong answer: a job that is right on its data fails with a data error, because a task acts on a false claim before another task finds it out.

Promise: the brief: "On any mismatch, the system re-plans or inserts the exchange", and the output is that of a single machine. docs/iceberg.md: "If one row is out of place, the job
is planned again". journal/iceberg-buckets.md lists the first case under "What is left".
Shown: (1) One file of an Iceberg table is listed in the wrong bucket. Every key has a partner, yet a LEFT JOIN that divides by "has a partner" fails with 22012 in about half of its runs.
(2) A sound CSV file has one long quoted value whose lines look like rows. A range that starts inside it delivers those lines as rows, and the query fails with 22012
on an id of 0 that no row has.
Cause (confirmed): coordinator/.../lifecycle/JobRetryLoop.java, run, plans again only if the first error is FALSE_FILE_CLAIM. An error of any other task ends the job
while claims are still unverified. CsvSplitReader.next turns only the reader's own errors into that one.
Fix: when a job fails with a data error and its plan relied on buckets, an order or cuts of text that were not verified to the end, try it once more without them.
"""
from _files import create_lake, iceberg
from harness import cluster, expect_equal, main


def reproduce():
    with cluster(worker_cores=2) as c:
        s, lake = c.session(), f'{c.scratch}/lake'
        create_lake(s, lake)
        for table, rows in [('lake.n.honest', 4000), ('lake.n.liar', 0), ('stored', 4000)]:
            s.run(f'CREATE TABLE {table} PARTITIONED BY BUCKET (id) PARTITIONS 8 SORTED BY (id) AS SELECT g::bigint AS id FROM generate_series(1, {rows}) g')
        iceberg(lake, '''
            Table liar = table("n.liar");
            AppendFiles append = liar.newAppend();
            for (DataFile file : files("n.honest")) {
              int bucket = file.partition().get(0, Integer.class);
              append.appendFile(DataFiles.builder(liar.spec()).withPath(file.location()).withFileSizeInBytes(file.fileSizeInBytes())
                  .withRecordCount(file.recordCount()).withSortOrder(liar.sortOrder()).withPartitionPath("id_bucket=" + (bucket == 3 ? 5 : bucket)).build());
            }
            append.commit();''')
        join = 'SELECT sum(1 / (l.id IS NOT NULL)::int) FROM stored LEFT JOIN lake.n.{} l USING (id)'.format
        expect_equal('control: the honest table', s.outcome(join('honest')), [(4000,)])
        expect_equal('a file in the wrong bucket, twenty times', {str(s.outcome(join('liar'))) for _ in range(20)}, {'[(4000,)]'})

        with open(f'{lake}/notes.csv', 'w') as file:
            file.write('id,note\n' + '1,plain\n' * 500_000 + '1,"a pasted table:\n' + '0,quoted\n' * 500_000 + '0,end"\n' + '1,plain\n' * 500_000)
        notes = f"read_csv('{lake}/notes.csv', columns => 'id INTEGER, note TEXT')"
        expect_equal('control: the file, read whole', s.outcome(f'SELECT sum(1 / id) FROM (SELECT id FROM {notes} LIMIT 9000000) whole'), [(1_000_001,)])
        expect_equal('a cut inside quotes, three times', {str(s.outcome(f'SELECT sum(1 / id) FROM {notes}')) for _ in range(3)}, {'[(1000001,)]'})


main(reproduce)
