package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class NestedFilesTest extends ExternalFilesTestBase {
  @Test
  void listsBecomeArraysAndAllElseJsonb() throws IOException {
    writeWithDuckDb(
        "n.parquet",
        """
        SELECT * FROM (VALUES
          (1, [1, NULL], {'city': 'Por"to', 'at': TIMESTAMP '2024-01-02 03:04:05', 'kg': [1.50]}, MAP {'bb': 1e20, 'a': NULL}, [{'k': 1}, NULL], [[1], [], NULL]),
          (2, [], {'city': NULL, 'at': NULL, 'kg': []}, MAP {}, [], [[NULL]]),
          (3, NULL, NULL, NULL, NULL, NULL)) v (id, l, s, m, ls, ll)
        """,
        "");

    assertThat(run("SELECT l, s, m, to_jsonb(ls), ll FROM read_parquet('@/n.parquet') ORDER BY id"))
        .isEqualTo(
            """
        {1,NULL}|{"at": "2024-01-02T03:04:05", "kg": [1.50], "city": "Por\\"to"}|{"a": null, "bb": 100000000000000000000}|[{"k": 1}, null]|{[1],[],NULL}
        {}|{"at": null, "kg": [], "city": null}|{}|[]|{[null]}
        NULL|NULL|NULL|NULL|NULL""");
    assertThat(
            run(
                "SELECT l, ll -> 0 FROM read_parquet('@/n.parquet', types => 'l numeric(3,1)[], ll jsonb') WHERE id = 1"))
        .isEqualTo("{1.0,NULL}|[1]");
  }

  @Test
  void manyRowsOfEveryShapeAgreeWithTheirWriter() throws IOException {
    writeWithDuckDb(
        "many.parquet",
        """
        SELECT i AS id, CASE WHEN i % 7 > 0 THEN [CASE WHEN j <> 2 THEN {'n': j + i, 'tags': [t::text FOR t IN range(j)]} END FOR j IN range(i % 5)] END AS stops,
          CASE WHEN i % 3 > 0 THEN {'a': i, 'b': MAP {i % 2: {'c': i, 'd': -i}}} END AS s
        FROM range(30000) g(i)
        """,
        "(ROW_GROUP_SIZE 12288)");
    String file = " FROM read_parquet('@/many.parquet')";

    assertThat(
            run(
                "SELECT count(*), sum((e ->> 'n')::int * id), sum(jsonb_array_length(e -> 'tags'))"
                    + file
                    + ", unnest(stops) e"))
        .isEqualTo(
            duckDb(
                "SELECT count(*), sum(e.n * id), sum(len(e.tags)) FROM (SELECT id, unnest(stops) AS e"
                    + file
                    + ")"));
    assertThat(
            run(
                "SELECT sum((s #>> '{b,1,d}')::int * id), sum(cardinality(stops)), sum((s IS NULL)::int)"
                    + file))
        .isEqualTo(
            duckDb("SELECT sum(s.b[1].d * id), sum(len(stops)), sum((s IS NULL)::int)" + file));
  }

  @Test
  void aFieldThatNoQueryNamesIsNotDecoded() throws IOException {
    writeWithDuckDb(
        "s.parquet", "SELECT 1 AS id, {'city': 'Porto', 'never': DATE 'infinity'} AS s", "");
    run("CREATE TABLE ids AS SELECT 1 AS id");

    assertThat(error("SELECT s FROM read_parquet('@/s.parquet')"))
        .contains("s.parquet, column \"s\"");
    assertThat(run("SELECT s ->> 'city' FROM read_parquet('@/s.parquet') WHERE s ? 'city'"))
        .isEqualTo("Porto");
    assertThat(run("SELECT s ->> 'city' FROM ids LEFT JOIN read_parquet('@/s.parquet') USING (id)"))
        .isEqualTo("Porto");
  }

  @Test
  void arraysAreExportedAsLists() {
    run(
        """
        CREATE TABLE lists AS SELECT id, t, n::numeric(4, 2)[], b FROM (VALUES
          (1, ARRAY['a', NULL], ARRAY[1.5], ARRAY[true]), (2, '{}', NULL, '{NULL}'), (3, NULL, '{}', '{f,t}')) v (id, t, n, b);
        COPY lists TO '@/lists' (FORMAT parquet);
        COPY (SELECT array_fill(i, ARRAY[i * 150000]) AS a FROM generate_series(0, 2) i) TO '@/long' (FORMAT parquet)
        """);

    assertThat(duckDb("FROM '@/lists/*.parquet' ORDER BY id"))
        .isEqualTo("1|[a, NULL]|[1.50]|[true]\n2|[]|NULL|[NULL]\n3|NULL|[]|[false, true]");
    assertThat(run("SELECT * FROM read_parquet('@/lists') ORDER BY id"))
        .isEqualTo(run("TABLE lists ORDER BY id"));
    String lengths =
        "SELECT coalesce(array_length(a, 1), 0), a[299999] FROM read_parquet('@/long/*.parquet') ORDER BY 1";
    assertThat(run(lengths)).isEqualTo(duckDb(lengths)).isEqualTo("0|NULL\n150000|NULL\n300000|2");
  }

  @Test
  void theKeysOfJsonLinesAreColumns() throws IOException {
    write(
        "j/day=1/a.jsonl",
        "\uFEFF{\"id\": 1, \"kg\": 2, \"code\": \"007\", \"tags\": [1,2], \"any\": 1}\r\n\r\n{\"kg\": 2.50, \"id\": 2, \"any\": \"x\", \"tags\": null}");
    write("j/day=2/b.jsonl", "{\"ID\": 3, \"ok\": true, \"code\": \"\\u00e9\"}\n");

    assertThat(run("SELECT * FROM read_json('@/j') ORDER BY id"))
        .isEqualTo(
            "1|2|007|[1, 2]|1|NULL|1\n2|2.50|NULL|NULL|\"x\"|NULL|1\n3|NULL|é|NULL|NULL|t|2");
    assertThat(
            run(
                "SELECT tags[2] + 1 FROM read_json('@/j', columns => 'id int, tags int[]') WHERE id = 1"))
        .isEqualTo("3");
  }

  @Test
  void aKeyOrATypeAfterTheSampleIsNotLost() throws IOException {
    write(
        "late.json",
        "{\"n\": 1, \"pad\": \"%s\"}\n".formatted("x".repeat(2000)).repeat(10_000)
            + "{\"n\": 0.5, \"late\": true}\n");

    run("CREATE TABLE late AS SELECT * FROM read_json('@/late.json')");

    assertThat(run("SELECT count(*), sum(n), count(late) FROM late")).isEqualTo("10001|10000.5|1");
  }

  @Test
  void aLineThatIsNoObjectIsNamed() throws IOException {
    write("bad.json", "{\"a\": 1}\n\n{\"a\": x}\n");
    write("array.json", "[{\"a\": 1}]");
    write("deep.json", "{\"a\": %s}".formatted("[".repeat(600) + "]".repeat(600)));

    assertThat(error("SELECT * FROM read_json('@/bad.json')")).contains("bad.json, line 3");
    assertThat(error("SELECT * FROM read_json('@/array.json')")).contains("one whole JSON object");
    assertThat(error("SELECT * FROM read_json('@/deep.json')")).contains("depth");
  }
}
