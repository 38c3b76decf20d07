package io.stowage.model.plan;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import java.util.List;
import java.util.Optional;

/**
 * Matches pairs of rows that agree in all {@code keys} and for which {@code residual} is true.
 *
 * @param output those columns of the inputs that are returned
 * @param folds how its inputs may be folded. That is only a note for the planner, and a join that
 *     is rebuilt without it is only slower.
 */
public record Join(
    JoinKind kind, List<Key> keys, Expr residual, List<Column> output, List<Fold> folds)
    implements LogicalOperator {
  public Join(JoinKind kind, List<Key> keys, Expr residual, List<Column> output) {
    this(kind, keys, residual, output, List.of());
  }

  public Join {
    keys = List.copyOf(keys);
    output = List.copyOf(output);
    folds = List.copyOf(folds);
  }

  public Join withKeys(List<Key> others) {
    return new Join(kind, others, residual, output, folds);
  }

  /**
   * An equality between two columns of one key type.
   *
   * @param nullSafe whether NULL matches NULL
   * @param either in a FULL join, a name for {@code coalesce(left, right)}. The join does not
   *     return it, but its rows may be partitioned and sorted by it, as by a column that was
   *     dropped.
   */
  public record Key(Column left, Column right, boolean nullSafe, Optional<Column> either) {
    public Key(Column left, Column right, boolean nullSafe) {
      this(left, right, nullSafe, Optional.empty());
    }

    public Column on(JoinSide side) {
      return side == JoinSide.LEFT ? left : right;
    }
  }

  public List<Column> keysOn(JoinSide side) {
    return keys.stream().map(key -> key.on(side)).toList();
  }

  /** The names that the keys have for the value of either side. */
  public List<Column> eitherKeys() {
    return keys.stream().flatMap(key -> key.either().stream()).toList();
  }

  @Override
  public List<Column> columns(List<List<Column>> inputs) {
    return output;
  }
}
