package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.syntax.SelectItem;
import io.stowage.sql.typing.BoundExpression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The items of a select list with their stars expanded, and how other clauses refer to them. */
final class SelectList {
  /** As in PostgreSQL. */
  private static final int MOST_COLUMNS = 1664;

  private final List<String> names = new ArrayList<>();
  private final Map<Integer, ExpressionSyntax> written = new HashMap<>();

  /**
   * An item is bound anew for each clause that refers to it, since each allows different things.
   */
  private final List<Function<ExpressionBinder, BoundExpression>> values = new ArrayList<>();

  SelectList(List<SelectItem> items, NameScope scope) {
    for (SelectItem item : items) {
      switch (item) {
        case SelectItem.OneColumn one -> {
          written.put(names.size(), one.value());
          names.add(OutputColumnNames.of(one));
          values.add(binder -> binder.bind(one.value()));
        }
        case SelectItem.AllColumns star -> {
          for (FromClauseNamespace.VisibleColumn column : scope.expand(star)) {
            names.add(column.name());
            values.add(binder -> binder.scope().read(column, star.token()));
          }
        }
      }
      if (names.size() > MOST_COLUMNS) {
        throw new StowageException(
            SqlState.TOO_MANY_COLUMNS,
            "a select list may have %d columns at most; split the query".formatted(MOST_COLUMNS));
      }
    }
  }

  List<String> names() {
    return names;
  }

  /** An item's expression, unless it comes from a star. */
  Optional<ExpressionSyntax> written(int index) {
    return Optional.ofNullable(written.get(index));
  }

  /** {@code onParameter} is told the index of each parameter that is an item, in its turn. */
  List<BoundExpression> bind(ExpressionBinder binder, IntConsumer onParameter) {
    List<BoundExpression> bound = new ArrayList<>();
    for (Function<ExpressionBinder, BoundExpression> value : values) {
      written(bound.size())
          .filter(ExpressionSyntax.Constant.class::isInstance)
          .map(ExpressionSyntax::token)
          .filter(token -> token.kind() == SqlToken.Kind.PARAMETER)
          .ifPresent(token -> onParameter.accept(Integer.parseInt(token.value()) - 1));
      bound.add(value.apply(binder));
    }
    return bound;
  }

  BoundExpression bind(int index, ExpressionBinder binder) {
    return values.get(index).apply(binder);
  }

  /** From now on an item has this value. */
  void replace(int index, BoundExpression value) {
    values.set(index, _ -> value);
  }

  /** The index of the item that a bare integer or a bare name means, if it means one. */
  Optional<Integer> referredToBy(ExpressionSyntax key, IntFunction<BoundExpression> item) {
    SqlToken token = key.token();
    if (key instanceof ExpressionSyntax.Constant
        && token.kind() == SqlToken.Kind.NUMBER
        && token.value().matches("-?\\d{1,9}")) {
      int position = Integer.parseInt(token.value());
      if (position < 1 || position > names.size()) {
        throw token.error(
            SqlState.INVALID_COLUMN_REFERENCE, "the select list has no position " + position);
      }
      return Optional.of(position - 1);
    }
    return key instanceof ExpressionSyntax.ColumnName(List<SqlToken> parts) && parts.size() == 1
        ? named(token, item)
        : repeatedRandomItem(key);
  }

  /** As in PostgreSQL, {@code SELECT random() ... ORDER BY random()} sorts by the values shown. */
  private Optional<Integer> repeatedRandomItem(ExpressionSyntax key) {
    // A tree prints its tokens without their positions.
    return callsRandom(key)
        ? written.keySet().stream()
            .filter(index -> String.valueOf(written.get(index)).equalsIgnoreCase(key.toString()))
            .min(Integer::compare)
        : Optional.empty();
  }

  private static boolean callsRandom(ExpressionSyntax key) {
    return GroupByBinder.functionsIn(key).anyMatch(RandomValuePlanner::isRandom);
  }

  /** The index of the first item with a name. Any others must have the same value. */
  Optional<Integer> named(SqlToken name, IntFunction<BoundExpression> item) {
    List<Integer> found =
        IntStream.range(0, names.size())
            .filter(i -> names.get(i).equals(name.value()))
            .boxed()
            .toList();
    if (found.size() > 1 && found.stream().map(item::apply).distinct().count() > 1) {
      throw name.error(
          SqlState.AMBIGUOUS_COLUMN,
          "the select list has several columns named \"%s\"".formatted(name.value()));
    }
    return found.stream().findFirst();
  }
}
