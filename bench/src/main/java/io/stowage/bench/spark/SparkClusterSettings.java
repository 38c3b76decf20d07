package io.stowage.bench.spark;

import com.google.common.collect.Maps;
import com.google.common.io.Resources;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;

/**
 * The Spark cluster to start.
 *
 * @param project the root of Stowage's sources, under which Spark is fetched and its driver built
 * @param memory of each executor, and of the driver, as {@code 6g}
 * @param buckets of every bucketed table: Spark joins in place only if the counts agree
 * @param largeTables whether to use the settings that were best at scale 10, and not those of scale
 *     1
 * @param overrides Spark's own settings, which replace those chosen here
 */
public record SparkClusterSettings(
    Path project,
    int workers,
    int cores,
    String memory,
    int buckets,
    boolean largeTables,
    Map<String, String> overrides) {
  Map<String, String> settings() throws IOException {
    Map<String, String> settings = new HashMap<>(read("spark.properties"));
    if (largeTables) {
      settings.putAll(read("spark-large.properties"));
    }
    settings.put("spark.cores.max", Integer.toString(workers * cores));
    settings.put("spark.sql.shuffle.partitions", Integer.toString(buckets));
    settings.put("spark.executor.memory", memory);
    settings.put(
        "spark.executor.extraJavaOptions",
        "-Xms%s -XX:+UseParallelGC -XX:ActiveProcessorCount=%s".formatted(memory, cores));
    settings.putAll(overrides);
    return settings;
  }

  private static Map<String, String> read(String resource) throws IOException {
    Properties properties = new Properties();
    try (InputStream in =
        Resources.getResource(SparkClusterSettings.class, resource).openStream()) {
      properties.load(in);
    }
    return Maps.fromProperties(properties);
  }
}
