package io.stowage.sql.bind;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;

/** Queries that nest subqueries of every kind in every clause, correlated at any depth. */
final class RandomSubqueryGenerator {
  private final Random random;
  private int aliases;

  RandomSubqueryGenerator(long seed) {
    this.random = new Random(seed);
  }

  String query() {
    List<String> scope = new ArrayList<>();
    String from = from(scope, 2);
    return switch (random.nextInt(8)) {
      case 2 -> grouped(scope, from);
      case 3 -> subqueryInOn(scope, from);
      case 4 ->
          "SELECT %s, %s FROM %s WHERE %s"
              .formatted(
                  scalar(scope, 1),
                  test(scope, 1),
                  from,
                  test(scope, 1) + " AND " + test(scope, 1));
      case 0 -> "SELECT %s, %s FROM %s".formatted(column(scope), scalar(scope, 2), from);
      case 1 -> "SELECT %s, %s FROM %s".formatted(column(scope), test(scope, 2), from);
      default ->
          "SELECT %s, %s FROM %s WHERE %s"
              .formatted(column(scope), column(scope), from, condition(scope, scope, 2, true));
    };
  }

  /** Its subqueries may read only the last table, whose columns are the keys. */
  private String grouped(List<String> scope, String from) {
    List<String> keys = List.of(scope.getLast());
    return "SELECT %s, %s FROM %s GROUP BY %4$s.v, %4$s.k HAVING %5$s"
        .formatted(aggregate(scope), scalar(keys, 1), from, scope.getLast(), test(keys, 1));
  }

  private String subqueryInOn(List<String> scope, String from) {
    String right = table(scope);
    List<String> ends = scope.subList(scope.size() - 2, scope.size());
    boolean inner = random.nextBoolean();
    String on = comparison(ends, ends) + " AND " + test(inner ? ends : ends.subList(1, 2), 1);
    return "SELECT * FROM %s %s JOIN %s ON %s".formatted(from, inner ? "INNER" : "LEFT", right, on);
  }

  private String from(List<String> scope, int depth) {
    List<String> own = new ArrayList<>();
    String first = table(own);
    String joined =
        switch (random.nextInt(10)) {
          case 0, 1 ->
              "%s %s JOIN %s ON %s = %s"
                  .formatted(
                      first,
                      pick("INNER", "LEFT", "RIGHT", "FULL"),
                      table(own),
                      column(own.subList(0, 1)),
                      column(own.subList(1, 2)));
          case 2 -> depth < 2 ? first : first + ", " + lateral(own);
          default -> first;
        };
    scope.addAll(own);
    return joined;
  }

  private String lateral(List<String> scope) {
    Function<List<String>, String> item = random.nextBoolean() ? this::aggregate : this::column;
    String source =
        select(scope, 1, own -> "%s AS k, %s AS v".formatted(item.apply(own), item.apply(own)));
    scope.add("t" + aliases++);
    return "LATERAL (%s) %s".formatted(source, scope.getLast());
  }

  private String table(List<String> scope) {
    scope.add("t" + aliases++);
    return pick("a", "a", "b", "b", "c", "c", "nothing") + " " + scope.getLast();
  }

  private String select(List<String> outer, int depth, Function<List<String>, String> items) {
    List<String> own = new ArrayList<>();
    String from = from(own, 0);
    List<String> all = Stream.concat(outer.stream(), own.stream()).toList();
    String where = random.nextInt(6) == 0 ? "" : " WHERE " + condition(own, all, depth - 1, false);
    return "SELECT %s FROM %s%s".formatted(items.apply(own), from, where);
  }

  private String condition(List<String> own, List<String> all, int depth, boolean nests) {
    String first =
        depth > 0 && (nests || random.nextInt(3) == 0) ? test(all, depth) : comparison(own, all);
    return random.nextBoolean()
        ? first
        : "%s %s %s".formatted(first, pick("AND", "AND", "AND", "OR"), comparison(own, all));
  }

  private String comparison(List<String> own, List<String> all) {
    String other =
        random.nextInt(5) == 0 ? pick("1", "2", "3") : column(all) + pick("", "", "", " + 1");
    return "(%s %s %s)"
        .formatted(
            column(own), pick("=", "=", "=", "=", "<", ">=", "<>", "IS NOT DISTINCT FROM"), other);
  }

  private String test(List<String> scope, int depth) {
    return switch (random.nextInt(7)) {
      case 0, 1 -> "%sEXISTS (%s)".formatted(pick("", "NOT "), rows(scope, depth));
      case 2, 3 -> "%s %sIN (%s)".formatted(column(scope), pick("", "NOT "), rows(scope, depth));
      case 4 ->
          "%s %s %s (%s)"
              .formatted(
                  column(scope),
                  pick("<", ">=", "<>", "="),
                  pick("ANY", "ALL"),
                  rows(scope, depth));
      default -> "%s %s %s".formatted(column(scope), pick("=", "<", ">="), scalar(scope, depth));
    };
  }

  private String rows(List<String> scope, int depth) {
    return switch (random.nextInt(10)) {
      case 0 -> select(scope, depth, this::aggregate);
      case 1 -> select(scope, depth, this::column) + " GROUP BY 1 HAVING count(*) > 1";
      case 2 -> select(scope, depth, this::column) + " ORDER BY 1 LIMIT 2" + pick("", " OFFSET 1");
      case 3 ->
          select(scope, depth, this::column)
              + pick(" UNION ", " EXCEPT ", " INTERSECT ", " UNION ALL ")
              + select(scope, 1, this::column);
      case 5 ->
          "SELECT x FROM (%s) s WHERE x <> %s"
              .formatted(select(scope, depth, own -> column(own) + " AS x"), column(scope));
      case 4 -> select(scope, depth, own -> "rank() OVER (ORDER BY %s)".formatted(column(own)));
      default -> select(scope, depth, this::column);
    };
  }

  private String scalar(List<String> scope, int depth) {
    String query =
        switch (random.nextInt(7)) {
          case 0 -> select(scope, depth, this::column) + " ORDER BY 1 DESC LIMIT 1";
          case 1 ->
              select(scope, depth, this::aggregate) + " HAVING count(*) " + pick("= 0", "> 1");
          case 2 ->
              select(
                  scope,
                  depth,
                  own -> "coalesce(%s, 7) + %s".formatted(aggregate(own), column(scope)));
          default -> select(scope, depth, this::aggregate);
        };
    return "(" + query + ")";
  }

  private String aggregate(List<String> own) {
    return pick("count(*)", "count(?)", "sum(?)", "min(?)", "max(?)", "count(DISTINCT ?)")
        .replace("?", column(own));
  }

  private String column(List<String> scope) {
    return scope.get(random.nextInt(scope.size())) + pick(".k", ".v");
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
