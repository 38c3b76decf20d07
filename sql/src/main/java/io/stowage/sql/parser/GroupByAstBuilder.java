package io.stowage.sql.parser;

import io.stowage.model.error.SqlState;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.parser.grammar.QueryGrammarParser.ExpressionContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.GroupByContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.GroupingElementContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.GroupingKeyContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.GroupingSetsContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.OneColumnContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.RollupOrCubeContext;
import io.stowage.sql.parser.grammar.QueryGrammarParser.SelectItemContext;
import io.stowage.sql.syntax.ExpressionSyntax;
import io.stowage.sql.syntax.GroupByClause;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Multiplies out one GROUP BY clause. {@code a, ROLLUP (b, c)} has the keys a, b and c, and the
 * sets (0, 1, 2), (0, 1) and (0).
 */
final class GroupByAstBuilder {
  private static final int MAX_SETS = 4096;
  private static final int MAX_KEYS = 1664;

  private final AntlrTokenAdapter tokens;
  private final ExpressionAstBuilder expressions;
  private final List<GroupByClause.Key> keys = new ArrayList<>();
  private final Map<List<String>, String> aliases = new HashMap<>();

  GroupByAstBuilder(AntlrTokenAdapter tokens, ExpressionAstBuilder expressions) {
    this.tokens = tokens;
    this.expressions = expressions;
  }

  GroupByClause build(GroupByContext clause, List<SelectItemContext> items) {
    for (SelectItemContext item : items) {
      if (item instanceof OneColumnContext one && one.getChildCount() > 1) {
        aliases.putIfAbsent(text(one.expression()), tokens.last(one).value());
      }
    }
    List<List<Integer>> sets = List.of(List.of());
    for (GroupingElementContext element : clause.groupingElement()) {
      sets = product(sets, sets(element), element);
    }
    boolean distinct =
        clause.quantifier() != null && tokens.first(clause.quantifier()).is("distinct");
    return new GroupByClause(List.copyOf(keys), sets, distinct);
  }

  private List<List<Integer>> sets(GroupingElementContext element) {
    return switch (element) {
      case GroupingKeyContext key -> List.of(positions(key.expression()));
      case RollupOrCubeContext written -> {
        List<List<Integer>> steps =
            written.row().expressions().expression().stream().map(this::positions).toList();
        yield tokens.at(written.kind).is("cube") ? cube(steps, element) : rollup(steps);
      }
      case GroupingSetsContext listed -> {
        List<List<Integer>> all = new ArrayList<>();
        for (GroupingElementContext member : listed.groupingElement()) {
          all.addAll(sets(member));
          requireFew(all.size(), element);
        }
        yield all;
      }
      default -> List.of(List.of());
    };
  }

  /**
   * The positions of the keys in one element. A row, as in {@code ROLLUP ((a, b), c)}, stands for
   * several keys that a grouping set has either all or none of.
   */
  private List<Integer> positions(ExpressionContext key) {
    return positions(expressions.of(key), Optional.ofNullable(aliases.get(text(key))));
  }

  private List<Integer> positions(ExpressionSyntax key, Optional<String> alias) {
    if (key instanceof ExpressionSyntax.Row row) {
      return row.fields().stream()
          .flatMap(field -> positions(field, Optional.empty()).stream())
          .toList();
    }
    if (keys.size() == MAX_KEYS) {
      throw key.token()
          .error(
              SqlState.STATEMENT_TOO_COMPLEX,
              "GROUP BY can have at most %d keys".formatted(MAX_KEYS));
    }
    keys.add(new GroupByClause.Key(key, alias));
    return List.of(keys.size() - 1);
  }

  private static List<List<Integer>> rollup(List<List<Integer>> steps) {

    return IntStream.iterate(steps.size(), count -> count >= 0, count -> count - 1)
        .mapToObj(count -> steps.subList(0, count).stream().flatMap(List::stream).toList())
        .toList();
  }

  private List<List<Integer>> cube(List<List<Integer>> steps, GroupingElementContext at) {
    List<List<Integer>> sets = List.of(List.of());
    for (List<Integer> step : steps) {
      sets = product(sets, List.of(step, List.of()), at);
    }
    return sets;
  }

  private List<List<Integer>> product(
      List<List<Integer>> left, List<List<Integer>> right, GroupingElementContext at) {
    requireFew((long) left.size() * right.size(), at);
    return left.stream()
        .flatMap(a -> right.stream().map(b -> Stream.concat(a.stream(), b.stream()).toList()))
        .toList();
  }

  private List<String> text(ExpressionContext expression) {
    return tokens.of(expression).stream().map(SqlToken::value).toList();
  }

  private void requireFew(long sets, GroupingElementContext at) {
    if (sets > MAX_SETS) {
      throw tokens
          .first(at)
          .error(
              SqlState.STATEMENT_TOO_COMPLEX,
              "GROUP BY can have at most %d grouping sets".formatted(MAX_SETS));
    }
  }
}
