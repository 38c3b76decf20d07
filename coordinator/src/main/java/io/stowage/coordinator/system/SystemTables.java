package io.stowage.coordinator.system;

import io.stowage.catalog.access.Sight;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.request.Query.ReadSight;
import io.stowage.model.access.Users;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Query;
import io.stowage.model.plan.Scan;
import io.stowage.model.plan.Values;
import io.stowage.model.table.Table;
import io.stowage.model.type.Value;
import io.stowage.sql.rewrite.scalar.Simplifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Lets any query read system tables, by replacing each scan of one with the rows that it wants. */
public final class SystemTables {
  /** The rows travel to a worker inside the plan, in one message. */
  private static final long MOST_BYTES = 32 << 20;

  private static final Map<String, SystemTable<?>> BY_NAME =
      Stream.<SystemTable<?>>of(
              JobsTable.TABLE,
              ClusterTables.TABLES,
              ClusterTables.PARTITIONS,
              ClusterTables.NODES,
              AccessTables.USERS,
              AccessTables.GRANTS)
          .collect(Collectors.toUnmodifiableMap(SystemTable::name, table -> table));

  private SystemTables() {}

  public static Optional<Table> find(String name) {
    return Optional.ofNullable(BY_NAME.get(name)).map(SystemTable::table);
  }

  public static Query inline(Query query, Catalog catalog, String user) {
    SortedMap<Integer, LogicalPlan> shared = new TreeMap<>(query.shared());
    shared.replaceAll((_, plan) -> inline(plan, catalog, user));
    return new Query(shared, inline(query.root(), catalog, user));
  }

  private static LogicalPlan inline(LogicalPlan plan, Catalog catalog, String user) {
    if (plan.operator() instanceof Scan scan && BY_NAME.containsKey(scan.table())) {
      Sight sight = user.equals(Users.ADMIN) ? Sight.OF_ADMIN : catalog.call(new ReadSight(user));
      return read(BY_NAME.get(scan.table()).rows(catalog, scan, sight), scan);
    }
    return new LogicalPlan(
        plan.operator(),
        plan.inputs().stream().map(input -> inline(input, catalog, user)).toList());
  }

  /** Leaves to a worker only as much of the filter as the coordinator cannot work out. */
  private static LogicalPlan read(Stream<List<Value>> candidates, Scan scan) {
    List<List<Value>> rows = new ArrayList<>();
    AtomicLong bytes = new AtomicLong();
    AtomicBoolean undecided = new AtomicBoolean();
    candidates.forEach(
        row -> {
          Expr verdict = Simplifier.condition(ConstantQuery.at(scan.filter(), scan.columns(), row));
          if (verdict instanceof Literal && !verdict.equals(Literal.TRUE)) {
            return;
          }
          undecided.compareAndSet(false, !verdict.equals(Literal.TRUE));
          rows.add(row);
          if (bytes.addAndGet(weight(row)) > MOST_BYTES) {
            throw new StowageException(
                SqlState.PROGRAM_LIMIT_EXCEEDED,
                "the query reads more than %d MB of %s; ask for fewer rows or columns"
                    .formatted(MOST_BYTES >> 20, scan.table()));
          }
        });
    LogicalPlan values = LogicalPlan.of(new Values(scan.columns(), rows));
    return undecided.get() ? LogicalPlan.of(new Filter(scan.filter()), values) : values;
  }

  private static long weight(List<Value> row) {
    return row.stream()
        .mapToLong(
            value -> Long.BYTES + (value instanceof Value.Text(String text) ? text.length() : 0))
        .sum();
  }
}
