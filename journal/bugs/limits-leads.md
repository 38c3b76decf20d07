# Leads on limits

| Lead | Outcome |
|---|---|
| One user can fill the cluster's limits on grants and on definitions | [Fixed](limits-grants-and-definitions.md) |
| The list of grants is one message | [Fixed](limits-grants-on-long-names.md) |
| The list of overgrown tables is one message | [Fixed](limits-large-answer-kills-catalog.md) |
| Open transactions can take the reserve of the catalog | [Fixed](limits-open-transactions-take-reserve.md) |
| Views that double 26 deep take 17 s to be refused | [Fixed](limits-planning-has-no-bound.md); it takes about a second |
| A statement that kills a coordinator before it is recorded can kill the next | [Fixed for jobs with a key](limits-unrecorded-poison-job.md) |
| A long query that holds the permit for large reads of system tables starves the others | [Fixed](limits-long-read-starves-others.md) |
| The generator of second layouts holds the summaries of all of them at once | [Fixed](limits-layout-generator-holds-all.md) |
| An object with a name of over 1,024 characters from an earlier release cannot be named | [Fixed](limits-old-long-names.md) |
| Three users can take all places for lookups | [Fixed](limits-lookup-slots.md) |
| Jobs that are taken over have no planning clock | [Fixed](limits-taken-over-job-has-no-clock.md) |
| Members of unequal memory | [Fixed](limits-unequal-members.md) |

**A statement without a key that kills a coordinator.** Cleared. If it was recorded, as a queued or running write is, whoever takes it over counts the crash,
and [the rule for jobs that kill nodes](../poison-jobs.md) ends it. If it was not, no other node knows of it, and `./stowage` sends nothing again without a key.
