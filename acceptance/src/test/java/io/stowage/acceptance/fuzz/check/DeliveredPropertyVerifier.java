package io.stowage.acceptance.fuzz.check;

import com.google.common.base.Equivalence;
import io.stowage.columns.vector.Batch;
import io.stowage.coordinator.taskplanning.NaiveExchangePointFinder;
import io.stowage.execution.task.OperatorOutputObserver;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.SortKey;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.notation.PlanPrinter;
import io.stowage.model.plan.HashJoin;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.Limit;
import io.stowage.model.plan.MergeJoin;
import io.stowage.model.plan.PartialLimit;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.plan.SpreadWindow;
import io.stowage.model.property.Distribution;
import io.stowage.model.stage.NaiveShuffleMeteringPoints;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.type.Value;
import io.stowage.worker.core.OperatorObserverFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
public final class DeliveredPropertyVerifier implements OperatorObserverFactory {
  private final AtomicReference<@Nullable String> firstViolation = new AtomicReference<>();
  private final Queue<OperatorRowChecker> observers = new ConcurrentLinkedQueue<>();

  private record StageOperatorId(
      long attempt, int stage, Optional<Equivalence.Wrapper<PhysicalPlan>> sending, int node) {}

  @Override
  public OperatorOutputObserver of(Stage stage, Task task) {
    // A run that was evicted has been checked by itself, and must not be compared with the next.
    observers.removeIf(
        earlier -> earlier.stage.attempt() == stage.attempt() && earlier.task.id() == task.id());
    Map<Integer, OperatorRowChecker> byNode = new HashMap<>();
    return (node, plan, batch) ->
        byNode
            .computeIfAbsent(node, _ -> new OperatorRowChecker(stage, task, node, plan))
            .observe(batch);
  }

  /** Throws if any single task returned rows out of order or in the wrong partition. */
  public void verifyTasks() {
    String breach = firstViolation.get();
    if (breach != null) {
      throw new AssertionError(breach);
    }
  }

  /**
   * Checks the claims that span the tasks of a stage, such as "all rows are in one task". It may
   * only be called if each task ran exactly once.
   *
   * @param reusesIds whether a plan took another's place, with the same ids for its own stages.
   *     Only tasks that were sent together are then known to be of one stage.
   */
  public void verifyStages(boolean reusesIds) {
    Map<StageOperatorId, OperatorRowChecker> firsts = new HashMap<>();
    for (OperatorRowChecker observer : observers) {
      OperatorRowChecker first =
          firsts.putIfAbsent(
              new StageOperatorId(
                  observer.stage.attempt(),
                  observer.stage.id(),
                  reusesIds
                      ? Optional.of(Equivalence.identity().wrap(observer.stage.plan()))
                      : Optional.empty(),
                  observer.node),
              observer);
      if (first != null) {
        observer.compareWith(first);
      }
    }
    verifyTasks();
  }

  /** Observes the output of one operator in one task. */
  private final class OperatorRowChecker {
    private final Stage stage;
    private final Task task;
    private final int node;
    private final PhysicalPlan plan;
    private final List<Column> columns;
    private final List<SortKey> order;
    private @Nullable List<Value> previous;
    private int partition = -1;
    private long rows;

    OperatorRowChecker(Stage stage, Task task, int node, PhysicalPlan plan) {
      this.stage = stage;
      this.task = task;
      this.node = node;
      this.plan = plan;
      this.columns = plan.columns();
      this.order =
          plan.delivered().order().stream()
              .takeWhile(key -> columns.contains(key.column()))
              .toList();
      observers.add(this);
    }

    void observe(Batch batch) {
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
          && ReferenceRowComparator.compare(
                  order.stream().map(SortKey::direction).toList(), previous, keys)
              > 0) {
        reportViolation("returned %s after %s".formatted(keys, previous));
      }
      previous = keys;
    }

    private void checkRouting(Distribution.Partitioned claim, List<Value> keys) {
      if (!claim.nullsTogether() && keys.contains(Value.NULL)) {
        return;
      }
      RoutingPoint point = claim.scheme().routing().pointOf(keys);
      int routed = claim.scheme().partitionOf(point);
      if (partition >= 0 && routed != partition) {
        reportViolation(
            "returned rows of partitions %d and %d in one task".formatted(partition, routed));
      }
      partition = routed;
      if (stage
          .cuts()
          .filter(
              cuts -> cuts.refines(claim.scheme()) && cuts.partitionOf(point) == task.partition())
          .isEmpty()) {
        reportViolation(
            "returned %s in partition %d of %s".formatted(keys, task.partition(), stage.cuts()));
      }
    }

    /**
     * Compares two tasks of the same operator. Rows that no operator needs together may be read by
     * several tasks, if their files are on different workers.
     */
    void compareWith(OperatorRowChecker other) {
      if (plan.distribution() instanceof Distribution.Single
          && NaiveShuffleMeteringPoints.hasNaiveTwin(plan.operator())
          && !joinsEachRowAlone()) {
        reportViolation("returned rows in tasks %d and %d".formatted(task.id(), other.task.id()));
      }
      if (plan.distribution() instanceof Distribution.Replicated
          && rows != other.rows
          && readsToTheEnd()) {
        reportViolation(
            "returned %d rows in one task, and %d in another".formatted(rows, other.rows));
      }
    }

    /**
     * Whether this is a join with a whole copy of one side, whose matches it need not track. A
     * window from totals runs as such a join, of its rows with the states of all tasks.
     */
    private boolean joinsEachRowAlone() {
      return (plan.operator() instanceof HashJoin hash && hasUntrackedCopy(hash.join()))
          || (plan.operator() instanceof MergeJoin merge && hasUntrackedCopy(merge.join()))
          || (plan.operator() instanceof SpreadWindow spread
              && spread.step() == SpreadWindow.Step.TOTALS
              && NaiveExchangePointFinder.isReplicated(plan.inputs().getLast()));
    }

    private boolean hasUntrackedCopy(Join join) {
      return Stream.of(JoinSide.values())
          .anyMatch(
              side ->
                  NaiveExchangePointFinder.isReplicated(side.of(plan.inputs()))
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

    private List<List<Value>> values(Batch batch, List<? extends ColumnOrLiteral> keys) {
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

    private void reportViolation(String what) {
      if (firstViolation.get() == null) {
        PlanPrinter printer = PlanPrinter.bare();
        firstViolation.set(
            "%s claims %s in stage %d, but %s"
                .formatted(
                    printer.operator(plan.operator()),
                    printer.delivered(plan.delivered()),
                    stage.id(),
                    what));
      }
    }
  }
}
