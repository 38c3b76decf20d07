package io.stowage.execution.join;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.Operator;
import io.stowage.execution.operator.Resource;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.Side;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Loads the build side into a hash table and streams the probe side past it. If the build side does
 * not fit in memory, it falls back to a {@link GraceJoin}. Without keys every build row is a
 * candidate, so this is also the nested-loop join.
 */
public final class HashJoinOperator implements Operator {
  private final TaskContext context;
  private final Roles roles;
  private final Operator probe;
  private final boolean keepOrder;
  private final Supplier<Operator> start;
  private final List<Resource> resources = new ArrayList<>();
  private @Nullable Operator running;

  /**
   * A join that loads its own build side.
   *
   * @param keepOrder whether rows must come in the probe's order even after spilling
   */
  public HashJoinOperator(
      TaskContext context, HashJoin plan, Operator left, Operator right, boolean keepOrder) {
    List<Operator> inputs = List.of(left, right);
    JoinInput build = new JoinInput(plan.join(), plan.build(), plan.build().of(inputs));
    BuildLoader loader = new BuildLoader(plan.join(), plan.build(), build, context.reserve());
    this.context = context;
    this.probe = new JoinInput(plan.join(), plan.build().other(), plan.build().other().of(inputs));
    this.roles = new Roles(plan.join(), plan.build(), probe.columns(), build.columns());
    this.keepOrder = keepOrder;
    this.start = () -> loader.load() ? inMemory(loader.table()) : onDisk(loader);
    Collections.addAll(resources, loader, probe);
  }

  /** A join whose build side is shared with other tasks. */
  public HashJoinOperator(
      TaskContext context, HashJoin plan, BuildSide build, Operator probe, boolean keepOrder) {
    this.context = context;
    this.probe = new JoinInput(plan.join(), plan.build().other(), probe);
    this.roles = new Roles(plan.join(), plan.build(), this.probe.columns(), build.columns());
    this.keepOrder = keepOrder;
    this.start =
        () -> build.table().map(this::inMemory).orElseGet(() -> onDisk(build.readSpilled()));
    resources.add(this.probe);
  }

  @Override
  public List<Column> columns() {
    return roles.join().output();
  }

  @Override
  public @Nullable Batch next() {
    if (running == null) {
      running = start.get();
      resources.add(running);
    }
    Batch rows = running.next();
    if (rows == null) {
      close();
    }
    return rows;
  }

  private Operator inMemory(BuildTable table) {
    return new TableProbe(context, roles, table, probe);
  }

  private Operator onDisk(Operator build) {
    boolean returnsProbeRows = roles.returnsPairs() || roles.build() == Side.RIGHT;
    return keepOrder && returnsProbeRows
        ? new OrderedGraceJoin(context, roles, build, probe)
        : new GraceJoin(context, roles, build, probe);
  }

  @Override
  public void close() {
    List<Resource> open = List.copyOf(resources);
    resources.clear();
    running = Operator.of(columns(), List.of());
    Resource.closeAll(open);
  }
}
