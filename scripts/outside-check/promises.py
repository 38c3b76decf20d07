"""Holds a record against each promise. Run with the path of a record, it judges that record again."""

import collections
import json
import math
import sys

from changes import SUBJECTS, right_answer
from clients import BATCH_ROWS, digest, is_unknown, joined_rows, joined_summary
from cluster import CATALOGS, COPY_DEADLINE_SECONDS, RACKS
from layouts import BY_HAND, SKEWED, TABLES, ranking

# The documents give no times for a copy that is not held back, so these two are this check's own.
PROMPT_COPY_SECONDS = 20
OVERDUE_COPY_SECONDS = 45


def of(events, *kinds, code=None):
    return [event for event in events if event["kind"] in kinds and code in (None, event.get("code"))]


def congested(events):
    """The events of statements that ran while the link was capped or lossy, and nothing else was wrong."""
    periods = [(period["since"], period["at"]) for period in of(events, "congestion")]
    return [e for e in events if "sent" in e and any(since <= e["sent"] <= until for since, until in periods)]


def answers_are_right(events):
    for read in of(events, "summary", code="ok"):
        yield read["rows"] == joined_summary(read["step"]), read


def confirmed_tables_stay_and_failed_ones_never_appear(events):
    writes = {write["table"]: write for write in of(events, "join", "load")}
    digests = {step: digest(joined_rows(step)) for step in {write["step"] for write in of(events, "join")}}
    for read in of(events, "contents"):
        write = writes[read["table"]]
        if write["code"] == "ok":
            yield read["rows"] == (write.get("digest") or digests[write["step"]]), read
        else:
            yield read["code"] == "42P01" or read["rows"] == digest([]), read


def batches_seen(appends, reads):
    """For each read, the batches that it lacks although they were confirmed or seen before, and those that it must not have."""
    first_seen = {}
    for read in reads:
        for batch, *_ in read["rows"]:
            first_seen.setdefault(batch, read["at"])
    for read in reads:
        seen = {batch for batch, *_ in read["rows"]}
        required = {a["batch"] for a in appends if a["code"] == "ok" and a["at"] < read["sent"]}
        required |= {batch for batch, at in first_seen.items() if at < read["sent"]}
        allowed = {a["batch"] for a in appends if (a["code"] == "ok" or is_unknown(a["code"])) and a["sent"] < read["at"]}
        yield read, required - seen, seen - allowed


def batches_appear_whole_and_once_and_stay(events):
    for read, missing, forbidden in batches_seen(of(events, "append"), of(events, "ledger", code="ok")):
        broken = [row for row in read["rows"] if row[1:] != [BATCH_ROWS, sum(range(BATCH_ROWS))]]
        yield not (missing or forbidden or broken), (read["at"], missing, forbidden, broken)


def the_last_reading_succeeds(events):
    """A read may fail under a fault, so without this a table that was lost altogether would go unnoticed."""
    for last in of(events, "last reading"):
        for read in of(events, "ledger", "counter", "ranking", "changed"):
            if read["sent"] >= last["at"]:
                yield read["code"] == "ok", read


def no_read_is_told_that_a_confirmed_table_is_missing(events):
    for read in of(events, "summary", "ledger", "counter", "ranking", "changed"):
        yield read["code"] != "42P01", read


def layouts_and_compaction_change_no_answer(events):
    for table in TABLES:
        appends = [append for append in of(events, "append to ranked") if append["table"] == table]
        reads = [read for read in of(events, "ranking", code="ok") if read["table"] == table]
        for read, missing, forbidden in batches_seen(appends, reads):
            right = ranking(table, [batch for batch, *_ in read["rows"]])
            wrong = [row for row in right if row not in read["rows"]]
            yield read["rows"] == right and not missing and forbidden == {0}, (table, read["at"], missing, forbidden, wrong)


def no_job_fails_for_the_loss_of_a_layout(events):
    for loss in of(events, "layout holders lost"):
        for read in of(events, "ranking"):
            if read["at"] >= loss["since"]:
                yield read["code"] == "ok", read


def a_refresh_rebuilds_a_lost_layout(events):
    for look in of(events, "rebuilt layouts"):
        whole = {table for table, automatic, _, behind, copies, *_ in look["rows"] if not automatic and not behind and copies >= 2}
        yield whole == set(BY_HAND), look


def nobody_can_create_the_user_system(events):
    for attempt in of(events, "user system"):
        yield attempt["code"] != "ok", attempt


def jobs_go_on_without_a_rack(events):
    """Once the rack has been declared dead, jobs that read only a table with three copies do not need it."""
    for away in of(events, "rack away"):
        joins = [join for join in of(events, "join") if join["sent"] > away["since"] + 10 and join["at"] < away["at"]]
        yield away["dropped"] > 0 and {join["code"] for join in joins} == {"ok"}, (away, joins)


