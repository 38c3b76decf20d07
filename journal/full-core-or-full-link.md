# Telling a full core from a full link

## The problem
[On 500 machines](target-mix-on-500-machines.md) with free links, starved workers spent a fifth of their time in the entropy coder, and 8 to 15% computing copies. [Flow control](flow-control.md) timed whole calls, with the peer's queue,
coding and sync. So a full core shrank the windows and raised the link's pressure, and the worker then spent more of that core on saving bytes.

## The design
A server says for how long it has held a call, and `WireStopwatch` takes that from the time between the caller's I/O thread sending and receiving. `WireDelay` judges from the rest whether the link has a queue.
While it may have, everything works as before. Once it has proved free, the windows learn only from the wire, a backlog is no pressure, and nothing is coded harder or computed twice.

The kernel's round-trip times would be exact, but Netty's portable transport does not give them. That was not built.

## What each try gained
Eight workers shared two cores, on a machine with a load of 50 to 70, and ran groupings of 8 million rows for 45 s from a cold start. Each ran once, and the other load changed, so trust the counts more than the times.

| Rule | Transfers that met a link at its limit | Transfers for a job | Workers' processor time for a job |
|---|---|---|---|
| The whole delay, as before | 100% | 1,111 | 20.5 s |
| The wire's delay, by its arithmetic mean | 17% | 116 | 7.7 s |
| The wire's delay, by its geometric mean | 5% | 86 | 4.3 s |

An I/O thread that has no core, or whose process collects garbage, still makes a whole window of requests seem late. Those end together, so they now count as one.

The geometric mean went too far on links of 12 Mbit/s: a third to a half of the downloads took their link for free. We recorded every transfer of a night that began on free links and went on over capped ones, and replayed the record under about 500 settings.

| Rule | Taken for slow on free links | Taken for slow on capped links |
|---|---|---|
| As above, if either direction is slow | 16% | 98.5% |
| **Each delay weighted by its share of the whole call; slow from 40 ms until 4** | 6% | 98.8% |
| Half the weight for each transfer, and slow from 70 ms | 0% | 91%, and never if the window settles below that |

The constants were chosen on that one record. The last row would keep the invariant, that a free link is never at its limit, at the cost of capped links. So the invariant is **not quite met**: on a machine that is
overloaded four times, a few transfers in a hundred still misjudge their link. So may a new worker's first few, since a link counts as possibly slow until it has proved quick.

## Cores that are nearly full
On 493 machines at 100 Mbit/s, workers spent a third of their time on coding pages and computing copies, while links were 22% full and cores 68%. Part of that was [pressure that was not the link's](flow-control.md#a-busy-peer-is-not-a-full-link).
Two more things were changed, by reasoning and without a measurement of their own.

- The time that a host takes counted as idle, so the most starved machines seemed to have the most to spare. It now counts as used.
- A link that was the limit only now and then could fill the cores to 55% with the hardest coding, and to 80% with computed copies. Those limits now hold only for a saturated link, and otherwise they are 39 and 56%.

## Capped links
These runs, of 60 jobs on eight workers at 12 Mbit/s, used the geometric mean without the last changes. They settle nothing, since idle cores decide how much is coded and computed, and other programs had the cores.

| The machine's load | Before, jobs an hour | After |
|---|---|---|
| About 70, and not recorded for each run | 6,383 | 4,137 |
| 125 to 145 | 3,221 | 3,259 |

The first pair led to the replay, and to letting one slow direction decide for both.

## Spending less of a busy core lost on capped links
With the lower shares of 3233ba2ae, and all else that came with them, `capped-links` did 6,630, 6,681 and 6,728 jobs an hour at 9b6177a85, against 7,999, 7,695 and 8,158 at 04b6a0b5, timed alternately.
Copies took 486 to 516 MB against 365 to 407, and two runs repeated 20 and 43 tasks where the older build repeated none.
The shares are back at their former values, but they were not the cause: 74c471ed8 did 6,639, 6,252 and 6,841 against 8,926, 7,552 and 8,014, with copies of 518 to 547 MB against 306 to 399.

`SlowNetworkTest` twice failed for repeated tasks as well. A task that needs a full link is now hedged only if it has stalled or its worker is silent, since its repeat needs that link too.

## A link that has just become slow
We traced every copy of 40 jobs at scale 2, on eight workers whose links were capped at 12 Mbit/s after a warm-up. The machine's load was over 80, so workers were told that their cores were idle. Each line is one run, and its time means nothing.

| MB of copies | In all | From tasks that could be repeated | Of those, written while the link was taken for free | Sent |
|---|---|---|---|---|
| Three late answers mark a link slow | 102 | 74 | 37 | 64 |
| **One of over 500 ms does, if no other was fast** | 102 | 73 | 28 | 58 |

Once a writer knew of its full link, holders computed over nine tenths of what they could. **The loss is in the first ten seconds.** The warm-up leaves upload windows of 14 to 22 MB, which is over nine seconds of the capped link.
So the first tasks' files leave at once, third copies included, and nothing can be called back when the first late answer comes.
04b6a0b5 probably began with small windows, since it took busy peers for a full link. That was not traced.

**The goal for `capped-links`, 1.15 times 04b6a0b5 with no more bytes, is missed.** It was last timed at 0.83, before this change, whose 6 MB are a small part of the gap. What the change costs on starved machines with free links was not measured.
Next, let a chunk that is on its way be withdrawn. A run whose links are capped from the start would tell whether anything but this transition was lost.

### An unused window shrinks back
A window now halves for each second in which it was never full, down to its initial 4 MB, as TCP's does (RFC 2861). A quick link doubles it in each round trip, so it should be whole again after three; that cost was not measured.
We ran 60 jobs at scale 2 on eight workers at 12 Mbit/s, after a warm-up on free links, once each way. No answer was wrong.

| | The machine's load, on 32 cores | Copies, MB | Carried, MB | Seconds for the jobs | Tasks repeated |
|---|---|---|---|---|---|
| Before | 34 to 48 | 180.5 | 346.9 | 32.6 | 0 |
| After | 46 to 120 | 158.5 | 328.7 | 35.5 | 7 |

**That does not prove a gain.** Copies fell by 12%, but those of one build differ by a tenth between quiet runs, and the jobs were slower, under more load. `capped-links` has not been timed with it.
It cannot save more than what leaves before the verdict. In a quiet trace of 16 workers, that was about 190 of 500 MB, and about 300 came from tasks that cannot be repeated.

Not built: a floor below the initial size, since 4 MB is still nearly three seconds of such a link; counting the first late answer's time as pressure; and letting a quick verdict lapse, which would take busy peers for a full link again.
