package io.stowage.bench.scheduling;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Two processes that spin on one core, and so leave a worker there about a third of it. */
final class BusyLoops implements AutoCloseable {
  private static final int LOOPS = 2;

  /** A loop ends by itself if the benchmark is killed. */
  private static final String SPIN = "while kill -0 $PPID; do :; done";

  private final List<Process> loops = new ArrayList<>();

  BusyLoops(int core) throws IOException {
    for (int loop = 0; loop < LOOPS; loop++) {
      // Linux may share a core by sessions first, so each loop gets one of its own.
      loops.add(
          new ProcessBuilder(
                  "setsid", "taskset", "--cpu-list", Integer.toString(core), "sh", "-c", SPIN)
              .start());
    }
  }

  @Override
  public void close() {
    loops.forEach(Process::destroyForcibly);
  }
}
