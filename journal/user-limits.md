# Limits for each user

**In short.** Job keys, temporary bytes and stored bytes are limited for each user.

One user used up the cluster's million job keys in 13 minutes, and nothing kept one user from filling the disks.
[docs/sql.md](../docs/sql.md#limits-for-each-user) lists the limits. The defaults are reasoned from the target, and not measured.

- **Keys.** A limit for each user is not enough, since two users at the default fill the catalog. So beyond a million keys only users
  with few get more. Superusers have no default limit, because benchmarks send all their jobs as one, but that rule binds them too.
- **Temporary bytes are counted on each node,** as they are written. A total for the cluster would be known only from tasks' reports,
  after the disk was full. Each stage carries its user's limit, so workers need no list of users.
- **Stored bytes are checked within Commit,** where two jobs cannot both use the last of the quota. The price is that a job learns
  late, and that the files of a running job are not limited. The catalog does not know the disks' sizes, so the default is a fixed
  number.
- **Only a superuser gives a table away.** An owner could once do so, and thus shed stored bytes or use up another user's limit.
  Checking the receiver's limit would still let one user fill it. PostgreSQL also refuses, unless the giver is a member of the receiving role.
- **A user is identified by a name and the id of the job that created the user.** Sessions, jobs and keys carry both. Closing
  sessions at DROP USER would have to reach every coordinator, also one that is cut off; comparing in the catalog needs no
  message.
- **Range bounds** were visible only in `system.tables.layout`. EXPLAIN prints the number of partitions, and no bounds.
