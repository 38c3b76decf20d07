package io.stowage.sql.parser;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.syntax.QueryExpression.WithQuery;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;

/** The WITH queries that are visible where a text is being read, and where they have been named. */
final class WithQueryNames {
  /** The innermost come last. */
  private final List<SqlToken> visible = new ArrayList<>();

  /** For each use of a name so far, the token that declares it. */
  private final List<SqlToken> uses = new ArrayList<>();

  private final Multiset<SqlToken> useCounts = HashMultiset.create();

  /** Notes a use of a table's name, and returns whether it means a WITH query. */
  boolean use(SqlToken name) {
    Optional<SqlToken> declared =
        visible.reversed().stream().filter(each -> each.value().equals(name.value())).findFirst();
    declared.ifPresent(uses::add);
    declared.ifPresent(useCounts::add);
    return declared.isPresent();
  }

  /**
   * Reads the queries of one clause, and returns each after those that it reads. Under RECURSIVE a
   * query may read any of them, and otherwise only the earlier ones.
   */
  List<WithQuery> enter(List<SqlToken> names, boolean isRecursive, IntFunction<WithQuery> reader) {
    if (isRecursive) {
      visible.addAll(names);
    }
    Map<SqlToken, WithQuery> waiting = new LinkedHashMap<>();
    SetMultimap<SqlToken, SqlToken> inputs = HashMultimap.create();
    for (SqlToken name : names) {
      int before = uses.size();
      waiting.put(name, reader.apply(waiting.size()));
      inputs.putAll(name, uses.subList(before, uses.size()));
      inputs.remove(name, name);
      if (!isRecursive) {
        visible.add(name);
      }
    }
    List<WithQuery> ordered = new ArrayList<>();
    while (!waiting.isEmpty()) {
      SqlToken ready =
          waiting.keySet().stream()
              .filter(name -> inputs.get(name).stream().noneMatch(waiting::containsKey))
              .findFirst()
              .orElseThrow(
                  () ->
                      waiting
                          .keySet()
                          .iterator()
                          .next()
                          .unsupported("recursion between WITH queries", "unite them in one"));
      ordered.add(waiting.remove(ready));
    }
    return ordered;
  }

  /** Ends the scope of the innermost clause, whose uses are then all known. */
  List<WithQuery> leave(List<WithQuery> clause) {
    visible.subList(visible.size() - clause.size(), visible.size()).clear();
    return clause.stream()
        .map(
            each ->
                new WithQuery(
                    each.name(),
                    each.columns(),
                    each.query(),
                    each.recursive(),
                    useCounts.count(each.name()) == 1))
        .toList();
  }
}
