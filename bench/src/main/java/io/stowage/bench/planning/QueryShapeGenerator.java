package io.stowage.bench.planning;

import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * SQL of the shapes that make optimizers slow. Every query returns the columns of a {@link
 * PlanningBenchmarkCatalog} table.
 */
final class QueryShapeGenerator {
  private final Random random;

  /** What a job is mostly made of. */
  enum Shape {
    CHAIN,
    STAR,
    CLIQUE,
    WINDOWS,
    UNION,
    MIXED
  }

  QueryShapeGenerator(Random random) {
    this.random = random;
  }

  /** A job with about so many joins, windows or branches. */
  String job(Shape shape, int size) {
    String layout =
        random.nextInt(4) == 0
            ? "PARTITIONED BY HASH (%s) SORTED BY (%s) ".formatted(key(), key())
            : "";
    return "CREATE TABLE result %sAS %s"
        .formatted(
            layout, random.nextBoolean() ? aggregate(query(shape, size)) : query(shape, size));
  }

  private String query(Shape shape, int size) {
    return switch (shape) {
      case CHAIN -> join(tables(size + 1), i -> link(i, i - 1));
      case STAR -> join(tables(size + 1), i -> link(i, 0));
      case CLIQUE -> join(tables(size + 1), this::linkToAll);
      case WINDOWS ->
          Stream.iterate("SELECT * FROM " + table(), this::window)
              .skip(size)
              .findFirst()
              .orElseThrow();
      case UNION ->
          aggregate(
              Stream.generate(() -> mixed(random.nextInt(2)))
                  .limit(size + 1L)
                  .collect(Collectors.joining(" UNION ALL ")));
      case MIXED -> mixed(size);
    };
  }

  private String mixed(int size) {
    if (size == 0) {
      return "SELECT * FROM " + table() + (random.nextBoolean() ? " WHERE v > 1" : "");
    }
    int left = random.nextInt(size);
    return switch (random.nextInt(5)) {
      case 0 -> aggregate(mixed(size - 1));
      case 1 -> window(mixed(size - 1));
      case 2 -> "SELECT * FROM (%s UNION ALL %s) u".formatted(mixed(left), mixed(size - 1 - left));
      default ->
          join(
              List.of("(" + mixed(left) + ")", "(" + mixed(size - 1 - left) + ")"),
              i -> link(i, 0));
    };
  }

  private String join(List<String> inputs, IntFunction<String> condition) {
    StringBuilder from = new StringBuilder(inputs.getFirst() + " r0");
    for (int i = 1; i < inputs.size(); i++) {
      from.append(
          " %sJOIN %s r%d ON %s"
              .formatted(
                  random.nextInt(12) == 0 ? "LEFT " : "", inputs.get(i), i, condition.apply(i)));
    }
    return "SELECT %s, r%d.v FROM %s"
        .formatted(
            columns(key -> "r%d.%s".formatted(random.nextInt(inputs.size()), key)),
            inputs.size() - 1,
            from);
  }

  private String link(int relation, int other) {
    return keys(random.nextInt(1, 4)).stream()
        .map(
            key ->
                "r%d.%s = r%d.%s"
                    .formatted(relation, key, other, random.nextInt(4) == 0 ? key() : key))
        .collect(Collectors.joining(" AND "));
  }

  /** All relations share one key, and some pairs have further ones. */
  private String linkToAll(int relation) {
    return IntStream.range(0, relation)
        .mapToObj(
            other ->
                "r%d.k0 = r%d.k0".formatted(relation, other)
                    + (random.nextInt(relation) == 0 ? " AND " + link(relation, other) : ""))
        .collect(Collectors.joining(" AND "));
  }

  private String window(String input) {
    return "SELECT %s, sum(v) OVER (PARTITION BY %s ORDER BY %s) AS v FROM (%s) w"
        .formatted(
            columns(key -> key), String.join(", ", keys(random.nextInt(1, 5))), key(), input);
  }

  private String aggregate(String input) {
    List<String> keys = keys(random.nextInt(1, 5));
    return "SELECT %s, sum(v) AS v FROM (%s) g GROUP BY %s"
        .formatted(
            columns(key -> keys.contains(key) ? key : "max(" + key + ")"),
            input,
            String.join(", ", keys));
  }

  private static String columns(UnaryOperator<String> value) {
    return IntStream.range(0, PlanningBenchmarkCatalog.KEYS)
        .mapToObj(i -> value.apply("k" + i) + " AS k" + i)
        .collect(Collectors.joining(", "));
  }

  private List<String> keys(int count) {
    return Stream.generate(this::key).distinct().limit(count).toList();
  }

  private String key() {
    return "k" + random.nextInt(PlanningBenchmarkCatalog.KEYS);
  }

  private List<String> tables(int count) {
    return Stream.generate(this::table).limit(count).toList();
  }

  private String table() {
    return "t" + random.nextInt(PlanningBenchmarkCatalog.TABLES);
  }
}
