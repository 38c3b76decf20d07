package io.stowage.sql.analyzer;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.syntax.Expression;
import io.stowage.sql.syntax.SelectItem;
import io.stowage.sql.text.Token;
import io.stowage.sql.typing.Term;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The items of a select list with their stars expanded, and how other clauses refer to them. */
final class SelectList {
  /** As in PostgreSQL. */
  private static final int MOST_COLUMNS = 1664;

  private final List<String> names = new ArrayList<>();
  private final Map<Integer, Expression> written = new HashMap<>();

  /**
   * An item is bound anew for each clause that refers to it, since each allows different things.
   */
  private final List<Function<ExpressionBinder, Term>> values = new ArrayList<>();

  SelectList(List<SelectItem> items, Scope scope) {
    for (SelectItem item : items) {
      switch (item) {
        case SelectItem.OneColumn one -> {
          written.put(names.size(), one.value());
          names.add(OutputNames.of(one));
          values.add(binder -> binder.bind(one.value()));
        }
        case SelectItem.AllColumns star -> {
          for (Namespace.Attribute column : scope.expand(star)) {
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
  Optional<Expression> written(int index) {
    return Optional.ofNullable(written.get(index));
  }

  List<Term> bind(ExpressionBinder binder) {
    return values.stream().map(value -> value.apply(binder)).toList();
  }

  Term bind(int index, ExpressionBinder binder) {
    return values.get(index).apply(binder);
  }

  /** From now on an item has this value. */
  void replace(int index, Term value) {
    values.set(index, _ -> value);
  }

  /** The index of the item that a bare integer or a bare name means, if it means one. */
  Optional<Integer> referredToBy(Expression key, IntFunction<Term> item) {
    Token token = key.token();
    if (key instanceof Expression.Constant
        && token.kind() == Token.Kind.NUMBER
        && token.value().matches("-?\\d{1,9}")) {
      int position = Integer.parseInt(token.value());
      if (position < 1 || position > names.size()) {
        throw token.error(
            SqlState.INVALID_COLUMN_REFERENCE, "the select list has no position " + position);
      }
      return Optional.of(position - 1);
    }
    return key instanceof Expression.ColumnName(List<Token> parts) && parts.size() == 1
        ? named(token, item)
        : Optional.empty();
  }

  /** The index of the first item with a name. Any others must have the same value. */
  Optional<Integer> named(Token name, IntFunction<Term> item) {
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
