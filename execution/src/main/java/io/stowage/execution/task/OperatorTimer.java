package io.stowage.execution.task;

import io.stowage.execution.operator.TaskCheckpoint;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.stage.OperatorWork;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Divides one task's time and spilled bytes among its operators. Each is charged for what happens
 * while it is the innermost one running. Say that a sort is asked for a batch at 0 ms, calls its
 * scan from 1 to 4 ms, and returns at 9 ms: the sort is charged 6 ms, and the scan 3. Whatever
 * happens outside all operators, such as encoding the task's output, is charged to the root.
 */
final class OperatorTimer {
  private static final int ROOT = 0;

  private final long[] nanos;
  private final long[] spilledBytes;
  private final BitSet entered = new BitSet();
  private final List<TaskContext> contexts = new ArrayList<>();
  private final TaskCheckpoint checkpoint;
  private int current = ROOT;
  private long chargedUntil;
  private long chargedSpill;

  OperatorTimer(int nodes, TaskCheckpoint checkpoint) {
    this.checkpoint = checkpoint;
    chargedUntil = now();
    nanos = new long[nodes];
    spilledBytes = new long[nodes];
  }

  /** Includes what is spilled through this context. A shared build side has one of its own. */
  void watch(TaskContext context) {
    contexts.add(context);
  }

  /** Charges this operator from now on. Returns the one that was running, to switch back to. */
  int switchTo(int node) {
    long now = now();
    long spilled = 0;
    for (int i = 0; i < contexts.size(); i++) {
      spilled += contexts.get(i).spilledBytes();
    }
    int previous = current;
    nanos[previous] += now - chargedUntil;
    spilledBytes[previous] += spilled - chargedSpill;
    chargedUntil = now;
    chargedSpill = spilled;
    current = node;
    entered.set(node);
    return previous;
  }

  /** This clock stands still while other tasks have their turns. */
  private long now() {
    return System.nanoTime() - checkpoint.suspendedNanos();
  }

  /** The work so far of each operator that has run. */
  List<OperatorWork> work() {
    switchTo(ROOT);
    return entered.stream()
        .mapToObj(
            node ->
                new OperatorWork(
                    node, TimeUnit.NANOSECONDS.toMicros(nanos[node]), spilledBytes[node]))
        .toList();
  }
}
