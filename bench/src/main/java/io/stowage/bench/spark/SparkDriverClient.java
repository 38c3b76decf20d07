package io.stowage.bench.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** Talks to the driver over its standard streams, for any number of threads at once. */
final class SparkDriverClient {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final PrintWriter requests;
  private final AtomicLong ids = new AtomicLong();
  private final Map<Long, CompletableFuture<JsonNode>> awaited = new ConcurrentHashMap<>();
  private volatile boolean ended;

  SparkDriverClient(Process driver) {
    requests = new PrintWriter(driver.outputWriter(UTF_8), true);
    Thread.ofPlatform().daemon().name("spark-replies").start(() -> deliverReplies(driver));
  }

  /** Runs a statement, whose costs are attributed to {@code table}. */
  void execute(String table, String sql) throws SQLException {
    call(JSON.createObjectNode().put("table", table).put("sql", sql));
  }

  /** The costs since the last call: by table, and then by column of {@code system.jobs}. */
  JsonNode takeCosts() throws SQLException {
    return call(JSON.createObjectNode()).path("costs");
  }

  private JsonNode call(ObjectNode request) throws SQLException {
    long id = ids.incrementAndGet();
    CompletableFuture<JsonNode> answer = new CompletableFuture<>();
    awaited.put(id, answer);
    requests.println(request.put("id", id));
    if (ended) {
      abandonAll();
    }
    JsonNode reply = answer.join();
    awaited.remove(id);
    if (reply.has("error")) {
      throw new SQLException(reply.path("error").asText());
    }
    return reply;
  }

  private void deliverReplies(Process driver) {
    try (BufferedReader replies = driver.inputReader(UTF_8)) {
      for (String line = replies.readLine(); line != null; line = replies.readLine()) {
        JsonNode reply = JSON.readTree(line);
        CompletableFuture<JsonNode> answer = awaited.get(reply.path("id").asLong());
        if (answer != null) {
          answer.complete(reply);
        }
      }
    } catch (IOException _) {
      driver.destroy();
    } finally {
      ended = true;
      abandonAll();
    }
  }

  private void abandonAll() {
    JsonNode error = JSON.createObjectNode().put("error", "Spark's driver has ended");
    awaited.values().forEach(answer -> answer.complete(error));
  }
}
