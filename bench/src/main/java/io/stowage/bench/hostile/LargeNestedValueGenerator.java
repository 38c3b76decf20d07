package io.stowage.bench.hostile;

import io.stowage.bench.hostile.HostileStatementClient.AllowedErrors;
import java.util.List;

/** Short statements that make, search or take apart large arrays and JSON values. */
final class LargeNestedValueGenerator {
  private static final int STATEMENTS = 6;

  /** Of the row {@code i}, with about {@code $n} elements. */
  private static final List<String> ARRAYS =
      List.of(
          "array_fill(i, ARRAY[$n])",
          "array_fill(i / 7.0, ARRAY[$n])",
          "array_fill(nullif(i, i), ARRAY[$n])",
          "string_to_array(repeat('a,', $n + i), ',')",
          "regexp_split_to_array(repeat('x', $n + i), '')");

  private static final List<String> OVER_ARRAYS =
      List.of(
          "SELECT sum(cardinality(v || v || v)) FROM $v",
          "SELECT count(*) FROM $v WHERE v @> v[2:] AND v && v",
          "SELECT count(DISTINCT e), max(n) FROM $v, unnest(v) WITH ORDINALITY u(e, n)",
          "SELECT v, e FROM $v, unnest(v) e LIMIT 20",
          "SELECT sum(length(array_to_string(v, repeat('-', 1000), '?'))) FROM $v",
          "SELECT sum(length(v::text)), sum(length(to_jsonb(v)::text)) FROM $v",
          "SELECT sum(cardinality(v::text[])), sum(cardinality(array_positions(v, v[1]))) FROM $v",
          "SELECT count(DISTINCT v) FROM $v",
          "SELECT cardinality(array_agg(e)) FROM $v, unnest(v) e");

  private static final List<String> DOCUMENTS =
      List.of(
          "('[' || repeat('1,', $n) || i || ']')::jsonb",
          "('[' || repeat('{},[],', $n / 2) || i || ']')::jsonb",
          "('[' || repeat('{\"a\":null},', $n / 5) || i || ']')::jsonb",
          "('[' || repeat('1e100000,', $n / 5) || i || ']')::jsonb",
          "(repeat('[', 490) || repeat('1,', $n) || i || repeat(']', 490))::jsonb",
          "(repeat('[', $n) || i || repeat(']', $n))::jsonb");

  private static final List<String> OVER_DOCUMENTS =
      List.of(
          "SELECT sum(length(jsonb_pretty(v))) FROM $v",
          "SELECT count(*) FROM $v WHERE v @> (v - 0)",
          "SELECT sum(jsonb_array_length(jsonb_set(v || v, '{0}', v))) FROM $v",
          "SELECT sum(length(jsonb_strip_nulls(v)::text)) FROM $v",
          "SELECT count(DISTINCT e) FROM $v, jsonb_array_elements(v) e",
          "SELECT length(jsonb_agg(e)::text) FROM $v, jsonb_array_elements(v) e",
          "SELECT length(jsonb_object_agg(i, v)::text) FROM $v",
          "SELECT count(DISTINCT v) FROM $v",
          "SELECT i FROM $v ORDER BY v",
          "SELECT max(length(" + "to_json(".repeat(30) + "v" + ")::text".repeat(30) + ")) FROM $v");

  private LargeNestedValueGenerator() {}

  static void arrays(HostileFuzzEpisode attack) {
    run(attack, ARRAYS, OVER_ARRAYS);
  }

  static void json(HostileFuzzEpisode attack) {
    run(attack, DOCUMENTS, OVER_DOCUMENTS);
  }

  private static void run(HostileFuzzEpisode attack, List<String> values, List<String> queries) {
    for (int statement = 0; statement < STATEMENTS; statement++) {
      int elements = attack.size(1000, attack.oneOf(List.of(200_000, 1_000_000, 1_000_000_000)));
      String rows =
          "(SELECT i, %s AS v FROM generate_series(1, %d) g(i)) r"
              .formatted(
                  attack.oneOf(values).replace("$n", Integer.toString(elements)),
                  Math.clamp(attack.bytes() / 64 / elements, 3, 5000));
      var _ = attack.client().run(attack.oneOf(queries).replace("$v", rows), AllowedErrors.ERROR);
    }
  }
}
