# A temporary folder without execution, a proxy and psql 18 each stopped work

**Scripts.** `node-noexec-tmp-fails-writes`, `external-head-bypasses-proxy`

**Found by.** A model that installed the system as a new user would.

**`noexec`.** Zstd, Snappy, LZ4, SQLite, JLine and Netty's TLS each unpack native code into the temporary folder. Where that may run nothing, some failed at their first use, and the others silently took slower ways.
`scripts/assemble` now unpacks it for both processors into the build, and the launcher and the nodes name that folder. A folder of each node's own would not have served commands, and data disks are often `noexec` too.
DuckDB, which only checks benchmarks and is in no release, still unpacks its own.

**The proxy.** HEAD and signed deletions went through the JDK's client, which ignores the environment. `S3Route` now makes both kinds of client from one decision.
The SDK's default also reads only `HTTP_PROXY`, whatever the store's scheme, and takes no domain in `NO_PROXY`; `S3Route` does both. A proxy that needs a login for a tunnel was not tried.

**psql 18.** `\d` lacked `pg_partition_ancestors`, and `\dx` lacked `pg_available_extensions`. Running 67 commands of psql 18 also showed that `\sf` found no function.
`same-as-postgresql.psql` has those queries. Commands for kinds of object that do not exist here, such as `\do`, `\dC` and `\dy`, still fail with the name of the missing catalog.
