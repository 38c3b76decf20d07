"""Real Stowage processes, and the faults that can strike them and their network."""

import collections
import os
import re
import shutil
import signal
import subprocess

CATALOGS = ["catalog0", "catalog1", "catalog2"]
COORDINATORS = ["coordinator0", "coordinator1"]
# The racks are unequal, so that copies placed without regard to them would often share one.
RACKS = {"worker0": "a", "worker1": "a", "worker2": "a", "worker3": "a", "worker4": "b", "worker5": "b"}
WORKERS = list(RACKS)
NODES = CATALOGS + COORDINATORS + WORKERS
COPY_DEADLINE_SECONDS = 60


def port(name):
    return 7000 + NODES.index(name)


def sql_port(name):
    return 5432 + COORDINATORS.index(name)


def group(name):
    """Each node runs in a Unix group of its own, by which the firewall knows its packets."""
    return 40000 + NODES.index(name)


class Cluster:
    def __init__(self, launcher, folder):
        self.launcher = launcher
        self.folder = folder
        self.processes = {}
        self.secrets = folder / "secrets"
        subprocess.run([launcher, "init", "--secrets", self.secrets], check=True, stdout=subprocess.DEVNULL)
        self.password = re.search(r"admin_password\W+([\w-]+)", self.secrets.read_text())[1]

    def start(self, *names):
        for name in names:
            role = name.rstrip("0123456789")
            options = ["--role", role, "--name", name, "--machine", name, "--listen", port(name), "--cores", 2]
            options += ["--seeds", ",".join(f"127.0.0.1:{port(member)}" for member in CATALOGS)]
            options += ["--data", self.folder / name, "--secrets", self.secrets]
            if role == "worker":
                options += ["--memory", "512m", "--rack", RACKS[name]]
            elif role == "coordinator":
                options += ["--memory", "768m", "--sql", sql_port(name), "--copy-deadline", COPY_DEADLINE_SECONDS]
            else:
                options += ["--memory", "384m"]
            with open(self.folder / f"{name}.log", "ab") as log:
                command = [self.launcher, "node", *map(str, options)]
                self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, group=group(name))

    def kill(self, *names):
        victims = [self.processes.pop(name) for name in names if name in self.processes]
        for process in victims:
            process.kill()
        for process in victims:
            process.wait()

    def exited(self):
        """The nodes that ended without being killed."""
        return [name for name, process in self.processes.items() if process.poll() is not None]

    def pause(self, name):
        self.processes[name].send_signal(signal.SIGSTOP)

    def resume(self, name):
        self.processes[name].send_signal(signal.SIGCONT)

    def fail_writes(self, name, failing):
        command = ["prlimit", f"--pid={self.processes[name].pid}", f"--fsize={0 if failing else 'unlimited'}:"]
        subprocess.run(command, check=True, group=group(name))

    def save_disk(self, name):
        self.pause(name)
        os.waitid(os.P_PID, self.processes[name].pid, os.WSTOPPED)
        shutil.copytree(self.folder / name, self.folder / f"{name}.old")
        self.resume(name)

    def restore_disk(self, name):
        self.empty_disk(name)
        (self.folder / f"{name}.old").rename(self.folder / name)

    def empty_disk(self, name):
        shutil.rmtree(self.folder / name)

    def pairs_of_holders(self):
        """Counts, for each pair of workers, the data files that are on their disks and on no other."""
        holders = collections.defaultdict(list)
        for worker in WORKERS:
            for _, _, files in os.walk(self.folder / worker):
                for file in files:
                    if file.endswith(".parquet"):
                        holders[file].append(worker)
        return collections.Counter(tuple(workers) for workers in holders.values() if len(workers) == 2)


class Network:
    """The loopback of this process's own network namespace, which all nodes and clients share."""

    def __init__(self):
        self.run("ip link set lo up mtu 1500 gso_max_size 16000")

    def cap(self, mbit):
        self.run(f"tc qdisc replace dev lo root tbf rate {mbit}mbit burst 64k latency 100ms")

    def uncap(self):
        self.run("tc qdisc replace dev lo root pfifo")

    def lose(self, percent):
        self.drop(f"numgen random mod 100 < {percent}")

    def mute(self, name):
        self.drop(f"meta mark {group(name)}")

    def refuse_callers(self, name):
        """Nobody can call the node, but its own calls, and so its heartbeats, are answered."""
        self.drop(f"tcp dport {port(name)}")

    def cut(self, sender, receiver):
        self.drop(f"meta mark {group(sender)} tcp dport {port(receiver)}")

    def isolate(self, names):
        """The nodes can neither send nor be called, as when their rack's switch fails."""
        groups, ports = (", ".join(str(number(name)) for name in names) for number in (group, port))
        self.drop(f"meta mark {{ {groups} }}", f"tcp dport {{ {ports} }}")

    def drop(self, *conditions):
        # Packets are dropped as they arrive, so that their sender gets no error.
        marks = "".join(f"meta skgid {group(name)} meta mark set {group(name)}; " for name in NODES)
        drops = "".join(f"{condition} counter drop; " for condition in conditions)
        rules = f"""table inet faults {{
            chain sent {{ type filter hook output priority 0; {marks} }}
            chain received {{ type filter hook input priority 0; {drops} }}
        }}"""
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

    def heal(self):
        """Ends all cuts and loss, and returns how many packets they dropped."""
        dropped = sum(map(int, re.findall(r"packets (\d+)", self.run("nft list ruleset"))))
        self.run("nft flush ruleset")
        return dropped

    def bytes_sent(self):
        return int(re.search(r"Sent (\d+)", self.run("tc -s qdisc show dev lo"))[1])

    @staticmethod
    def run(command):
        return subprocess.run(command.split(), check=True, capture_output=True, text=True).stdout
