package io.stowage.acceptance.fuzz.check;

import io.stowage.columns.vector.Batch;
import io.stowage.coordinator.tiling.Inputs;
import io.stowage.execution.task.NodeObserver;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.Operand;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.Point;
import io.stowage.model.notation.Notation;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.MergeJoin;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.Side;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.Metering;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.type.Value;
import io.stowage.worker.core.Observers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the rows that every operator returns against the distribution and order that the plan
 * claims for that operator. A claim may name a column that the operator has dropped; then only the
 * part of the claim on the remaining columns is checked.
 */
public final class Claims implements Observers {
  private final AtomicReference<@Nullable String> firstBreach = new AtomicReference<>();
  private final Queue<Witness> witnesses = new ConcurrentLinkedQueue<>();

  private record Place(long attempt, int stage, int node) {}

  @Override
  public NodeObserver of(Stage stage, Task task) {
    Map<Integer, Witness> byNode = new HashMap<>();
    return (node, plan, batch) ->
        byNode.computeIfAbsent(node, _ -> new Witness(stage, task, node, plan)).see(batch);
  }

  /** Throws if any single task returned rows out of order or in the wrong partition. */
  public void verifyTasks() {
    String breach = firstBreach.get();
    if (breach != null) {
      throw new AssertionError(breach);
    }
  }

  /**
   * Checks the claims that span the tasks of a stage, such as "all rows are in one task". It may
   * only be called if each task ran exactly once.
   */
  public void verifyStages() {
    Map<Place, Witness> firsts = new HashMap<>();
    for (Witness witness : witnesses) {
      Witness first =
          firsts.putIfAbsent(
              new Place(witness.stage.attempt(), witness.stage.id(), witness.node), witness);
      if (first != null) {
        witness.compareWith(first);
      }
    }
    verifyTasks();
  }

  /** Observes the output of one operator in one task. */
  private final class Witness {
    private final Stage stage;
    private final Task task;
    private final int node;
    private final PhysicalPlan plan;
    private final List<Column> columns;
    private final List<SortKey> order;
    private @Nullable List<Value> previous;
    private int partition = -1;
    private long rows;

    Witness(Stage stage, Task task, int node, PhysicalPlan plan) {
      this.stage = stage;
      this.task = task;
      this.node = node;
      this.plan = plan;
      this.columns = plan.columns();
      this.order =
          plan.delivered().order().stream()
              .takeWhile(key -> columns.contains(key.column()))
              .toList();
      witnesses.add(this);
    }

    void see(Batch batch) {
      rows += batch.rows();
      if (!order.isEmpty()) {
        values(batch, order.stream().map(SortKey::column).toList()).forEach(this::checkOrder);
      }
      if (plan.distribution() instanceof Distribution.Partitioned claim
          && claim.keys().stream()
              .allMatch(key -> key instanceof Literal || columns.contains(key))) {
        values(batch, claim.keys()).forEach(keys -> checkRouting(claim, keys));
      }
    }

    private void checkOrder(List<Value> keys) {
      if (previous != null
          && Orders.compare(order.stream().map(SortKey::direction).toList(), previous, keys) > 0) {
        breach("returned %s after %s".formatted(keys, previous));
      }
      previous = keys;
    }

    private void checkRouting(Distribution.Partitioned claim, List<Value> keys) {
      if (!claim.nullsTogether() && keys.contains(Value.NULL)) {
        return;
      }
      Point point = claim.scheme().routing().pointOf(keys);
      int routed = claim.scheme().partitionOf(point);
      if (partition >= 0 && routed != partition) {
        breach("returned rows of partitions %d and %d in one task".formatted(partition, routed));
      }
      partition = routed;
      if (stage
          .cuts()
          .filter(
              cuts -> cuts.refines(claim.scheme()) && cuts.partitionOf(point) == task.partition())
          .isEmpty()) {
        breach("returned %s in partition %d of %s".formatted(keys, task.partition(), stage.cuts()));
      }
    }

    /**
     * Compares two tasks of the same operator. Rows that no operator needs together may be read by
     * several tasks, if their files are on different workers.
     */
    void compareWith(Witness other) {
      if (plan.distribution() instanceof Distribution.Single
          && Metering.hasNaiveTwin(plan.operator())
          && !joinsEachRowAlone()) {
        breach("returned rows in tasks %d and %d".formatted(task.id(), other.task.id()));
      }
      if (plan.distribution() instanceof Distribution.Replicated
          && rows != other.rows
          && readsToTheEnd()) {
        breach("returned %d rows in one task, and %d in another".formatted(rows, other.rows));
      }
    }

    /** Whether this is a join with a whole copy of one side, whose matches it need not track. */
    private boolean joinsEachRowAlone() {
      return (plan.operator() instanceof HashJoin hash && hasUntrackedCopy(hash.join()))
          || (plan.operator() instanceof MergeJoin merge && hasUntrackedCopy(merge.join()));
    }

    private boolean hasUntrackedCopy(Join join) {
      return Stream.of(Side.values())
          .anyMatch(
              side ->
                  Inputs.isReplicated(side.of(plan.inputs()))
                      && !join.kind().tracksMatchesOf(side));
    }

    private boolean readsToTheEnd() {
      return stage
          .plan()
          .nodes()
          .map(PhysicalPlan::operator)
          .noneMatch(
              operator ->
                  operator instanceof Limit
                      || operator instanceof PartialLimit
                      || operator instanceof MergeJoin);
    }

    private List<List<Value>> values(Batch batch, List<? extends Operand> keys) {
      List<Column> read = keys.stream().flatMap(Expr::columns).toList();
      return batch
          .project(read.stream().mapToInt(columns::indexOf).toArray())
          .toRows(read.stream().map(Column::type).toList())
          .stream()
          .map(
              row ->
                  read.size() == keys.size()
                      ? row
                      : keys.stream()
                          .map(
                              key ->
                                  key instanceof Literal literal
                                      ? literal.value()
                                      : row.get(read.indexOf(key)))
                          .toList())
          .toList();
    }

    private void breach(String what) {
      if (firstBreach.get() == null) {
        Notation notation = Notation.bare();
        firstBreach.set(
            "%s claims %s in stage %d, but %s"
                .formatted(
                    notation.operator(plan.operator()),
                    notation.delivered(plan.delivered()),
                    stage.id(),
                    what));
      }
    }
  }
}
