# An upgraded cluster stayed open to every user (open for its earlier users)

**Scripts.** `access-upgraded-cluster-stays-open`

**Found by.** A model that tested rights.

**How it showed.** A user took names first, and received what others sent to them.

**Cause.** Only a new cluster was closed.

**Fix.** An upgrade, or the restore of such a backup, closes it to the users who are created afterwards. The earlier ones keep CREATE until it is revoked from PUBLIC. Without it their jobs would fail, and with schemas of their own their search paths would change, which their job keys stand for.

**Test.** The script, since it needs a recorded cluster. `access-earlier-users-keep-taking-names` shows what is left, and is expected to fail.
