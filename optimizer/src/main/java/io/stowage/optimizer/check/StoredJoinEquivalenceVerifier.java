package io.stowage.optimizer.check;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Project;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.Field;
import io.stowage.model.table.NamedStoredJoin;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableJoin;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TablePart;
import io.stowage.model.type.DataType;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Checks that the read of a stored join returns the rows of the join that it replaces.
 *
 * <p>Both plans are reduced to the same description, in which every column is named after the table
 * and field that it comes from: the two tables, the pairs of keys, the set of conditions, and the
 * output columns. The two descriptions must be equal.
 */
public final class StoredJoinEquivalenceVerifier {
  private record Description(
      Set<String> tables, Set<Set<Column>> keys, Set<Expr> conditions, List<Expr> output) {}

  private final NamedStoredJoin stored;
  private final Table partner;

  /** What each column seen so far is, in terms of the two tables' fields. */
  private final Map<Column, Expr> meanings = new HashMap<>();

  /** The very field that each scanned column reads, even if it is a key that equals another. */
  private final Map<Column, Column> sources = new HashMap<>();

  private final Set<String> tables = new HashSet<>();
  private final Set<Set<Column>> keys = new HashSet<>();
  private final Set<Expr> conditions = new HashSet<>();

  private StoredJoinEquivalenceVerifier(NamedStoredJoin stored, Table partner) {
    this.stored = stored;
    this.partner = partner;
  }

  /**
   * Throws unless every scan of a stored join among these nodes belongs to a read that is
   * equivalent to its join.
   */
  public static void check(
      Stream<LogicalPlan> nodes, Map<LogicalPlan, LogicalPlan> joinsByRead, TableLookup tables) {
    for (LogicalPlan node : nodes.filter(it -> it.operator() instanceof Scan).toList()) {
      Optional<NamedStoredJoin> stored =
          NamedStoredJoin.find(((Scan) node.operator()).table(), tables);
      if (stored.isPresent() && !isJustified(node, stored.get(), joinsByRead, tables)) {
        throw new StowageException(
            SqlState.INTERNAL_ERROR,
            "the plan checker rejected a read of %s: it does not return the rows of the join that it replaces"
                .formatted(stored.get().storedName()));
      }
    }
  }

  private static boolean isJustified(
      LogicalPlan scan,
      NamedStoredJoin stored,
      Map<LogicalPlan, LogicalPlan> joinsByRead,
      TableLookup tables) {
    Table partner = tables.get(stored.partnerName());
    Function<LogicalPlan, Description> describe =
        plan -> new StoredJoinEquivalenceVerifier(stored, partner).describe(plan);
    List<Map.Entry<LogicalPlan, LogicalPlan>> reads =
        joinsByRead.entrySet().stream()
            .filter(read -> read.getKey().nodes().anyMatch(scan::equals))
            .toList();
    try {
      return !reads.isEmpty()
          && reads.stream()
              .allMatch(
                  read ->
                      read.getKey().columns().equals(read.getValue().columns())
                          && describe.apply(read.getKey()).equals(describe.apply(read.getValue())));
    } catch (PlanRejection _) {
      return false;
    }
  }

  private Description describe(LogicalPlan plan) {
    visit(plan);
    return new Description(
        tables, keys, conditions, plan.columns().stream().map(this::meaning).toList());
  }

  private void visit(LogicalPlan plan) {
    plan.inputs().forEach(this::visit);
    switch (plan.operator()) {
      case Scan scan when scan.table().equals(stored.storedName()) -> visitStoredJoin(scan);
      case Scan scan -> visitTable(scan);
      case Filter filter -> addCondition(filter.condition());
      case Project project ->
          project.assignments().forEach(one -> meanings.put(one.column(), meaning(one.value())));
      case Join join -> visitJoin(join);
      default -> throw new PlanRejection("it does more than filter and join");
    }
  }

  private void visitStoredJoin(Scan scan) {
    tables.addAll(List.of(stored.table().name(), partner.name()));
    keys.addAll(storedKeys());
    define(scan, stored.layout().fields()::get);
  }

  private void visitTable(Scan scan) {
    PlanRejection.require(
        scan.part().equals(TablePart.WHOLE) && tables.add(scan.table()), "it joins other rows");
    int offset = scan.table().equals(partner.name()) ? stored.table().fields().size() : 0;
    define(scan, field -> offset + field);
  }

  private void visitJoin(Join join) {
    PlanRejection.require(join.kind() == JoinKind.INNER, "it is not an inner join");
    for (Join.Key key : join.keys()) {
      PlanRejection.require(!key.nullSafe(), "it matches NULLs");
      keys.add(Set.of(sourceOf(key.left()), sourceOf(key.right())));
    }
    addCondition(join.residual());
  }

  /** Notes which field of the wide table each column of a scan reads. */
  private void define(Scan scan, UnaryOperator<Integer> position) {
    for (int i = 0; i < scan.columns().size(); i++) {
      Column column = scan.columns().get(i);
      Column field = field(position.apply(scan.fields().get(i)), column.type());
      sources.put(column, field);
      meanings.put(column, identicalKey(field));
    }
    addCondition(scan.filter());
  }

  /** Equal keys of one type are the same value, unless they are floating point. */
  private Column identicalKey(Column field) {
    return storedKeys().stream()
        .filter(pair -> pair.contains(field))
        .flatMap(Set::stream)
        .filter(key -> key.id() < stored.table().fields().size() && key.id() < field.id())
        .filter(
            key -> key.type().equals(field.type()) && TableJoin.equalKeysAreIdentical(key.type()))
        .findFirst()
        .orElse(field);
  }

  private List<Set<Column>> storedKeys() {
    int offset = stored.table().fields().size();
    return stored.definition().join().keys().stream()
        .map(
            key ->
                Set.of(named(key.own(), stored.table(), 0), named(key.partner(), partner, offset)))
        .toList();
  }

  private static Column named(String name, Table table, int offset) {
    int position = table.fields().stream().map(Field::name).toList().indexOf(name);
    PlanRejection.require(position >= 0, "a key of the stored join no longer exists");
    return field(offset + position, table.fields().get(position).type());
  }

  private static Column field(int position, DataType type) {
    return new Column(position, "field", type);
  }

  private void addCondition(Expr condition) {
    conditions.addAll(meaning(condition).conjuncts());
  }

  private Expr meaning(Expr expression) {
    return expression.substitute(column -> Objects.requireNonNull(meanings.get(column)));
  }

  private Column sourceOf(Column column) {
    return Objects.requireNonNull(sources.get(column));
  }
}
