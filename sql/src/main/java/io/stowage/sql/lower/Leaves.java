package io.stowage.sql.lower;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Literal;
import io.stowage.model.plan.HeldScan;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.plan.Scan;
import io.stowage.model.table.Table;
import io.stowage.sql.build.ColumnIds;
import io.stowage.sql.build.Constructors;
import io.stowage.sql.build.Relation;
import io.stowage.sql.calcite.Leaf;
import io.stowage.sql.calcite.Origin;
import io.stowage.sql.text.Token;
import io.stowage.sql.typing.Term;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.logical.LogicalFilter;
import org.apache.calcite.rel.logical.LogicalProject;

/** Lowers the leaves of one query, and collects the subplans that are computed once. */
final class Leaves {
  private final ColumnIds ids;
  private final Function<RelNode, Relation> lowering;
  private final SortedMap<Integer, LogicalPlan> shared = new TreeMap<>();
  private final IdentityHashMap<RelNode, Held> held = new IdentityHashMap<>();

  /** A shared subplan, with fields in terms of its own columns. */
  private record Held(int id, Relation relation) {}

  Leaves(ColumnIds ids, Function<RelNode, Relation> lowering) {
    this.ids = ids;
    this.lowering = lowering;
  }

  SortedMap<Integer, LogicalPlan> shared() {
    return shared;
  }

  Relation lower(Origin origin) {
    return switch (origin) {
      case Origin.Stored(Table table) -> scan(table, ids);
      case Origin.Rows(Token token, List<List<Term>> rows) ->
          token.blame(() -> new Constructors(ids).values(rows));
      case Origin.Sequence(Token token, String column, List<Term> arguments) ->
          token.blame(() -> new Constructors(ids).series(column, arguments));
      case Origin.With with ->
          with.readers() == 1 || isPlainScan(with.query())
              ? lowering.apply(with.query())
              : shared(with.query());
    };
  }

  static Relation scan(Table table, ColumnIds ids) {
    List<Column> columns =
        table.fields().stream().map(field -> ids.fresh(field.name(), field.type())).toList();
    return Relation.of(
        LogicalPlan.of(new Scan(table.name(), columns, positions(columns), Literal.TRUE)));
  }

  /** Reading such a query again costs no more than reading a held copy, and keeps its layout. */
  private static boolean isPlainScan(RelNode rel) {
    return switch (rel) {
      case LogicalProject project -> !project.containsOver() && isPlainScan(project.getInput());
      case LogicalFilter filter -> isPlainScan(filter.getInput());
      case Leaf leaf -> !(leaf.origin() instanceof Origin.With with) || isPlainScan(with.query());
      default -> false;
    };
  }

  /** One more reading of a query that is computed once. It must not read an outer row. */
  Relation shared(RelNode query) {
    Held source = held.get(query);
    if (source == null) {
      // Lowered first, so that the shared subplans which it reads get lower ids.
      Relation relation = lowering.apply(query);
      source = new Held(shared.size(), relation);
      shared.put(source.id(), relation.plan());
      held.put(query, source);
    }
    Map<Column, Column> copies = new LinkedHashMap<>();
    source.relation().plan().columns().forEach(column -> copies.put(column, ids.like(column)));
    List<Column> columns = List.copyOf(copies.values());
    return new Relation(
        LogicalPlan.of(new HeldScan(source.id(), columns, positions(columns))),
        source.relation().fields().stream()
            .map(field -> field.map(e -> e.substitute(c -> copies.getOrDefault(c, c))))
            .toList());
  }

  private static List<Integer> positions(List<Column> columns) {
    return IntStream.range(0, columns.size()).boxed().toList();
  }
}
