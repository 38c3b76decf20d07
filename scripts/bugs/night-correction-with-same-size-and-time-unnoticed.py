# Open: rank 3.
"""Wrong answer: a night does not notice a corrected file in a file system if that has the size and the time of modification of the one that it read.

Promise: P130. docs/nights.md: "A job whose external files or Iceberg tables have changed" runs again.
Cause: FileSystemObjectStore knows a file's version only by those two.
"""
import os

from _session import column, said, script
from harness import cluster, expect, main


def reproduce() -> None:
    with cluster(workers=2) as c:
        s, inbox = c.session(), f'{c.scratch}/inbox'
        os.mkdir(inbox)
        s.run(f"CREATE LOCATION inbox '{inbox}'")
        for name, what, later in (('a', 'control: a file with another time', 1), ('b', 'a file with the same time', 0)):
            path = script(c, f'{name}.sql', f"CREATE TABLE {name} AS SELECT kg FROM read_csv('{inbox}/{name}.csv')")
            for kg, modified in ((10, 1e9), (11, 1e9 + later)):
                os.utime(script(c, f'inbox/{name}.csv', f'id,kg\n1,{kg}\n'), (modified, modified))
                night = c.stowage('run', '--night', name, path, check=False)
            expect(f'{what} is read again', column(s, f'TABLE {name}') == [11], said(night))


main(reproduce)
