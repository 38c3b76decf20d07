package io.stowage.execution.join;

import io.stowage.columns.compare.RowComparator;
import io.stowage.columns.compare.RowOrder;
import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Join;
import io.stowage.model.plan.JoinSide;
import io.stowage.model.plan.MergeJoin;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Keeps the rows of a FULL merge join in the order of their keys. The join finds the rows of its
 * left input in that order, and this puts the unmatched right rows between them.
 */
final class FullJoinOrder {
  private final RowOrder order;
  private final Join join;
  private final int[] leftKeys;
  private final int[] rightKeys;
  private final int[] output;

  FullJoinOrder(MergeJoin plan) {
    Join given = plan.join();
    List<Column> columns =
        Stream.of(given.output(), given.keysOn(JoinSide.LEFT), given.keysOn(JoinSide.RIGHT))
            .flatMap(List::stream)
            .distinct()
            .toList();
    order = new RowOrder(plan.directions());
    join = new Join(given.kind(), given.keys(), given.residual(), columns);
    leftKeys = ColumnPositions.positions(given.keysOn(JoinSide.LEFT), columns);
    rightKeys = ColumnPositions.positions(given.keysOn(JoinSide.RIGHT), columns);
    output = ColumnPositions.positions(given.output(), columns);
  }

  /** The join that is run in the plan's place. It also returns the keys. */
  Join join() {
    return join;
  }

  Batch withoutKeys(Batch rows) {
    return rows.project(output);
  }

  /** The left input's next rows, with all the unmatched right rows that come before their last. */
  Batch interleave(Batch rows, MergeJoinBuildReader.InMemory build, JoinOutputProducer producer) {
    Batch keys = rows.project(leftKeys);
    RowComparator toBuild = order.between(keys, build.runs().keys);
    int[] starts = build.runs().starts;
    int passed =
        firstNotBefore(
            build.from(), build.to(), run -> toBuild.compare(rows.rows() - 1, starts[run]) > 0);
    List<Batch> unmatched = new ArrayList<>();
    for (Batch next; (next = producer.nextOfBuildBefore(starts[passed])) != null; ) {
      unmatched.add(next);
    }
    if (unmatched.isEmpty()) {
      return rows;
    }
    Batch others = Batch.concat(unmatched);
    RowComparator toOthers = order.between(keys, others.project(rightKeys));
    int[] chosen = new int[rows.rows() + others.rows()];
    for (int at = 0, row = 0, other = 0; at < chosen.length; at++) {
      boolean isOther = other < others.rows() && toOthers.compare(row, other) > 0;
      chosen[at] = isOther ? rows.rows() + other++ : row++;
    }
    return rows.selectWith(others, chosen);
  }

  private static int firstNotBefore(int from, int to, IntPredicate isBefore) {
    int low = from;
    int high = to;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (isBefore.test(middle)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
