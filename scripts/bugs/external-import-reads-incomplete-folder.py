# Open: rank 2.
"""Wrong answer: `stowage import` from the client loads a folder that has _INCOMPLETE, with the old and the new rows together.

Promise: docs/external-files.md: "Stowage refuses to read a folder with _INCOMPLETE." docs/guarantees.md: "Nobody sees part of an output."
Shown: a folder is in the state of a COPY with OVERWRITE that has not finished: _INCOMPLETE, the old file and the new one. read_parquet refuses it, and so does import
under a location. Where no location covers the folder for the user, import succeeds with both files' rows.
Cause (confirmed): cli/.../ImportTableCommand.java, uniformImporter, lists files with storage/.../external/ImportFileList.java, whose entriesOf passes over _INCOMPLETE as a hidden name.
Only ExternalFileLister knows the marker.
Fix: have one lister for both ways of importing.
"""
import pathlib

from harness import cluster, expect, main


def reproduce():
    with cluster() as c:
        s, folder = c.session(), f'{c.scratch}/lake/report'
        s.run(f"CREATE LOCATION lake '{c.scratch}/lake'",
              f"COPY (SELECT 'old' AS version) TO '{folder}/part-aaaaaaaaaaaa-00000-0000.parquet'",
              f"COPY (SELECT 'new' AS version) TO '{folder}/part-bbbbbbbbbbbb-00000-0000.parquet'")
        pathlib.Path(folder, '_INCOMPLETE').write_text('bbbbbbbbbbbb\njob')
        expect('control: import under a location refuses the folder', c.stowage('import', 'a', folder, check=False).returncode != 0)
        s.run('DROP LOCATION lake')
        imported = c.stowage('import', 'b', folder, check=False)
        expect("the client's import refuses the folder", imported.returncode != 0, f'the table has {s.outcome("SELECT * FROM b")}')


main(reproduce)
