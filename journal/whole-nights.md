# Measuring whole nights

**In short.** Rounds are checked by checksum and dropped one at a time, so that background jobs are counted and outputs do not inflate the disk budget.

Second layouts pay only over thousands of jobs, and their cost lies in jobs that no client sent. `bench night` could not show either, so
`bench nights` was added. [The results](earlier-runs-on-one-machine.md#whole-nights). The choices below are reasoned, and the alternatives were not built.

- **Outputs are dropped after each round.** `bench night` checks all outputs at the end. But the layouts' budget is a share of all tables, and 25
  rounds of outputs are about five times the inputs, so keeping them would have multiplied the budget.
- **Answers are checked by checksum.** Exporting and comparing every output costs more than running the jobs. DuckDB computes a checksum
  for each different job once, and the parameters repeat after 25 rounds. The checksum ignores the order of rows, which `bench night` checks.
- **The checks' processor time is subtracted only if no background job ran during them.** Otherwise both count, which errs against second
  layouts. It overstates the time of the days with loads, when background jobs run in most rounds.
- **A round waits for running background jobs.** So layouts appear after fewer jobs than on a cluster that is never idle. At 9,000 jobs an hour
  a round has 16 s, and here it takes two or three.
- **Daily loads follow the calendar.** The tables start without their last 90 days, and the jobs' dates move with the loads. Holding back the
  oldest days would have let scans skip every new file. Each day's rows are appended by COPY, which adds files as an INSERT does; an INSERT
  would have needed staging tables, which count towards the budget.
- **A night without repeats is generated.** No two of its aggregates and windows have the same table, keys and columns. **Wrong guess: no layout
  would then be built.** The tables have few columns, so eight layouts were, and they saved a little more than they cost.
