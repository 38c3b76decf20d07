#!/usr/bin/env -S unshare --net /usr/bin/python3 -B
"""Runs clients on a real cluster under congestion or faults, and judges their record. See README.md."""

import argparse
import contextlib
import random
import sys
import threading
import time
from pathlib import Path

from changes import SUBJECTS, ChangeClient
from clients import Client, Record
from cluster import CATALOGS, COORDINATORS, NODES, RACKS, WORKERS, Cluster, Network
from layouts import AUTOMATIC, TABLES, LayoutClient
from promises import judge

FAULT_SECONDS = 9
RACK_FAULT_SECONDS = 45
RECOVERY_SECONDS = 150


class Check:
    def __init__(self, options):
        self.random = random.Random(options.seed)
        self.mbit = options.mbit
        self.network = Network()
        self.cluster = Cluster(options.stowage, options.folder)
        self.record = Record(options.folder / "record.jsonl")
        self.client = Client(self.record, self.cluster.password)
        self.layout_client = LayoutClient(self.client)
        self.change_client = ChangeClient(self.client, options.folder.resolve() / "lake")

    def run(self, scenario):
        try:
            self.cluster.start(*NODES)
            self.await_recovery("start")
            self.client.create_tables()
            self.await_recovery("setup")
            scenario(self)
        finally:
            self.cluster.kill(*NODES)
        return judge(self.record.events)

    def load(self, joiners, rest):
        client = self.client
        actions = [(client.join, rest)] * joiners + [(client.append, 0.3)] * 2 + [(client.read, 0.3)] * 2
        actions += [(client.increment, 1)] * 2 + [(client.load, 3), (client.look_at_copies, 1), (client.look_at_nodes, 1)]
        return self.repeating(actions)

    @contextlib.contextmanager
    def repeating(self, actions):
        """Repeats each action in a thread of its own, with the given seconds of rest in between."""
        stop = threading.Event()

        def repeat(action, seconds):
            while not stop.wait(seconds):
                action()

        threads = [threading.Thread(target=repeat, args=action, daemon=True) for action in actions]
        for thread in threads:
            thread.start()
        yield
        assert all(thread.is_alive() for thread in threads), "a client has stopped early"
        stop.set()
        for thread in threads:
            thread.join()

    def eventually(self, condition, began):
        while not condition():
            if self.record.now() - began > RECOVERY_SECONDS:
                return False
            time.sleep(0.5)
        return True

    def await_recovery(self, after):
        """Waits until all nodes are up, and then until the tables that exist by then have had three copies."""
        began = self.record.now()

        def all_up():
            return {name for name, state, _ in self.client.look_at_nodes()["rows"] or [] if state == "up"} >= set(NODES)

        def lacking():
            return {name for name, count, _ in self.client.look_at_copies()["rows"] if count < 3}

        def all_copied():
            awaited.intersection_update(lacking())
            return not awaited

        complete = self.eventually(all_up, began)
        if complete:
            awaited = lacking()
            complete = self.eventually(all_copied, began)
        seconds = round(self.record.now() - began, 1)
        print(self.record.add("recovery", after=after, complete=complete, seconds=seconds, exited=self.cluster.exited()), flush=True)

    def look_at_jobs(self):
        columns = "id, shuffled_bytes, naive_bytes, target, retries, retry_bytes"
        self.client.settle("jobs", f"SELECT {columns} FROM system.jobs WHERE state = 'done'")

    def congestion(self):
        self.network.cap(self.mbit)
        since = self.record.now()
        with self.load(joiners=6, rest=0):
            for loss, seconds in [(0, 130), (2, 50)]:
                self.network.lose(loss)
                before = self.network.bytes_sent()
                self.client.append_with_parameters()
                time.sleep(seconds)
                mbit = (self.network.bytes_sent() - before) * 8e-6 / (self.record.now() - since)
                dropped = self.network.heal()
                since = self.record.add("congestion", since=since, loss=loss, mbit=round(mbit, 1), dropped=dropped)["at"]
        self.await_recovery("congestion")
        self.network.uncap()
        self.look_at_jobs()
        self.lose_two_disks()
        self.client.read_everything()

    def faults(self):
        episodes = [(fault, role) for fault in (self.crash, self.pause, self.mute) for role in (WORKERS, COORDINATORS, CATALOGS)]
        episodes += [(fault, role) for fault in (self.empty_disk, self.old_disk) for role in (WORKERS, CATALOGS)]
        episodes += [(self.refuse_callers, WORKERS), (self.cut, WORKERS), (self.fail_writes, CATALOGS), (self.fail_writes, WORKERS)]
        with self.load(joiners=2, rest=4):
            self.inject(episodes)
            self.blackout()
        self.lagging_majority()
        self.look_at_jobs()
        self.lose_two_disks()
        self.client.read_everything()

    def layouts(self):
        layouts = self.layout_client
        layouts.create_tables()
        self.await_recovery("setup")
        writers = [(layouts.append, 0.4)] * 2 + [(layouts.maintain, 1.5)] * 2
        episodes = [(self.crash, COORDINATORS), (self.pause, COORDINATORS), (self.crash, CATALOGS)]
        episodes += [(fault, WORKERS) for fault in (self.pause, self.empty_disk, self.old_disk)]
        with self.repeating([(layouts.rank, 0.4)] * 3 + [(layouts.look_at_layouts, 0.5)]):
            with self.load(joiners=1, rest=4), self.repeating(writers):
                self.cut_off_rack("b")
                self.inject(episodes)
                self.cut_off_rack("a")
                self.blackout()
            self.lose_layout_holders()
        self.look_at_jobs()
        layouts.look_at_jobs()
        self.client.read_everything()
        for table in TABLES:
            layouts.rank(table)

    def changes(self):
        changes = self.change_client
        changes.create_tables()
        self.await_recovery("setup")
        actions = [(changes.transfer, 0.5), (changes.merge, 0.5), (changes.read, 0.1)] * 2
        actions += [(changes.swap, 0.5), (changes.export_and_load, 1), (changes.extend_join, 1), (changes.alter, 3)]
        episodes = [(fault, role) for fault in (self.crash, self.pause, self.empty_disk) for role in (WORKERS, COORDINATORS, CATALOGS)]
        with self.repeating(actions + [(changes.look_at_stored_join, 5)]):
            self.inject(episodes + [(self.old_disk, WORKERS)])
            self.blackout()
        self.await_recovery("writes")
        self.look_at_jobs()
        self.lose_two_disks()
        self.client.read_everything()
        for subject in SUBJECTS:
            changes.read(subject)

    def inject(self, episodes):
        """Applies each fault to one node of its role, in a random order, and waits for the recovery from each."""
        self.random.shuffle(episodes)
        for fault, role in episodes:
            node = self.random.choice(role)
            capped = self.random.random() < 0.4
            if capped:
                self.network.cap(self.mbit)
            self.record.add("fault", fault=fault.__name__, node=node, capped=capped)
            fault(node)
            self.network.uncap()
            self.await_recovery(f"{fault.__name__} {node}")

    def crash(self, node, spoil=lambda node: None):
        self.cluster.kill(node)
        spoil(node)
        time.sleep(self.random.choice([0, FAULT_SECONDS]))
        self.cluster.start(node)
        self.await_start()

    def await_start(self):
        """A killed node is shown as up until it has been silent for six seconds."""
        time.sleep(7)

    def empty_disk(self, node):
        self.crash(node, self.cluster.empty_disk)

    def old_disk(self, node):
        self.cluster.save_disk(node)
        time.sleep(5)
        self.crash(node, self.cluster.restore_disk)

    def pause(self, node):
        self.cluster.pause(node)
        time.sleep(FAULT_SECONDS)
        self.cluster.resume(node)

    def fail_writes(self, node):
        self.cluster.fail_writes(node, True)
        time.sleep(FAULT_SECONDS)
        self.record.add("unwritable", node=node, nodes=self.client.look_at_nodes()["rows"])
        self.cluster.fail_writes(node, False)

    def mute(self, node):
        self.network.mute(node)
        self.heal_later()

    def refuse_callers(self, node):
        self.network.refuse_callers(node)
        self.heal_later()

    def cut(self, node):
        self.network.cut(self.random.choice([worker for worker in WORKERS if worker != node]), node)
        self.heal_later()

    def heal_later(self):
        time.sleep(FAULT_SECONDS)
        self.record.add("healed", dropped=self.network.heal())

    def cut_off_rack(self, rack):
        """The rack stays away for long enough to lose its places in the copysets."""
        before = self.client.places()
        since = self.record.add("fault", fault="rack", node=rack)["at"]
        self.network.isolate([worker for worker in WORKERS if RACKS[worker] == rack])
        time.sleep(RACK_FAULT_SECONDS)
        healed = self.record.add("rack away", since=since, dropped=self.network.heal())["at"]
        self.await_recovery(f"rack {rack}")
        self.eventually(lambda: self.client.places() == before, healed)
        self.record.add("rack back", rack=rack, before=before, after=self.client.places())

    def blackout(self):
        """Everything is killed under load. A member comes back on an old disk, and a worker on an empty one."""
        member, worker = self.random.choice(CATALOGS), self.random.choice(WORKERS)
        self.cluster.save_disk(member)
        time.sleep(5)
        self.record.add("fault", fault="blackout", node=[member, worker])
        self.cluster.kill(*NODES)
        self.cluster.restore_disk(member)
        self.cluster.empty_disk(worker)
        self.cluster.start(*NODES)
        self.await_start()
        self.await_recovery("blackout")

    def lagging_majority(self):
        """Only one member keeps a confirmed write. The other two are started first, and must wait for it."""
        absent, forgetful, keeper = self.random.sample(CATALOGS, 3)
        self.record.add("fault", fault="lagging majority", node=[absent, forgetful])
        self.cluster.save_disk(forgetful)
        self.cluster.kill(absent)
        self.client.load()
        table = [event for event in self.record.events if event["kind"] == "load"][-1]["table"]
        self.cluster.kill(forgetful, keeper)
        self.cluster.restore_disk(forgetful)
        self.cluster.start(absent, forgetful)
        answers = []
        probe = threading.Thread(target=lambda: answers.append(self.client.send(f"SELECT count(*) FROM {table}")[0]))
        probe.start()
        probe.join(20)
        self.record.add("probe", answer=answers[0] if answers else "none")
        self.cluster.start(keeper)
        self.await_start()
        self.await_recovery("lagging majority")

    def lose_layout_holders(self):
        """Empties the only two disks that have some file of a layout, as soon as a compaction has returned."""
        layouts = self.layout_client
        layouts.refresh()
        self.await_recovery("writes")
        time.sleep(FAULT_SECONDS)
        [(holders, _)] = self.cluster.pairs_of_holders().most_common(1)
        layouts.alter(AUTOMATIC, "COMPACT")
        since = self.record.now()
        self.lose_two_disks(holders)
        layouts.refresh()
        self.record.add("layout holders lost", since=since)
        layouts.look_at_layouts("rebuilt layouts")

    def lose_two_disks(self, workers=None):
        workers = workers or self.random.sample(WORKERS, 2)
        self.record.add("fault", fault="two disks", node=workers)
        self.cluster.kill(*workers)
        for worker in workers:
            self.cluster.empty_disk(worker)
        self.cluster.start(*workers)
        self.await_start()
        self.await_recovery("two disks")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=["congestion", "faults", "layouts", "changes"])
    parser.add_argument("folder", type=Path, help="a new folder, for the nodes' data and logs and the record")
    parser.add_argument("--seed", type=int, default=1, help="draws the faults")
    parser.add_argument("--mbit", type=int, default=30, help="the capped link's rate")
    parser.add_argument("--stowage", type=Path, default=Path(__file__).resolve().parents[2] / "stowage")
    options = parser.parse_args()
    if "state DOWN" not in Network.run("ip link show lo"):
        sys.exit("Run this file as a program, so that it gets a network namespace of its own.")
    options.folder.mkdir(parents=True)
    sys.exit(1 if Check(options).run(getattr(Check, options.scenario)) else 0)
