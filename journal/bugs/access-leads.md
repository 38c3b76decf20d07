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

What is left, as read from the code and not tried:
- The reader of a view sees her job's `scanned_rows`, and so roughly how large the hidden table is.
- A hard link in a location is a file like any other. Linux's `fs.protected_hardlinks` is what keeps a user from making one to a file that she cannot read.
- A user with INSERT on a table can keep its files after a DROP, for as long as her transaction stays open. They no longer count against the owner's limit.
- A portal that a driver has suspended is still read after DROP USER, as a running query finishes. Only FETCH is refused.
