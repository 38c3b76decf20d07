package io.stowage.execution.join;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.hash.HashPartitionedSpill;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.CoalesceBatchesOperator;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.spill.SpillFile;
import io.stowage.model.expr.Column;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A Grace hash join, for a build side that does not fit in memory. Both inputs are hash-partitioned
 * into spill files, and each pair of files is joined separately. A partition that still does not
 * fit is split again if the last split at least halved it, and otherwise goes to a {@link
 * BlockNestedLoopJoin}.
 */
final class GraceHashJoin implements BatchOperator {
  private record SpilledPartition(SpillFile build, SpillFile probe, int depth, boolean shrank)
      implements CloseableResource {
    @Override
    public void close() {
      CloseableResource.closeAll(List.of(build, probe));
    }
  }

  private final TaskContext context;
  private final ProbeBuildJoinSpec roles;
  private final MemoryReservation memory;
  private final Deque<SpilledPartition> waiting = new ArrayDeque<>();
  private @Nullable BatchOperator current;

  /** Reads and closes both inputs. */
  GraceHashJoin(
      TaskContext context, ProbeBuildJoinSpec roles, BatchOperator build, BatchOperator probe) {
    this.context = context;
    this.roles = roles;
    this.memory = context.reserve();
    split(build, probe, 0);
  }

  @Override
  public List<Column> columns() {
    return roles.join().output();
  }

  @Override
  public @Nullable Batch next() {
    while (true) {
      Batch rows = current == null ? null : current.next();
      if (rows != null) {
        return rows;
      }
      closeCurrent();
      if (waiting.isEmpty()) {
        return null;
      }
      start(waiting.removeFirst());
    }
  }

  private void start(SpilledPartition part) {
    JoinBuildLoader build =
        new JoinBuildLoader(roles.join(), roles.build(), part.build().drain(), memory);
    if (build.load()) {
      current =
          new HashJoinProbe(
              context, roles, build.table(), new CoalesceBatchesOperator(part.probe().drain()));
    } else if (part.shrank()) {
      split(build, part.probe().drain(), part.depth());
    } else {
      current = new BlockNestedLoopJoin(context, roles, build, part.probe());
    }
  }

  private void split(BatchOperator build, BatchOperator probe, int depth) {
    List<SpillFile> builds = HashPartitionedSpill.split(context, build, roles.keyCount(), depth);
    List<SpillFile> probes = HashPartitionedSpill.split(context, probe, roles.keyCount(), depth);
    long buildRows = builds.stream().mapToLong(SpillFile::rows).sum();
    for (int p = 0; p < HashPartitionedSpill.COUNT; p++) {
      SpilledPartition part =
          new SpilledPartition(
              builds.get(p), probes.get(p), depth + 1, builds.get(p).rows() <= buildRows / 2);
      if (canReturnRows(part)) {
        waiting.addFirst(part);
      } else {
        part.close();
      }
    }
  }

  private boolean canReturnRows(SpilledPartition part) {
    boolean hasBuild = part.build().rows() > 0;
    boolean hasProbe = part.probe().rows() > 0;
    return (hasBuild && hasProbe)
        || (hasBuild && roles.unpairedBuildRows() == UnpairedRowOutputMode.UNMATCHED)
        || (hasProbe && roles.unpairedProbeRows() == UnpairedRowOutputMode.UNMATCHED);
  }

  private void closeCurrent() {
    memory.close();
    if (current != null) {
      current.close();
      current = null;
    }
  }

  @Override
  public void close() {
    List<CloseableResource> all = new ArrayList<>(waiting);
    all.add(this::closeCurrent);
    waiting.clear();
    CloseableResource.closeAll(all);
  }
}
