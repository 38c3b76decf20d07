package io.stowage.execution.join;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.hash.SpillPartitions;
import io.stowage.execution.memory.Reservation;
import io.stowage.execution.operator.Coalesce;
import io.stowage.execution.operator.Operator;
import io.stowage.execution.operator.Resource;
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
 * BlockJoin}.
 */
final class GraceJoin implements Operator {
  private record Part(SpillFile build, SpillFile probe, int depth, boolean shrank)
      implements Resource {
    @Override
    public void close() {
      Resource.closeAll(List.of(build, probe));
    }
  }

  private final TaskContext context;
  private final Roles roles;
  private final Reservation memory;
  private final Deque<Part> waiting = new ArrayDeque<>();
  private @Nullable Operator current;

  /** Reads and closes both inputs. */
  GraceJoin(TaskContext context, Roles roles, Operator build, Operator probe) {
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

  private void start(Part part) {
    BuildLoader build = new BuildLoader(roles.join(), roles.build(), part.build().drain(), memory);
    if (build.load()) {
      current = new TableProbe(context, roles, build.table(), new Coalesce(part.probe().drain()));
    } else if (part.shrank()) {
      split(build, part.probe().drain(), part.depth());
    } else {
      current = new BlockJoin(context, roles, build, part.probe());
    }
  }

  private void split(Operator build, Operator probe, int depth) {
    List<SpillFile> builds = SpillPartitions.split(context, build, roles.keyCount(), depth);
    List<SpillFile> probes = SpillPartitions.split(context, probe, roles.keyCount(), depth);
    long buildRows = builds.stream().mapToLong(SpillFile::rows).sum();
    for (int p = 0; p < SpillPartitions.COUNT; p++) {
      Part part =
          new Part(builds.get(p), probes.get(p), depth + 1, builds.get(p).rows() <= buildRows / 2);
      if (canReturnRows(part)) {
        waiting.addFirst(part);
      } else {
        part.close();
      }
    }
  }

  private boolean canReturnRows(Part part) {
    boolean hasBuild = part.build().rows() > 0;
    boolean hasProbe = part.probe().rows() > 0;
    return (hasBuild && hasProbe)
        || (hasBuild && roles.buildSolo() == Solo.UNMATCHED)
        || (hasProbe && roles.probeSolo() == Solo.UNMATCHED);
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
    List<Resource> all = new ArrayList<>(waiting);
    all.add(this::closeCurrent);
    waiting.clear();
    Resource.closeAll(all);
  }
}
