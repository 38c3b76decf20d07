package io.stowage.worker.core;

import io.stowage.execution.operator.TaskCheckpoint;
import io.stowage.model.stage.TaskTimes;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.function.Supplier;

/** Times the steps of one task. They follow each other, though on different threads. */
final class TaskStopwatch {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final long arrived = System.nanoTime();
  private long inputArrived;
  private long computed;
  private long withTurn;
  private long cpu;
  private long disk;

  void inputArrived() {
    inputArrived = System.nanoTime();
  }

  /** A run that was evicted counts as time in the queue. */
  <T> T computing(TaskCheckpoint checkpoint, Supplier<T> work) {
    long waitedBefore = checkpoint.suspendedNanos();
    long diskBefore = checkpoint.diskWaitNanos();
    long cpuBefore = THREADS.getCurrentThreadCpuTime();
    long start = System.nanoTime();
    T result = work.get();
    computed = System.nanoTime();
    withTurn = computed - start - (checkpoint.suspendedNanos() - waitedBefore);
    cpu = Math.min(withTurn, THREADS.getCurrentThreadCpuTime() - cpuBefore);
    disk = Math.min(withTurn - cpu, checkpoint.diskWaitNanos() - diskBefore);
    return result;
  }

  /** For a task whose files are durable now. */
  TaskTimes stop() {
    return new TaskTimes(
        (inputArrived - arrived) / 1000,
        (computed - inputArrived - withTurn) / 1000,
        cpu / 1000,
        (withTurn - cpu - disk) / 1000,
        disk / 1000,
        (System.nanoTime() - computed) / 1000);
  }
}
