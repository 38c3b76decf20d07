package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.layout.KeyHash;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random queries of Iceberg tables with random bucket counts, changed specs, NULL keys and stray
 * rows must agree with the naive plan over stored copies. {@code -Dseeds=N} runs more than the
 * usual few.
 */
class IcebergRandomLayoutsTest extends IcebergClusterTestBase {
  private static final List<Integer> BUCKETS = List.of(1, 2, 3, 4, 6, 8, 12, 18, 20);
  private static final List<String> KEYS =
      List.of("%s", "'k' || %s", "(%s / 4.0)::decimal(20, 2)", "DATE '2024-01-01' + %s::int");
  private static final List<String> ORDERS =
      List.of(
          "", " SORTED BY (k NULLS FIRST)", " SORTED BY (k NULLS FIRST, v)", " SORTED BY (k DESC)");
  private static final List<String> JOINS = List.of("JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN");
  private static final List<String> QUERIES =
      List.of(
          "SELECT a.k, a.v, b.k, b.v FROM <a> a <join> <b> b ON a.k = b.k",
          "SELECT a.k, b.v FROM <a> a <join> <b> b ON a.k = b.k WHERE a.k = <key>",
          "SELECT a.v, b.v FROM <a> a JOIN <b> b ON a.k IS NOT DISTINCT FROM b.k AND a.v = b.v",
          "SELECT b.k, count(*), sum(c.v) FROM <a> a <join> <b> b ON a.k = b.k <join> <c> c ON b.k = c.k GROUP BY b.k",
          "SELECT k, v FROM <a> a WHERE NOT EXISTS (SELECT 1 FROM <b> b WHERE a.k = b.k AND b.v < 3)",
          "SELECT k, v FROM <a> WHERE k IN (SELECT k FROM <b> WHERE v = 1)",
          "SELECT k, count(*) FROM (SELECT k FROM <a> UNION ALL SELECT k FROM <b>) u GROUP BY k",
          "SELECT k FROM <a> EXCEPT SELECT k FROM <b> WHERE v > 2",
          "SELECT k, v, rank() OVER (PARTITION BY k ORDER BY v) FROM <a>",
          "SELECT k, count(*) FROM <a> WHERE k IS NULL OR k = <key> GROUP BY k",
          "SELECT k FROM <a> ORDER BY k NULLS FIRST LIMIT 40",
          "SELECT k, count(*) FROM <a> GROUP BY k ORDER BY k DESC LIMIT 5",
          "WITH w AS (SELECT k, max(v) AS v FROM <a> GROUP BY k) SELECT x.k, y.v, b.v FROM w x JOIN w y USING (k) <join> <b> b ON x.k = b.k");

  private Random random = new Random(0);
  private String key = "";

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void queriesAgreeWithStoredCopies(int seed) {
    random = new Random(KeyHash.combine(KeyHash.SEED, seed));
    key = KEYS.get(seed % KEYS.size());
    String order = oneOf(ORDERS);
    boolean lies = seed % 3 > 0;
    for (String table : List.of("a", "b", "c")) {
      create(table, random.nextInt(4) == 0 ? oneOf(ORDERS) : order, lies && random.nextBoolean());
    }
    SessionTestClient reference = cluster.connect();
    reference.run("SET planner = naive");
    for (String template : QUERIES) {
      String query = template.replace("<key>", key.formatted(random.nextInt(20)));
      while (query.contains("<join>")) {
        query = query.replaceFirst("<join>", oneOf(JOINS));
      }
      String tested = query;
      for (String table : List.of("a", "b", "c")) {
        tested =
            tested.replace(
                "<" + table + ">", (random.nextInt(5) == 0 ? "adopted_" : "lake.db.") + table);
      }
      List<String> expected =
          reference.run(query.replaceAll("<(.)>", "truth_$1")).lines().sorted().toList();
      client.run("SET broadcast = " + oneOf(List.of("on", "off", "off")));
      assertThat(client.run(tested).lines().sorted().toList()).as(tested).isEqualTo(expected);
      assertThat(client.lastJob("shuffled_bytes <= naive_bytes")).as(tested).isEqualTo("t");
    }
  }

  private void create(String name, String order, boolean lies) {
    String table = "lake.db." + name;
    String first = rows(oneOf(List.of(0, 10, 500, 9000)));
    String second = rows(oneOf(List.of(5, 300)));
    int buckets = oneOf(BUCKETS);
    client.run(
        "CREATE TABLE %s PARTITIONED BY BUCKET (k) PARTITIONS %d%s AS %s"
            .formatted(table, buckets, order, first));
    if (random.nextInt(3) == 0) {
      buckets *= oneOf(List.of(2, 3));
      lake.table("db." + name)
          .updateSpec()
          .removeField("k_bucket")
          .addField(Expressions.bucket("k", buckets))
          .commit();
    }
    client.run("INSERT INTO %s %s".formatted(table, second));
    String strays = rows(lies ? oneOf(List.of(1, 1, 3)) : 0);
    client.run("CREATE TABLE %s_strays AS %s".formatted(table, strays));
    var target = lake.table("db." + name);
    PartitionData partition = new PartitionData(target.spec().partitionType());
    partition.set(0, random.nextInt(buckets));
    lake.borrowFiles(
        "db." + name,
        "db." + name + "_strays",
        file -> file.withPartition(partition).withSortOrder(target.sortOrder()));
    client.run(
        "CREATE TABLE truth_%s AS %s UNION ALL %s UNION ALL %s"
            .formatted(name, first, second, strays));
    client.run("CREATE TABLE adopted_%s AS SELECT * FROM %s".formatted(name, table));
  }

  private String rows(int count) {
    String number =
        "nullif((i * 7919 + %d) %% %d, 3)".formatted(random.nextInt(20), Math.max(20, count / 2));
    return "SELECT %s AS k, i %% 5 AS v FROM generate_series(1, %d) g(i)"
        .formatted(key.formatted(number), count);
  }

  private <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
