# The leads about rights

| Lead | Outcome |
|---|---|
| Iceberg writes publish after a REVOKE | Fixed [with COPY](access-export-after-revoke.md) |
| The race with a link also affects creating, publishing and deleting | Confirmed, and fixed [with reading](access-symlink-race.md) |
| One user can fill the limits on grants and definitions | Part of the catalog's accounting of memory, `CatalogMemoryLimit` |
| `seesBoundsOf` ignores USAGE of the schema | Confirmed, and [fixed](access-bounds-leak-to-other-user.md) |
| A dropped user reads `pg_stat_activity` and held cursors | Confirmed, and [fixed](access-dropped-user-still-reads.md) |
| `catalog_user` appears in errors | Confirmed, and [fixed](access-catalog-user-in-errors.md) |
| W15: a session on loopback can be taken over | [Fixed with TLS](access-tls-command-relayed.md), and [without](access-loopback-session-relayed.md) |

The others were cleared by reading:
- **`scanned_rows` through a view** tells its reader how many rows the view's own query reads. None of her conditions enters a view that hides rows, so the figure answers no question of hers.
  PostgreSQL shows every table's `reltuples` to everybody.
- **Hard links.** With `fs.protected_hardlinks`, which was on here, an account can link only files that it owns, or may read and write. Without it a node cannot tell: once the other name is gone, as after
  a rotation of the secrets, the link is a file like any other. A node's folder cannot be entered, so only a secrets file outside it is at risk. docs/security.md asks for the setting.
- **Files kept by an open transaction.** After a DROP or a REVOKE, every use of the table in that transaction is a conflict, so they give her no rows. They cost disk, as those of any running job do.
- **A suspended portal** after DROP USER or REVOKE returns the rest of a result that was complete before its first row was sent, and that she could have taken at once. It is a running query that finishes, as in PostgreSQL.
  It starts no job, and a new Bind is refused.
- **A key's fingerprint of a password** [is fixed](access-key-password-salt.md).
- **Guesses from many loopback addresses.** A local process can use any of 127.0.0.0/8, and gets four guesses a second from each. One queue for them all would let it lock out every other local client, which is
  `access-http-login-lockout`. Each is logged. `access-guesses-from-many-loopback-addresses` shows it.

That all nodes share one certificate and the authority's key is no longer listed as a bug. P89 is about processes without the secrets, and docs/security.md says that whoever reads them owns the cluster.