def a_rack_gets_its_former_places_back(events):
    for back in of(events, "rack back"):
        yield back["before"] == back["after"], back


def layout_coverage(events):
    """What the scenario `layouts` must have met for its verdicts to mean anything."""
    counts = dict.fromkeys(["reads of a fresh layout", "reads of a lagging layout", "reads of a layout that omits a key",
                            "compactions by hand", "compactions by the system", "automatic layouts"], 0)
    for user, sql, shuffled, naive, rows, exchanges, *_ in of(events, "layout jobs")[0]["rows"]:
        if " COMPACT" in sql and rows:
            counts["compactions by the system" if user == "system" else "compactions by hand"] += 1
        elif " ADD LAYOUT" in sql and user == "system":
            counts["automatic layouts"] += 1
        # Without a layout, the query moves over half of the naive plan's bytes. With a fresh one, it only gathers its result.
        elif sql.startswith("SELECT") and shuffled < 0.4 * naive:
            kind = "layout that omits a key" if SKEWED in sql else "fresh layout" if exchanges == 1 else "lagging layout"
            counts[f"reads of a {kind}"] += 1
    since = of(events, "layout holders lost")[0]["since"]
    looks = [look for look in of(events, "layouts", code="ok") if look["sent"] > since]
    # These layouts had just been refreshed, and nothing was written since, so only the loss can have emptied one.
    states = [row for look in looks for row in look["rows"] if row[0] in BY_HAND and not row[1]]
    counts["looks at a lost layout"] = sum(rows == 0 or copies == 0 for _, _, rows, _, copies, *_ in states)
    return counts


def the_scenario_met_what_it_is_about(events):
    if of(events, "layout jobs"):
        for what, count in layout_coverage(events).items():
            yield count > 0, what
    if of(events, "change"):
        for what, count in change_coverage(events).items():
            yield count > 0, what


def changes_appear_whole_and_once_and_stay(events):
    for subject in SUBJECTS:
        changes = [change for change in of(events, "change") if change["subject"] == subject]
        reads = [read for read in of(events, "changed", code="ok") if read["subject"] == subject]
        for read, missing, forbidden in batches_seen(changes, reads):
            missing, forbidden = ({batch for batch in batches if batch > 0} for batches in (missing, forbidden))
            right = right_answer(subject, {batch for batch, *_ in read["rows"] if batch > 0})
            wrong = [row for row in read["rows"] if row not in right]
            yield read["rows"] == right and not (missing or forbidden), (subject, read["at"], missing, forbidden, wrong)


def changes_fail_only_for_a_conflict_or_a_fault(events):
    """Such errors as a missing file or a name that is taken would show that an earlier statement had left something half done."""
    for statement in of(events, "change", "changed", "export", "rollback"):
        yield statement["code"] in ("ok", "40001", "58030"), statement


def change_coverage(events):
    """What the scenario `changes` must have met for its verdicts to mean anything."""
    counts = {subject: sum(change["subject"] == subject for change in of(events, "change", code="ok")) for subject in SUBJECTS}
    counts["rollbacks"] = len(of(events, "rollback", code="ok"))
    counts["changes sent again after an unknown outcome"] = sum(
        any(is_unknown(code) for _, code, _ in change["errors"]) for change in of(events, "change"))
    counts["reads of the stored join"] = max(reads for look in of(events, "stored join reads", code="ok") for [reads] in look["rows"])
    return counts


def no_update_is_lost(events):
    increments = of(events, "increment", code="ok")
    for read in of(events, "counter", code="ok"):
        least = sum(increment["at"] < read["sent"] for increment in increments)
        most = sum(increment["sent"] < read["at"] for increment in increments)
        yield read["rows"] in [[[n]] for n in range(least, most + 1)], (least, most, read)


def a_key_has_one_outcome(events):
    for again in of(events, "same key"):
        yield again["code"] == again["first"], again


def a_key_stands_for_one_statement(events):
    for misuse in of(events, "misused key"):
        yield misuse["code"] == "22023", misuse


def every_outcome_becomes_known(events):
    for statement in events:
        if "code" in statement:
            yield not is_unknown(statement["code"]) and statement["code"] not in ("53000", "XX000"), statement


def no_job_moves_more_than_the_naive_plan(events):
    for jobs in of(events, "jobs"):
        for job, shuffled, naive, *_ in jobs["rows"]:
            yield shuffled <= naive, job


def congestion_fails_no_job(events):
    for statement in congested(events):
        if statement["kind"] != "misused key":
            yield statement["code"] == "ok" and not statement["errors"], statement


def congestion_repeats_no_work(events):
    if of(events, "congestion"):
        for job, _, _, target, retries, retry_bytes in of(events, "jobs")[0]["rows"]:
            # The counter's two writers race, and the loser is meant to run again.
            if target != "counter":
                yield retries == retry_bytes == 0, (job, target, retries, retry_bytes)


