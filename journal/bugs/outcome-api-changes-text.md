# The job API stored U+FFFD for bytes that are not UTF-8, and reported tables as done that ended with their jobs

**Scripts.** `outcome-api-changes-text`

**Found by.** A tester of the clients and connectors.

**How it showed.** `Müller` in a Latin-1 body was stored without its ü. With `"search_path": "pg_temp, public"` a CREATE TABLE was `done`, and left no table. A job with the setting `transaction_read_only` could write.

**Cause.** The body was decoded leniently. The check for temporary tables saw the names before they were resolved. The setting was made before the job's transaction began, and so was forgotten.

**Fix.** Such a body gets 22021, as over SQL. If the path names `pg_temp`, the check sees the resolved names, and refuses with 0A000 as for CREATE TEMP TABLE. The setting counts as `default_transaction_read_only`.
A review found that a job which gave that default too, and later, could still write. Now `transaction_read_only` wins in either order.

**Test.** `HttpJobApiTest`: `aBodyThatIsNotUtf8IsRefused`, `aJobsOwnReadOnlyModeOverridesADefaultThatFollowsIt` and `aReadOnlyJobCannotWrite`. The script stays for the search path, which needs a catalog behind the API.

**Cost.** A client that sends Latin-1 must now send UTF-8.
