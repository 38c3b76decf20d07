package io.stowage.bench.sparkdriver;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerBlockUpdated;
import org.apache.spark.scheduler.SparkListenerEvent;
import org.apache.spark.scheduler.SparkListenerStageCompleted;
import org.apache.spark.scheduler.SparkListenerStageSubmitted;
import org.apache.spark.sql.execution.ReusedSubqueryExec;
import org.apache.spark.sql.execution.SortExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.adaptive.AdaptiveSparkPlanExec;
import org.apache.spark.sql.execution.adaptive.QueryStageExec;
import org.apache.spark.sql.execution.exchange.BroadcastExchangeExec;
import org.apache.spark.sql.execution.exchange.Exchange;
import org.apache.spark.sql.execution.exchange.ReusedExchangeExec;
import org.apache.spark.sql.execution.ui.SparkListenerSQLExecutionEnd;
import org.apache.spark.sql.execution.ui.SparkListenerSQLExecutionStart;
import org.apache.spark.storage.BlockUpdatedInfo;
import org.apache.spark.storage.BroadcastBlockId;

/**
 * Adds up what each job group cost, in the terms of Stowage's {@code system.jobs}. Bytes are
 * compressed ones. A shuffle counts once, as written; a broadcast counts once for each executor
 * that fetched it, and its way to the driver does not count.
 */
final class SparkJobCostListener extends SparkListener {
  private final Map<Integer, String> groupOfStage = new HashMap<>();
  private final Map<Long, String> groupOfExecution = new HashMap<>();
  private final Map<Long, Long> bytesOfBroadcast = new HashMap<>();
  private final Map<String, Map<String, Long>> costs = new HashMap<>();

  /** Everything since the last call, by job group. No job may be running. */
  synchronized Map<String, Map<String, Long>> take() {
    Map<String, Map<String, Long>> taken = Map.copyOf(costs);
    costs.clear();
    bytesOfBroadcast.clear();
    return taken;
  }

  @Override
  public synchronized void onStageSubmitted(SparkListenerStageSubmitted event) {
    groupOfStage.put(
        event.stageInfo().stageId(), event.properties().getProperty("spark.jobGroup.id", ""));
  }

  @Override
  public synchronized void onStageCompleted(SparkListenerStageCompleted event) {
    String group = groupOfStage.remove(event.stageInfo().stageId());
    if (group != null) {
      add(
          group,
          "wire_bytes",
          event.stageInfo().taskMetrics().shuffleWriteMetrics().bytesWritten());
    }
  }

  @Override
  public synchronized void onBlockUpdated(SparkListenerBlockUpdated event) {
    BlockUpdatedInfo block = event.blockUpdatedInfo();
    boolean arrived = block.storageLevel().isValid() && !block.blockManagerId().isDriver();
    if (arrived && block.blockId() instanceof BroadcastBlockId piece) {
      bytesOfBroadcast.merge(
          piece.broadcastId(), Math.max(block.memSize(), block.diskSize()), Long::sum);
    }
  }

  @Override
  public synchronized void onOtherEvent(SparkListenerEvent event) {
    if (event instanceof SparkListenerSQLExecutionStart start) {
      groupOfExecution.put(start.executionId(), start.jobGroupId().getOrElse(() -> ""));
    } else if (event instanceof SparkListenerSQLExecutionEnd end) {
      String group = groupOfExecution.remove(end.executionId());
      if (group != null && end.executionFailure().isEmpty()) {
        operators(end.qe().executedPlan()).values().forEach(operator -> count(group, operator));
      }
    }
  }

  private void count(String group, SparkPlan operator) {
    long broadcast = operator instanceof BroadcastExchangeExec exchange ? fetched(exchange) : 0;
    add(group, "broadcast_bytes", broadcast);
    add(group, "wire_bytes", broadcast);
    add(group, "exchanges", operator instanceof Exchange ? 1 : 0);
    add(group, "sorts", operator instanceof SortExec ? 1 : 0);
  }

  private long fetched(BroadcastExchangeExec exchange) {
    var sent = exchange.completionFuture().value();
    return sent.isDefined() && sent.get().isSuccess()
        ? bytesOfBroadcast.getOrDefault(sent.get().get().id(), 0L)
        : 0;
  }

  private void add(String group, String cost, long amount) {
    costs.computeIfAbsent(group, _ -> new HashMap<>()).merge(cost, amount, Long::sum);
  }

  /** The operators of the plan as it finally ran, by id, so that one that is reused counts once. */
  private static Map<Integer, SparkPlan> operators(SparkPlan root) {
    Map<Integer, SparkPlan> found = new HashMap<>();
    Deque<SparkPlan> unvisited = new ArrayDeque<>(List.of(root));
    while (!unvisited.isEmpty()) {
      SparkPlan operator = unvisited.pop();
      if (found.putIfAbsent(operator.id(), operator) == null) {
        unvisited.addAll(below(operator));
      }
    }
    return found;
  }

  private static List<SparkPlan> below(SparkPlan operator) {
    return switch (operator) {
      case AdaptiveSparkPlanExec adaptive -> List.of(adaptive.executedPlan());
      case QueryStageExec stage -> List.of(stage.plan());
      case ReusedExchangeExec reused -> List.of(reused.child());
      case ReusedSubqueryExec reused -> List.of(reused.child());
      default ->
          Stream.concat(
                  asJava(operator.children()).stream(), asJava(operator.subqueries()).stream())
              .toList();
    };
  }
}
