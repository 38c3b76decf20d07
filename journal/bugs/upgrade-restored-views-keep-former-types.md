# Views kept their former types after an older backup was restored

**Scripts.** `upgrade-restored-views-keep-former-types`

**Found by.** A model that tested upgrades.

**How it showed.** `information_schema` listed a view with a DOUBLE, and its readers got a NUMERIC.

**Cause.** A coordinator looked for views to bind again at its start and once a day, but a restored catalog migrates while coordinators run.

**Fix.** It asks every two seconds.

**Cost.** One small query of the catalog for each coordinator every two seconds. For that long after such a restore, the former types may still be listed.

**Test.** The script stays in `scripts/bugs`, because it takes a coordinator that outlives its catalog.
