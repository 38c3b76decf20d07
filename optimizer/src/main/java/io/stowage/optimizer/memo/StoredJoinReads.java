package io.stowage.optimizer.memo;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.NamedStoredJoin;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.TableLookup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Finds the stored joins that can replace a join of two tables, and makes a group for each read.
 *
 * <pre>
 * Join [l.shipment = s.id] if l.cost / s.price &gt; 2       Filter l.cost / s.price &gt; 2
 *   Scan legs where l.day = 7                       =&gt;     Scan legs layout by_lane
 *   Scan shipments where s.price &gt; 0                         where l.day = 7 and s.price &gt; 0
 * </pre>
 *
 * <p>No condition can fail where it did not before. Those on one table see only rows of that table,
 * and each stays above the conditions that were applied before it.
 *
 * <p>Reading a stored join changes the logical plan, so it is offered only while the join order is
 * being chosen, and stays fixed afterwards.
 */
public final class StoredJoinReads {
  private final Memo memo;
  private final Map<MemoExpression, List<MemoGroup>> reads = new HashMap<>();
  private final Map<LogicalPlan, LogicalPlan> joinsByRead = new HashMap<>();

  StoredJoinReads(Memo memo) {
    this.memo = memo;
  }

  /** The groups that read a stored join in place of an expression of the memo. */
  public List<MemoGroup> of(MemoExpression expression) {
    return reads.isEmpty() ? List.of() : reads.getOrDefault(expression, List.of());
  }

  /** The join that a plan stands for, if the plan is one of the reads that were offered. */
  public Optional<LogicalPlan> joinReplacedBy(LogicalPlan plan) {
    return joinsByRead.isEmpty() || plan.inputs().size() > 1
        ? Optional.empty()
        : Optional.ofNullable(joinsByRead.get(plan));
  }

  /** Looks for the reads of an inner join of two relations, so that {@link #of} returns them. */
  List<MemoGroup> find(Supplier<Join> operator, MemoGroup left, MemoGroup right) {
    if (!mayReadStoredJoin(left) && !mayReadStoredJoin(right)) {
      return List.of();
    }
    Join join = operator.get();
    MemoExpression expression = new MemoExpression(join, List.of(left, right));
    if (!reads.containsKey(expression)) {
      LogicalPlan replaced = LogicalPlan.of(join, memo.planOf(left), memo.planOf(right));
      List<LogicalPlan> plans =
          Stream.concat(
                  readsOf(join, replaced.input(), replaced.inputs().getLast()),
                  readsOf(join, replaced.inputs().getLast(), replaced.input()))
              .filter(plan -> claim(plan, replaced))
              .toList();
      reads.put(expression, plans.stream().map(memo::addAsWritten).toList());
    }
    return of(expression);
  }

  /**
   * A read must stand for one join, so that the right one can be put back. If a query joins a table
   * with two aliases of another, and needs no column of either, both joins have the same read. Only
   * the first gets it.
   */
  private boolean claim(LogicalPlan read, LogicalPlan join) {
    LogicalPlan owner = joinsByRead.computeIfAbsent(read, _ -> join);
    return Set.copyOf(owner.inputs()).equals(Set.copyOf(join.inputs()));
  }

  private boolean mayReadStoredJoin(MemoGroup group) {
    return switch (group.operator()) {
      case Scan scan -> !memo.tableView().storedJoinsOf(scan).isEmpty();
      case Filter _, Project _ -> mayReadStoredJoin(group.expressions(1).getFirst().input());
      default -> false;
    };
  }

  /** The reads of those stored joins that belong to the table of {@code own}. */
  private Stream<LogicalPlan> readsOf(Join join, LogicalPlan own, LogicalPlan partner) {
    TableLookup tables = memo.tableView().tables();
    return FilteredTable.of(own)
        .flatMap(
            first ->
                FilteredTable.of(partner)
                    .flatMap(second -> JoinOfTables.of(first, second, join.keys(), tables)))
        .stream()
        .flatMap(
            wanted ->
                memo.tableView().storedJoinsOf(wanted.own().scan()).stream()
                    .filter(stored -> stored.definition().join().equals(wanted.joined().join()))
                    .flatMap(stored -> read(stored, wanted, join).stream()));
  }

  private static Optional<LogicalPlan> read(
      NamedStoredJoin stored, JoinOfTables wanted, Join join) {
    List<Column> columns =
        Stream.of(join.output().stream(), join.residual().columns(), wanted.columnsTested())
            .flatMap(Function.identity())
            .map(wanted::canonical)
            .distinct()
            .toList();
    List<Integer> fields =
        columns.stream().map(wanted::positionOf).map(stored.layout().fields()::indexOf).toList();
    if (fields.contains(-1)
        || SecondLayoutReads.isSkewed(stored.layout())
        || !omitsNothingWanted(stored.layout(), wanted, columns)) {
      return Optional.empty();
    }
    List<Expr> filter =
        Stream.of(wanted.own(), wanted.partner())
            .flatMap(
                input -> input.scan().filter().substitute(wanted::canonical).conjuncts().stream())
            .distinct()
            .toList();
    LogicalPlan plan =
        LogicalPlan.of(new Scan(stored.storedName(), columns, fields, Expr.and(filter)));
    List<Expr> later = new ArrayList<>(wanted.own().conditions());
    later.addAll(wanted.partner().conditions());
    later.add(join.residual());
    for (Expr condition : later) {
      if (!condition.equals(Literal.TRUE)) {
        plan = LogicalPlan.of(new Filter(condition.substitute(wanted::canonical)), plan);
      }
    }
    Project output =
        new Project(
            join.output().stream()
                .map(column -> new Project.Assignment(column, wanted.canonical(column)))
                .toList());
    return Optional.of(columns.equals(join.output()) ? plan : LogicalPlan.of(output, plan));
  }

  /** A stored join omits no key but NULL, and serves only the queries that drop those rows. */
  private static boolean omitsNothingWanted(
      SecondLayout layout, JoinOfTables wanted, List<Column> columns) {
    return layout.omittedKeys().isEmpty()
        || columns.stream()
            .anyMatch(
                column ->
                    wanted.positionOf(column) == layout.firstKeyField()
                        && wanted.rejectsNull(column));
  }
}
