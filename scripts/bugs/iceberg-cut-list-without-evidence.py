# Open: rank 3.
"""Wrong answer: an Iceberg manifest list that is cut exactly between two blocks goes unnoticed if its snapshot's parent has expired, and it has no totals or blocks of an unusual size.

Promise: a file that is incomplete is an error.
Cause: what is left is a valid table with fewer files. See journal/bugs/iceberg-cut-list-without-evidence.md.
"""
from pathlib import Path

from _files import create_lake, iceberg
from harness import cluster, expect, expect_equal, main

# Leaves the list with a block for each manifest, and prints its path and the end of the first block.
REWRITE = """
    table("n.t").expireSnapshots().expireOlderThan(Long.MAX_VALUE).commit();
    var list = new File(URI.create(table("n.t").currentSnapshot().manifestListLocation()));
    var reader = new org.apache.avro.file.DataFileReader<Object>(list, new org.apache.avro.generic.GenericDatumReader<>());
    var manifests = List.of(reader.next(), reader.next());
    try (var writer = new org.apache.avro.file.DataFileWriter<Object>(new org.apache.avro.generic.GenericDatumWriter<>())) {
      writer.create(reader.getSchema(), list).append(manifests.getFirst());
      System.out.println(list + " " + writer.sync());
      writer.append(manifests.getLast());
    }
"""
COUNT = 'SELECT count(*) FROM lake.n.t'


def reproduce() -> None:
    with cluster() as c:
        s, lake = c.session(), f'{c.scratch}/lake'
        create_lake(s, lake)
        s.run('CREATE TABLE lake.n.t AS SELECT 1 AS k', 'INSERT INTO lake.n.t VALUES (2)')
        *_, path, cut = iceberg(lake, REWRITE).split()
        expect_equal('control: the whole list gives all rows', s.outcome(COUNT), [(2,)])
        Path(path).write_bytes(Path(path).read_bytes()[:int(cut)])
        for metadata in Path(lake).rglob('*.metadata.json'):
            metadata.write_text(metadata.read_text().replace('"total-', '"other-'))
        outcome = s.outcome(COUNT)
        expect('the cut one is an error', str(outcome).startswith('22'), outcome)


main(reproduce)
