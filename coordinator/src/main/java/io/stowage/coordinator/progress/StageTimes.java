package io.stowage.coordinator.progress;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where the time of one stage went. This is a row of {@code system.stages}, whose columns
 * docs/explain.md describes, and an entry of a kept plan's JSON.
 *
 * @param typicalMs by {@link WaitCause#label}, the mean of the first nine tenths of the workers
 * @param lastTask if it still runs, the task that has been waited for the longest
 */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
@JsonInclude(JsonInclude.Include.NON_NULL)
public record StageTimes(
    int stage,
    String kind,
    boolean running,
    double startedMs,
    int workers,
    int tasks,
    int lostTasks,
    double tasksCpuMs,
    double halfMs,
    double mostMs,
    double lastMs,
    Map<String, Double> typicalMs,
    @Nullable String lastWorker,
    @Nullable Integer lastTask,
    @Nullable String lastCause,
    double lastCauseMs,
    double lastWorkRatio) {
  static final String FIELD = "stages";

  /** Those that a plan's JSON has. */
  public static List<StageTimes> in(String plan) {
    try {
      JsonNode stages = PlanJsonWriter.JSON.readTree(plan).get(FIELD);
      return stages == null
          ? List.of()
          : List.of(PlanJsonWriter.JSON.treeToValue(stages, StageTimes[].class));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
