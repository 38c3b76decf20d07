# Open: rank 2.
"""Crash: planning a query of an Iceberg table with 5,000 data files and 1,000 position delete files runs the coordinator out of memory.

Promise: docs/guarantees.md, "One statement does not take a node down." docs/iceberg.md: "A query may select 500,000 files of one table." The brief allows 3 s for planning.
Shown: the table is unpartitioned, and its delete files name no single data file, as is usual for tables that are changed by merge-on-read with deletes written for each partition. EXPLAIN of a
sum ends the process of a coordinator of the least default size. With 1 GB it was still planning after 60 s. Only metadata is read, so the files themselves are left out here.
Cause (the crash is confirmed, its place is read from the code): iceberg/.../DataFileConverter.java, convert(DeleteFile, DataFile), makes a new IcebergDeleteFile.Positions, StoredObject and canonical URL for each
pair of a data file and a delete file, here five million. IcebergSnapshot.MOST_FILES counts only data files.
Fix: describe each delete file once and share the lists, also in the messages to workers, and count what remains against a limit.
"""
import time

from _files import create_lake, iceberg
from harness import cluster, expect, expect_equal, main


def reproduce():
    with cluster(coordinator_memory='640m') as c:
        s, lake = c.session(), f'{c.scratch}/lake'
        create_lake(s, lake)
        s.run('CREATE TABLE lake.n.plain AS SELECT 1 AS id', 'CREATE TABLE lake.n.changed AS SELECT 1 AS id', "SET statement_timeout = '90s'")
        iceberg(lake, '''
            for (String name : List.of("n.plain", "n.changed")) {
              Table table = table(name);
              Supplier<String> path = () -> table.location() + "/data/" + "a-long-folder/".repeat(10) + UUID.randomUUID() + ".parquet";
              AppendFiles append = table.newFastAppend();
              for (int i = 0; i < 5000; i++) {
                append.appendFile(DataFiles.builder(table.spec()).withPath(path.get()).withFileSizeInBytes(100_000_000).withRecordCount(1_000_000).build());
              }
              append.commit();
              RowDelta delta = table.newRowDelta();
              for (int i = 0; i < (name.equals("n.plain") ? 1 : 1000); i++) {
                delta.addDeletes(FileMetadata.deleteFileBuilder(table.spec()).ofPositionDeletes().withPath(path.get()).withFileSizeInBytes(1000).withRecordCount(10).build());
              }
              delta.commit();
            }''')
        got = s.outcome('EXPLAIN SELECT sum(id) FROM lake.n.plain')
        expect('control: the same data files with one delete file are planned', not isinstance(got, str), got)
        got = s.outcome('EXPLAIN SELECT sum(id) FROM lake.n.changed')
        expect('the query is planned, or refused with 54000', not isinstance(got, str) or got.startswith('54000'), got)
        time.sleep(1)
        expect_equal('the coordinator is still up', [node['state'] for node in c.nodes('coordinator')], ['up'])


main(reproduce)
