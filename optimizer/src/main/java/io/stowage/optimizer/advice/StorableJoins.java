package io.stowage.optimizer.advice;

import io.stowage.model.expr.Column;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.plan.LogicalPlan;
import io.stowage.model.table.TableLookup;
import io.stowage.optimizer.memo.FilteredTable;
import io.stowage.optimizer.memo.JoinOfTables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Finds out, from a query as it was written, which stored join could replace a join of its plan.
 *
 * <p>The plan itself does not show that. It may have an aggregate or a semi join on an input, which
 * the optimizer put there to make the exchange above smaller, and would leave out if there were no
 * exchange. What counts is that both tables are inputs of one tree of inner joins in the query.
 */
final class StorableJoins {
  /**
   * A join that could be stored.
   *
   * @param columns those that the rest of the query reads, and so have to be stored
   */
  record StorableJoin(JoinOfTables tables, List<Column> columns) {}

  /** A tree of inner joins, and the columns that its conditions and the operators above it read. */
  private record JoinTree(List<Join.Key> keys, List<Column> read) {}

  private record TreeInput(FilteredTable table, JoinTree tree) {}

  private final Map<Column, TreeInput> inputs = new HashMap<>();
  private final TableLookup tables;

  StorableJoins(List<LogicalPlan> roots, TableLookup tables) {
    this.tables = tables;
    roots.forEach(this::findTrees);
  }

  /** The join on these keys, if it could be stored. */
  @SuppressWarnings("ReferenceEquality") // Two trees with equal contents are still two trees.
  Optional<StorableJoin> find(List<Join.Key> keys) {
    List<TreeInput> joined =
        keys.stream()
            .flatMap(key -> Stream.of(key.left(), key.right()))
            .map(inputs::get)
            .distinct()
            .toList();
    if (joined.size() != 2
        || joined.contains(null)
        || joined.getFirst().tree() != joined.getLast().tree()) {
      return Optional.empty();
    }
    List<FilteredTable> sides = joined.stream().map(TreeInput::table).toList();
    if (!LayoutProposal.ownsJoin(sides.getFirst().scan().table(), sides.getLast().scan().table())) {
      sides = sides.reversed();
    }
    return JoinOfTables.of(sides.getFirst(), sides.getLast(), keys, tables)
        .map(pair -> new StorableJoin(pair, columnsNeeded(pair, joined.getFirst().tree())));
  }

  private static List<Column> columnsNeeded(JoinOfTables pair, JoinTree tree) {
    Stream<Column> keysOfOtherJoins =
        tree.keys().stream()
            .filter(key -> pair.hasColumn(key.left()) != pair.hasColumn(key.right()))
            .flatMap(key -> Stream.of(key.left(), key.right()));
    return Stream.of(tree.read().stream(), keysOfOtherJoins, pair.columnsTested())
        .flatMap(Function.identity())
        .filter(pair::hasColumn)
        .distinct()
        .toList();
  }

  private void findTrees(LogicalPlan plan) {
    if (plan.operator() instanceof Join join && join.kind() == JoinKind.INNER) {
      takeApart(plan, new JoinTree(new ArrayList<>(), new ArrayList<>(join.output())));
    } else {
      plan.inputs().forEach(this::findTrees);
    }
  }

  private void takeApart(LogicalPlan plan, JoinTree tree) {
    if (plan.operator() instanceof Join join && join.kind() == JoinKind.INNER) {
      tree.keys().addAll(join.keys());
      join.residual().columns().forEach(tree.read()::add);
      plan.inputs().forEach(input -> takeApart(input, tree));
    } else {
      FilteredTable.of(plan)
          .map(table -> new TreeInput(table, tree))
          .ifPresentOrElse(
              input -> plan.columns().forEach(column -> inputs.put(column, input)),
              () -> findTrees(plan));
    }
  }
}
