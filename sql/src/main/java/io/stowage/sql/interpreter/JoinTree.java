package io.stowage.sql.interpreter;

import com.google.common.base.Suppliers;
import io.stowage.model.plan.JoinKind;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A FROM clause, which runs as nested loops in the order in which it is written. Each condition is
 * tested in the outermost loop that can test it. An equality becomes a lookup in a hash index,
 * built once for the statement. For example,
 *
 * <pre>{@code
 * FROM pg_class c, pg_attribute a WHERE a.attrelid = c.oid AND c.relname = 't' AND a.attnum > 0
 *
 * for each c in pg_class, looked up by relname = 't':
 *   for each a in pg_attribute, looked up by attrelid = c.oid:
 *     if a.attnum > 0: ...
 * }</pre>
 *
 * <p>A correlated subquery is one more inner loop, and finds its rows in the same way.
 */
sealed interface JoinTree {
  List<RowVariable> variables();

  /** A loop over the rows that meet these conditions, which may also read variables outside it. */
  RowLoop loop(List<JoinCondition> conditions);

  /**
   * A table, subquery or function.
   *
   * @param isCorrelated whether its rows depend on those of other loops, so that no index pays
   */
  record Leaf(InterpreterContext context, RowVariable row, VirtualTable table, boolean isCorrelated)
      implements JoinTree {
    @Override
    public List<RowVariable> variables() {
      return List.of(row);
    }

    @Override
    public RowLoop loop(List<JoinCondition> conditions) {
      List<InterpretedExpression> keys = new ArrayList<>();
      List<InterpretedExpression> sought = new ArrayList<>();
      List<InterpretedExpression> others = new ArrayList<>();
      for (JoinCondition condition : conditions) {
        List<InterpretedExpression> lookup = isCorrelated ? List.of() : condition.asLookupIn(row);
        if (lookup.isEmpty()) {
          others.add(condition.test().compiled());
        } else {
          keys.add(lookup.getFirst());
          sought.add(lookup.getLast());
        }
      }
      return over(keys.isEmpty() ? table.rows() : lookup(keys, sought)).filter(others);
    }

    private Supplier<List<List<Value>>> lookup(
        List<InterpretedExpression> keys, List<InterpretedExpression> sought) {
      Supplier<Map<List<Value>, List<List<Value>>>> index = Suppliers.memoize(() -> index(keys));
      return () ->
          index.get().isEmpty()
              ? List.of()
              : index.get().getOrDefault(RowOrder.key(sought), List.of());
    }

    private Map<List<Value>, List<List<Value>>> index(List<InterpretedExpression> keys) {
      Map<List<Value>, List<List<Value>>> index = new HashMap<>();
      InterpreterContext.MemoryAccount memory = context.newAccount();
      over(table.rows())
          .forEach(
              () -> {
                List<Value> key = RowOrder.key(keys);
                if (!key.contains(Value.NULL)) {
                  memory.hold(index.containsKey(key) ? List.of() : key);
                  index.computeIfAbsent(key, _ -> new ArrayList<>()).add(row.row());
                }
              });
      return index;
    }

    private RowLoop over(Supplier<List<List<Value>>> rows) {
      return body -> {
        for (List<Value> next : rows.get()) {
          context.step();
          row.set(next);
          body.run();
        }
      };
    }
  }

  /** A join. */
  record Branch(JoinKind kind, JoinTree left, JoinTree right, List<JoinCondition> on)
      implements JoinTree {
    @Override
    public List<RowVariable> variables() {
      return Stream.concat(left.variables().stream(), right.variables().stream()).toList();
    }

    @Override
    public RowLoop loop(List<JoinCondition> conditions) {
      return switch (kind) {
        case INNER -> inner(Stream.concat(on.stream(), conditions.stream()).toList());
        case LEFT -> outer(left, right, conditions, true);
        case RIGHT -> outer(right, left, conditions, true);
        case FULL -> {
          RowLoop leftRows = outer(left, right, List.of(), true);
          RowLoop unmatchedRightRows = outer(right, left, List.of(), false);
          RowLoop both =
              body -> {
                leftRows.forEach(body);
                unmatchedRightRows.forEach(body);
              };
          yield both.filter(JoinCondition.tests(conditions));
        }
        case SEMI, ANTI -> throw new IllegalStateException("SQL has no words for " + kind);
      };
    }

    private RowLoop inner(List<JoinCondition> conditions) {
      RowLoop outerRows = left.loop(reading(right, false, conditions));
      RowLoop innerRows = right.loop(reading(right, true, conditions));
      return body -> outerRows.forEach(() -> innerRows.forEach(body));
    }

    private RowLoop outer(
        JoinTree kept, JoinTree padded, List<JoinCondition> conditions, boolean withMatches) {
      RowLoop outerRows = kept.loop(reading(padded, false, conditions));
      RowLoop innerRows = padded.loop(on);
      List<RowVariable> paddedVariables = padded.variables();
      RowLoop joined =
          body ->
              outerRows.forEach(
                  () -> {
                    boolean[] matched = {false};
                    innerRows.forEach(
                        () -> {
                          matched[0] = true;
                          if (withMatches) {
                            body.run();
                          }
                        });
                    if (!matched[0]) {
                      paddedVariables.forEach(RowVariable::setToNulls);
                      body.run();
                    }
                  });
      return joined.filter(JoinCondition.tests(reading(padded, true, conditions)));
    }

    /** The conditions that do, or do not, read one side. */
    private static List<JoinCondition> reading(
        JoinTree side, boolean reads, List<JoinCondition> conditions) {
      List<RowVariable> variables = side.variables();
      return conditions.stream().filter(each -> each.test().readsAny(variables) == reads).toList();
    }
  }
}
