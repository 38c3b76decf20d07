# Open: rank 1.
"""Security: a node's folder and a catalog backup can be read by every account of the machine, with the locations' keys and the tables' rows in them.

Promise: docs/guarantees.md: "A process that lacks the cluster's secrets is provided for: it learns nothing and can do nothing". The secrets file is
"readable by its owner only". docs/security.md says that a location's credentials are unencrypted in "the catalog's log, snapshots and backups", but not that those are open to all.
Shown: under the usual umask of 022, `stowage up` and `stowage catalog backup` make folders with mode 755 and files with mode 644. Any account can read the
secret_access_key of every location and the verifier of every password from the backup or the catalog's log, and the rows of every table from the workers' Parquet files. The
systemd unit closes a node's folder, but not a backup, nor the folder of `stowage up` or of `stowage node --data`.
Cause: only protocol/rpc/ClusterSecrets.java sets permissions. catalog/disk/CatalogImageFile.java and the commands that create the nodes' folders leave them to
the umask. Confirmed by this script.
Fix: create a node's folder with mode 700 and a backup with mode 600, and warn at the start about a folder that others can enter, as PostgreSQL does.
"""
import os
import stat

from harness import cluster, expect, main

KEY = 'wJalrXUtnFEMIK7MDENGbPxRfiCY'


def is_open_to_others(path, top):
    """Whether another account could read the file, if it could reach the folder that holds the cluster."""
    folders, folder = [], os.path.dirname(path)
    while folder != top:
        folders.append(folder)
        folder = os.path.dirname(folder)
    return bool(os.stat(path).st_mode & stat.S_IROTH) and all(os.stat(each).st_mode & stat.S_IXOTH for each in folders)


def open_files_with(text, start, top):
    paths = [start] if os.path.isfile(start) else [os.path.join(folder, name) for folder, _, names in os.walk(start) for name in names]
    return [os.path.relpath(path, top) for path in paths if is_open_to_others(path, top) and text in open(path, 'rb').read()]


def reproduce():
    os.umask(0o022)
    with cluster() as c:
        c.session().run(f"CREATE LOCATION lake 's3://acme/lake' WITH (access_key_id 'AKIA', secret_access_key '{KEY}')",
                        'CREATE TABLE salaries AS SELECT 1 AS amount')
        backup = os.path.join(c.scratch, 'backup')
        c.stowage('catalog backup', backup)
        expect('control: the secrets file is closed', not is_open_to_others(os.path.join(c.dir, 'secrets'), c.scratch))

        for what, text, start in (("a location's key from the backup", KEY.encode(), backup),
                                  ("a location's key from the catalog's folder", KEY.encode(), c.nodes('catalog')[0]['dir']),
                                  ("a table's Parquet file", b'PAR1', c.dir)):
            found = open_files_with(text, os.path.realpath(start), os.path.realpath(c.scratch))
            expect(f'other accounts cannot read {what}', not found, found[:1])


main(reproduce)
