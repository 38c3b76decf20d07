# A view of the release before could not be replaced by its own text

**Scripts.** `sql-old-view-cannot-be-replaced`, which needs a build of the release before. It holds now, and has become a test.

**Found by.** A tester of upgrades and backups.

**How it showed.** After the upgrade, CREATE OR REPLACE VIEW failed with 42P16 for a view with `date_trunc('month', day)` of a DATE, or `sqrt` of a DECIMAL.

**Cause.** The catalog demands the types that it has listed, TIMESTAMP and DOUBLE, while this release gives these functions PostgreSQL's, TIMESTAMPTZ and NUMERIC.

**Fix.** The old view is bound as its readers bind it. Where the new query has the type that they get, the listed type stays. So columns can be added too. This takes the place of
[the comparison of texts](sql-view-cannot-be-replaced-after-growth.md).

**Test.** `OlderViewTest.aReplacementMayKeepTheTypesThatReadersGetNow`.

**Cost.** [The listings show the former type](sql-old-view-lists-former-type.md) until the view is dropped and created again; its rows and their description have the new one. A view must also be dropped first if
such a column stays while the new query no longer reads one of the old one's tables.
