# Attempts to break the last five fixes

All ran at 5b21e620, on clusters of two or three workers, with psycopg2, asyncpg, HTTP and `stowage run`. No node was made to fail.

- **87e7b3ad, floats beside a NUMERIC.** 301 pairs of a statement and a float were compared with PostgreSQL. Results of under 20 digits mostly agreed; `mod` of a number of 16 whole digits did not.
  The fix caused `sql-float-cut-gives-wrong-digits`: beside a value of over 20 digits a comparison can miss a row, where it was refused. The old bug was worse.
  The float 1e-19 is still refused with 22003, and so is a sum of most floats and a number of 24 whole digits.
- **dc3625e9, the order of a night's jobs.** Three random nights of 24 jobs read and replaced five files by path, URL, link and glob. All gave what the order given would. Nothing was found.
- **e0c0e242, overlapping URLs.** 47 queries read three overlapping URLs each, beside 27 COPYs. 32 agreed and had only whole COPYs, and 15 met an unfinished COPY and got 55000.
  The fix caused `external-three-urls-read-half-a-copy`, which needs two globs that divide a COPY's files, and then their folder. The old bug was worse.
- **bddf9407, small messages wait.** The fix caused `limits-refused-batch-waits-for-each-message`: a refused batch or COPY waits 30 s for each message, where it was refused at once. The old state was not clearly worse.
- **004ed0d5, a path of only `pg_temp`.** 115 statements under six paths were compared with PostgreSQL. They agreed, except that CREATE TABLE under `pg_catalog, pg_temp` makes a temporary table where PostgreSQL refuses.
  Under such a path a missing table now counts as a temporary one, so its DROP gets 0A000 over HTTP, and 22023 if another session repeats its key. Both got 42501 before. This was not counted as a find.

One find has nothing to do with these fixes: `access-asyncpg-login-fails-at-random`. Of 780 logins with asyncpg and the right password, 6 failed.

Not tried: JDBC's batches beside a full share of memory, whether a disconnect is noticed while a message waits, nights with Iceberg tables or failed jobs, and COPY with OVERWRITE beside overlapping URLs.

This is the report as it was made. [The index](README.md) says which of its finds are still open.

**The four fixes that followed** were tried at 6c01b9af by another tester, for a few minutes and without faults. No wrong row or lost data was found.
With 14b7cb91, all logins succeeded: 2,170 with asyncpg, 200 each with psycopg2 and psycopg 3, 100 with JDBC and 30 with psql. JDBC and psql were refused a wrong password.
The script `access-asyncpg-login-fails-at-random` met no failed login in about 80 s, but its cluster was stopped before it had made its 5,000.
With e9f5a44e, the batch and the COPY of `limits-refused-batch-waits-for-each-message` both got 53000 in time; nothing else was tried on it.
With 19abfadc, `external-three-urls-read-half-a-copy` passed, and 24 orders of three overlapping URLs of a finished COPY all gave the right counts.
With c34d047d, 42 of 52 comparisons of a NUMERIC with a float from asyncpg agreed with exact arithmetic, and none was wrong. The other ten, all beside a NUMERIC of 36 to 38 places, were refused with 22003,
as in `'0.5'::numeric(38,37) < $1` with 1.19. From the code, the fix causes some of these, since the float is now cut to more than 38 digits; the commit before was not run.
Arithmetic still uses the cut float: `100.5::numeric(38,2) * $1` with 1.19 gave 119.594999999999994643350, whose digits differ from the exact product's from the 21st on.