def congestion_gets_no_node_declared_dead(events):
    """Members of the catalog are never declared dead: their state only says whether they answered just then."""
    looks = of(congested(events), "nodes", code="ok")
    views = [sorted(row for row in look["rows"] if row[0] not in CATALOGS) for look in looks]
    for view in views:
        yield view == views[0] and all(state == "up" for _, state, _ in view), view


def copies_are_in_two_racks(events):
    for look in of(congested(events), "holders", code="ok"):
        for [machines] in look["rows"]:
            yield len({rack for worker, rack in RACKS.items() if worker in machines}) == 2, look


def third_copy_waits(events, kind):
    """For each table written under congestion, the longest time after which it was still seen to lack a copy."""
    # The disks that are emptied afterwards take copies away again. The recovery from that is judged by itself.
    first_fault = min((fault["at"] for fault in of(events, "fault")), default=math.inf)
    looks = [look for look in of(events, "copies", code="ok") if look["sent"] < first_fault]
    lacking = {name: look["sent"] for look in looks for name, copies, _ in look["rows"] if copies < 3}
    return {w["table"]: max(0, lacking.get(w["table"], 0) - w["at"]) for w in of(congested(events), kind, code="ok")}


def third_copies_of_outside_rows_do_not_wait(events):
    for table, wait in third_copy_waits(events, "load").items():
        yield wait <= PROMPT_COPY_SECONDS, (table, wait)


def third_copies_of_computed_rows_wait_on_a_full_link(events):
    if waits := third_copy_waits(events, "join"):
        yield max(waits.values()) > PROMPT_COPY_SECONDS, waits


def third_copies_follow_the_deadline(events):
    for table, wait in third_copy_waits(events, "join").items():
        yield wait <= COPY_DEADLINE_SECONDS + OVERDUE_COPY_SECONDS, (table, wait)


def the_cluster_recovers_by_itself(events):
    for recovery in of(events, "recovery"):
        yield recovery["complete"] and not recovery["exited"], recovery


def members_that_lack_a_write_do_not_answer(events):
    for probe in of(events, "probe"):
        yield probe["answer"] not in ("ok", "42P01"), probe


PROMISES = [
    answers_are_right,
    confirmed_tables_stay_and_failed_ones_never_appear,
    batches_appear_whole_and_once_and_stay,
    the_last_reading_succeeds,
    no_read_is_told_that_a_confirmed_table_is_missing,
    no_update_is_lost,
    a_key_has_one_outcome,
    a_key_stands_for_one_statement,
    every_outcome_becomes_known,
    no_job_moves_more_than_the_naive_plan,
    congestion_fails_no_job,
    congestion_repeats_no_work,
    congestion_gets_no_node_declared_dead,
    copies_are_in_two_racks,
    third_copies_of_outside_rows_do_not_wait,
    third_copies_of_computed_rows_wait_on_a_full_link,
    third_copies_follow_the_deadline,
    the_cluster_recovers_by_itself,
    members_that_lack_a_write_do_not_answer,
    layouts_and_compaction_change_no_answer,
    no_job_fails_for_the_loss_of_a_layout,
    a_refresh_rebuilds_a_lost_layout,
    nobody_can_create_the_user_system,
    jobs_go_on_without_a_rack,
    a_rack_gets_its_former_places_back,
    changes_appear_whole_and_once_and_stay,
    changes_fail_only_for_a_conflict_or_a_fault,
    the_scenario_met_what_it_is_about,
]


def judge(events):
    """Prints the verdict on each promise, and returns the number of breaches."""
    total = 0
    for promise in PROMISES:
        checks = list(promise(events))
        breaches = [evidence for kept, evidence in checks if not kept]
        verdict = f"{len(breaches)} BREACHES in" if breaches else "kept in"
        print(f"{promise.__name__.replace('_', ' ')}: " + (f"{verdict} {len(checks)}" if checks else "untried"))
        for evidence in breaches[:3]:
            print("   ", str(evidence)[:700])
        total += len(breaches)
    statements = [event for event in events if "code" in event and event["kind"] != "misused key"]
    print("faults:", len(of(events, "fault")), "outcomes:", dict(collections.Counter(s["code"] for s in statements)))
    print("errors on the way:", dict(collections.Counter(error[1] for s in statements for error in s["errors"])))
    for period in of(events, "congestion"):
        print(period)
    if of(events, "layout jobs"):
        print(layout_coverage(events))
    if of(events, "change"):
        print(change_coverage(events))
    for kind in ("load", "join"):
        if waits := sorted(third_copy_waits(events, kind).values()):
            print(f"third copies of {len(waits)} {kind}s: median {waits[len(waits) // 2]:.1f} s, longest {waits[-1]:.1f} s")
    return total


if __name__ == "__main__":
    with open(sys.argv[1]) as lines:
        sys.exit(1 if judge([json.loads(line) for line in lines]) else 0)
