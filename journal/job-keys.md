# What a job key stands for, and when it expires

**In short.** A key stands for a digest of its statement and data, and expires only when a majority of clocks agree.

## Other data under the same key
A review sent `INSERT ... VALUES ($1, $2)` twice under one key with other parameters. The second was acknowledged and dropped, and so was
a COPY with other rows, because the catalog compared only the text. The same review found that parameters were kept whole in the catalog:
a hundred of 8 MB killed a member of 1 GB at every restart.

The coordinator now sends a *fingerprint*: one digest of the text, and one of the parameters' values and the bytes of the COPY. That
cures both, since the catalog no longer needs the data to compare it.

- **Two digests, not one.** A COPY into a missing table fails before its rows arrive. With one digest, the repeat would be told
  that it is another job, and not the first outcome. With two, a failure that happened before any data arrived is the outcome for
  a repeat with any data.
- **The reverse case** is a COPY that succeeded and whose table has been dropped. The repeat cannot be bound, but only its rows can show
  that it is a repeat, so it is asked for them.
- **Values, not types.** A driver may declare a parameter's type on one connection and not on the next.
- **Bytes, not rows.** The same rows with other quoting are another job. Parsing them would take a worker.
- **Large statements run, but cannot be taken over.** Refusing them was simpler, but COPY already has this weakness, and an error for
  every 8 MB parameter is worse than one after a coordinator's death. [The bounds](../docs/catalog.md#what-is-kept-of-a-job) are in characters.

## Another password under the same key
At first `ALTER USER ... PASSWORD` was compared with its password masked, since a digest of it could be attacked. So a second password
under a used key was acknowledged and dropped, and the old one stayed valid.

| Option | Verdict |
|---|---|
| A digest of the whole text | Guesses could be tried against it thousands of times faster than against the verifier. |
| A digest of the verifier | Its salt is random, so a true repeat would be refused. |
| Derive the verifier's salt from the key | The parser does not know the key, and the salt of a lasting verifier would be predictable. |
| **A second slow hash, only for the fingerprint** | Chosen. It is SCRAM's derivation, salted with the sender, the key and the masked text. |

The verifier keeps its random salt. The second salt holds nothing of the cluster, so someone who can predict a sender, a key and a
statement can prepare guesses before stealing the catalog's data. Each guess still costs 4,096 rounds, and random keys prevent it.

## One clock expired every key
A leader whose clock ran 25 hours ahead for 15 s forgot all keys. The catalog's time never went back, so it also stayed a day ahead.

| Option | Verdict |
|---|---|
| Count only the leader's monotonic time | Time stands still while the cluster is down, so a nightly job that reuses its key after a weekend would be dropped. |
| Also ask the coordinator's clock | It is often the same machine. |
| The median of the members' clocks | With one of three down there is no median. The lower of two is safe for expiry, but stamps the *end* of a job too early, and its key expires when that clock recovers. |
| **Upper and lower bounds on the time that a majority of clocks agree on** | Chosen. A key is kept from the upper bound at its job's end until the lower bound is a day later. |

The leader asks the others once a second, in the background. All members of a local cluster share one clock, so each also compares
its wall clock with its monotonic clock, and distrusts the wall clock for a day after it jumps. The state machine no longer keeps
a time of its own. Workers' leases now use the monotonic clock, and a wait for an absent worker ends if its start seems to lie far
in the future.

`bench faults` has the kind `skewed_clock`, by libfaketime. After each skew it repeats a job from before, and checks the catalog's time.
26 skews of -25 hours to +400 days, on all three roles and under 7,839 jobs, broke no promise. That kind was not run against the old code.
It never skews two catalog members at once, since a majority of wrong clocks is not provided for. `now()` is the coordinator's clock.
