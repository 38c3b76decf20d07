package io.stowage.execution.join;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.BucketCursor;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.type.SortDirection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Loads the build side into a hash table and streams the probe side past it. If the build side does
 * not fit in memory, it falls back to a {@link GraceHashJoin}. Without keys every build row is a
 * candidate, so this is also the nested-loop join.
 */
public final class HashJoinOperator implements BatchOperator {
  private final TaskContext context;
  private final ProbeBuildJoinSpec roles;
  private final BatchOperator probe;
  private final boolean keepOrder;
  private final Supplier<BatchOperator> start;
  private final List<CloseableResource> resources = new ArrayList<>();
  private @Nullable BatchOperator running;
  private boolean reuseAllowed;
  private @Nullable SortDirection probeOrder;

  /**
   * A join that loads its own build side.
   *
   * @param keepOrder whether rows must come in the probe's order even after spilling
   */
  public HashJoinOperator(
      TaskContext context,
      HashJoin plan,
      BatchOperator left,
      BatchOperator right,
      boolean keepOrder) {
    List<BatchOperator> inputs = List.of(left, right);
    JoinInputProjection build =
        new JoinInputProjection(plan.join(), plan.build(), plan.build().of(inputs));
    build.allowReuse();
    JoinBuildLoader loader =
        new JoinBuildLoader(plan.join(), plan.build(), build, context.reserve());
    this.context = context;
    this.probe =
        new JoinInputProjection(plan.join(), plan.build().other(), plan.build().other().of(inputs));
    this.roles =
        new ProbeBuildJoinSpec(plan.join(), plan.build(), probe.columns(), build.columns());
    this.keepOrder = keepOrder;
    this.start = () -> load(loader);
    Collections.addAll(resources, loader, probe);
  }

  /** A join whose build side is shared with other tasks. */
  public HashJoinOperator(
      TaskContext context,
      HashJoin plan,
      SharedJoinBuildSide build,
      BatchOperator probe,
      boolean keepOrder) {
    this.context = context;
    this.probe = new JoinInputProjection(plan.join(), plan.build().other(), probe);
    this.roles =
        new ProbeBuildJoinSpec(plan.join(), plan.build(), this.probe.columns(), build.columns());
    this.keepOrder = keepOrder;
    this.start =
        () ->
            build
                .table()
                .map(this::inMemory)
                .orElseGet(() -> onDisk(build.readSpilled(), this.probe));
    resources.add(this.probe);
  }

  @Override
  public List<Column> columns() {
    return roles.join().output();
  }

  @Override
  public void allowReuse() {
    reuseAllowed = true;
    probe.allowReuse();
    if (running != null) {
      running.allowReuse();
    }
  }

  /** A join that loads its own build side, and profits if the probe's order begins with a key. */
  public static HashJoinOperator ofProbeInOrder(
      TaskContext context,
      HashJoin plan,
      List<BatchOperator> inputs,
      List<SortKey> probeOrder,
      boolean keepOrder) {
    Join join = plan.join();
    int sortedKey =
        probeOrder.isEmpty()
            ? -1
            : join.keysOn(plan.build().other()).indexOf(probeOrder.getFirst().column());
    List<Join.Key> keys = new ArrayList<>(join.keys());
    Collections.rotate(keys.subList(0, sortedKey + 1), 1);
    HashJoin sortedKeyFirst =
        new HashJoin(new Join(join.kind(), keys, join.residual(), join.output()), plan.build());
    HashJoinOperator operator =
        new HashJoinOperator(
            context, sortedKeyFirst, inputs.getFirst(), inputs.getLast(), keepOrder);
    operator.probeOrder = sortedKey < 0 ? null : probeOrder.getFirst().direction();
    return operator;
  }

  /** A table in memory returns the rows of one probe batch at a time, and so keeps its buckets. */
  @Override
  public Optional<BucketCursor> inBuckets(List<Column> keys) {
    if (roles.unpairedBuildRows() != UnpairedRowOutputMode.NONE
        || !(started() instanceof HashJoinProbe)) {
      return Optional.empty();
    }
    JoinSide build = roles.build();
    Stream<Column> equal =
        roles.join().keys().stream()
            .filter(key -> roles.join().kind() == JoinKind.INNER && keys.contains(key.on(build)))
            .map(key -> key.on(build.other()));
    return probe
        .inBuckets(Stream.concat(keys.stream().filter(probe.columns()::contains), equal).toList())
        .map(BucketCursor::unbounded);
  }

  @Override
  public @Nullable Batch next() {
    Batch rows = started().next();
    if (rows == null) {
      close();
    }
    return rows;
  }

  private BatchOperator started() {
    if (running == null) {
      running = start.get();
      resources.add(running);
      if (reuseAllowed) {
        running.allowReuse();
      }
    }
    return running;
  }

  private BatchOperator inMemory(JoinHashTable table) {
    return new HashJoinProbe(context, roles, table, probe);
  }

  private BatchOperator load(JoinBuildLoader build) {
    boolean complete = build.load();
    if (probeOrder != null && SortedProbeJoin.suits(build.loaded(), complete, probeOrder)) {
      return new SortedProbeJoin(context, roles, probeOrder, build, probe, this::onDisk);
    }
    return complete ? inMemory(build.table()) : onDisk(build, probe);
  }

  private BatchOperator onDisk(BatchOperator build, BatchOperator probeRows) {
    boolean returnsProbeRows = roles.returnsPairs() || roles.build() == JoinSide.RIGHT;
    return keepOrder && returnsProbeRows
        ? new OrderPreservingGraceJoin(context, roles, build, probeRows)
        : new GraceHashJoin(context, roles, build, probeRows);
  }

  @Override
  public void close() {
    List<CloseableResource> open = List.copyOf(resources);
    resources.clear();
    running = BatchOperator.of(columns(), List.of());
    CloseableResource.closeAll(open);
  }
}
