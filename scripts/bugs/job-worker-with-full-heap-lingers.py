"""Hang: a worker whose heap stays full can collect garbage for minutes. It answers nobody, but does not end, so nothing starts it again.

Promise: P48 and P49, and docs/guarantees.md: "Should a worker's heap fill all the same, the task fails and is tried elsewhere."
Shown: in the promise check's seed 607, coordinators of the release before filled an upgraded worker's heap with requests. Here an agent does what they did:
its threads add small objects for as long as there is room, and survive each OutOfMemoryError.
Cause: a worker ends only if an Error ends one of its threads, and WorkerNodeRunner.uncaught has first logged it. Most threads catch the error, and logging needs memory.
Fix: end a worker that has done nearly nothing but collect garbage for a while, from a thread that allocates nothing (FullHeapWatchdog).
"""
import os
import subprocess
import time

from harness import cluster, expect, main

SECONDS = 60
AGENT = """
public class Filler {
  static final Object[] held = new Object[8];
  static volatile Object garbage;

  public static void agentmain(String ignored) {
    for (int n = 0; n < held.length; n++) {
      int own = n;
      Thread.ofPlatform().daemon().start(() -> {
        while (true) {
          try {
            held[own] = new Object[] {held[own], new Object[] {new Object(), new Object()}};
            garbage = new byte[200];
          } catch (OutOfMemoryError e) {
            continue;
          }
        }
      });
    }
  }
}
"""


def has_ended(pid):
    try:
        with open(f'/proc/{pid}/stat') as stat:
            return stat.read().rsplit(')', 1)[1].split()[0] == 'Z'
    except OSError:
        return True


def reproduce():
    tools = subprocess.check_output('scripts/find-jdk', text=True).strip() + '/bin'
    with cluster(worker_cores=2) as c:
        for name, text in ('Filler.java', AGENT), ('manifest', 'Agent-Class: Filler\n'):
            with open(f'{c.scratch}/{name}', 'w') as file:
                file.write(text)
        subprocess.run([f'{tools}/javac', 'Filler.java'], cwd=c.scratch, check=True)
        subprocess.run([f'{tools}/jar', 'cfm', 'filler.jar', 'manifest', 'Filler.class'], cwd=c.scratch, check=True)
        pid = c.nodes('worker')[0]['pid']
        said = subprocess.check_output([f'{tools}/jcmd', str(pid), 'JVMTI.agent_load', f'{c.scratch}/filler.jar'], text=True)
        assert 'return code: 0' in said, said
        deadline = time.monotonic() + SECONDS
        while not has_ended(pid) and time.monotonic() < deadline:
            time.sleep(.5)
        expect(f'a worker whose heap stays full ends within {SECONDS} s', has_ended(pid), c.session().outcome("SELECT name, state FROM system.nodes WHERE role = 'worker'"))
        if not has_ended(pid):
            os.kill(pid, 9)


main(reproduce)
