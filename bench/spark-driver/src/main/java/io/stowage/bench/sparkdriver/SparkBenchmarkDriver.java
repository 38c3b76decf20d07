package io.stowage.bench.sparkdriver;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintStream;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.SparkSession;

/**
 * A Spark application that takes requests on its standard input, a JSON object each, and answers on
 * its standard output, in any order. It ends with its input, so it cannot outlive the benchmark.
 *
 * <pre>
 * {"id": 1, "table": "t", "sql": "CREATE TABLE t ..."}   {"id": 1} or {"id": 1, "error": "..."}
 * {"id": 2}                                              {"id": 2, "costs": {"t": {"sorts": 1, ...}}}
 * </pre>
 */
public final class SparkBenchmarkDriver {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final long EVENT_PATIENCE_MILLIS = 60_000;

  private final SparkSession spark = SparkSession.builder().appName("bench").getOrCreate();
  private final SparkContext context = spark.sparkContext();
  private final SparkJobCostListener costs = new SparkJobCostListener();

  private SparkBenchmarkDriver() {
    context.addSparkListener(costs);
  }

  public static void main(String[] args) throws IOException {
    PrintStream replies = System.out;
    System.setOut(System.err);
    SparkBenchmarkDriver driver = new SparkBenchmarkDriver();
    ExecutorService threads = Executors.newCachedThreadPool();
    MappingIterator<JsonNode> requests = JSON.readerFor(JsonNode.class).readValues(System.in);
    while (requests.hasNextValue()) {
      JsonNode request = requests.nextValue();
      threads.execute(() -> replies.println(driver.answer(request)));
    }
    System.exit(0);
  }

  private JsonNode answer(JsonNode request) {
    ObjectNode reply = JSON.createObjectNode().set("id", request.path("id"));
    try {
      if (request.has("sql")) {
        execute(request.path("table").asText(), request.path("sql").asText());
      } else {
        reply.set("costs", takeCosts());
      }
    } catch (Throwable failure) {
      // Whatever went wrong, the benchmark is waiting for this reply.
      reply.put("error", failure.toString());
    }
    return reply;
  }

  private void execute(String table, String sql) {
    // A pool for each thread and not each job: Spark keeps pools for ever, and sorts them often.
    context.setLocalProperty("spark.scheduler.pool", Thread.currentThread().getName());
    context.setJobGroup(table, table, false);
    spark.sql(sql);
  }

  private JsonNode takeCosts() throws TimeoutException {
    context.listenerBus().waitUntilEmpty(EVENT_PATIENCE_MILLIS);
    return JSON.valueToTree(costs.take());
  }
}
