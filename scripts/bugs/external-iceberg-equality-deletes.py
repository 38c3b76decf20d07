# Open: rank 2.
"""Wrong answer: Iceberg's equality deletes remove rows that were not deleted, or leave rows that were, for two kinds of key.

Promise: docs/iceberg.md: "Position deletes, deletion vectors and equality deletes are applied", and columns "read as they do in Spark".
Shown:
1. The key is a timestamp_ns. Three events lie within one microsecond, and one of them is deleted. All three are gone, even for a query that does not
   read the timestamp.
2. The key is (region, id), and region is an identity partition column that the data files do not store, as in a table that was taken over from
   Hive. A plain query is right. With exclude => 'region', or once that column has been dropped, the deleted row is back.
Cause (confirmed): execution/.../task/EqualityDeleteFilter.java, alsoRead and keysIn, compare the keys in the types that SQL sees, which are
microseconds. iceberg/.../DataFileConverter.java, convert, gives a file constants only for the columns that the query's table has, so a key
that alsoRead adds is read as NULL.
Fix: compare such keys in nanoseconds, or refuse them in deleteKey. Give each delete key its partition value by field id.
"""
import os
import struct

from _files import BYTE_ARRAY, INT64, create_lake, iceberg, parquet
from harness import cluster, expect, expect_equal, main

NOON = 1_700_000_000_000_000_000
NANOSECONDS = {10: {8: {1: False, 2: {3: {}}}}}


def longs(name, field, values, annotations={}):
    return name, INT64, struct.pack(f'<{len(values)}q', *values), {9: field} | annotations


def reproduce():
    with cluster() as c:
        s, lake = c.session(), f'{c.scratch}/lake'
        create_lake(s, lake)
        s.run('CREATE TABLE lake.n.first AS SELECT 1 AS id')
        files = {'events': parquet(4, [longs('id', 1, [1, 2, 3, 4]), longs('at', 2, [NOON + 100, NOON + 200, NOON + 300, NOON + 5000], NANOSECONDS)]),
                 'events-deleted': parquet(1, [longs('at', 2, [NOON + 200], NANOSECONDS)]),
                 'orders': parquet(3, [longs('id', 1, [1, 2, 3])]),
                 'orders-deleted': parquet(1, [longs('id', 1, [2]), ('region', BYTE_ARRAY, b'\2\0\0\0eu', {6: 0, 9: 2})])}
        os.makedirs(f'{lake}/data')
        for name, data in files.items():
            with open(f'{lake}/data/{name}.parquet', 'wb') as file:
                file.write(data)
        iceberg(lake, '''
            for (String name : List.of("events", "orders", "slimmed")) {
              boolean events = name.equals("events");
              Schema schema = new Schema(Types.NestedField.optional(1, "id", Types.LongType.get()), events
                  ? Types.NestedField.optional(2, "at", Types.TimestampNanoType.withoutZone()) : Types.NestedField.optional(2, "region", Types.StringType.get()));
              Table table = catalog.createTable(TableIdentifier.parse("n." + name), schema,
                  events ? PartitionSpec.unpartitioned() : PartitionSpec.builderFor(schema).identity("region").build(), Map.of("format-version", events ? "3" : "2"));
              String stem = arguments[0] + "/data/" + (events ? "events" : "orders");
              var data = DataFiles.builder(table.spec()).withPath("file://" + stem + ".parquet")
                  .withFileSizeInBytes(new File(stem + ".parquet").length()).withRecordCount(events ? 4 : 3);
              var deletes = FileMetadata.deleteFileBuilder(table.spec()).ofEqualityDeletes(events ? new int[] {2} : new int[] {1, 2})
                  .withPath("file://" + stem + "-deleted.parquet").withFileSizeInBytes(new File(stem + "-deleted.parquet").length()).withRecordCount(1);
              table.newAppend().appendFile((events ? data : data.withPartitionPath("region=eu")).build()).commit();
              table.newRowDelta().addDeletes((events ? deletes : deletes.withPartitionPath("region=eu")).build()).commit();
            }
            table("n.slimmed").updateSpec().removeField("region").commit();
            table("n.slimmed").updateSchema().deleteColumn("region").commit();''')
        expect_equal('control: a key that is a partition column', s.outcome('SELECT id FROM lake.n.orders ORDER BY id'), [(1,), (3,)])
        for what, source, wanted in [('a key in nanoseconds', 'lake.n.events', [1, 3, 4]),
                                     ('a partition column that is excluded', "read_iceberg('lake', 'n.orders', exclude => 'region')", [1, 3]),
                                     ('a partition column that was dropped', 'lake.n.slimmed', [1, 3])]:
            got = s.outcome(f'SELECT id FROM {source} ORDER BY id')
            expect(what, got == [(id,) for id in wanted] or str(got).startswith('0A000'), f'got {got}, wanted {wanted}')


main(reproduce)
