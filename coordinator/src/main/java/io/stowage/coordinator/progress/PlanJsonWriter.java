package io.stowage.coordinator.progress;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import io.stowage.model.plan.JobPlan;
import io.stowage.model.plan.MaterializedScan;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.model.stage.TaskCounters;
import io.stowage.optimizer.explain.ExplainNote;
import io.stowage.optimizer.explain.PlanExplanation;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Writes a plan as the JSON that docs/explain.md describes. Operators are a flat list that refer to
 * their inputs by id, because a materialized output may have several readers, and because many JSON
 * parsers limit nesting.
 */
final class PlanJsonWriter {
  static final ObjectMapper JSON = new ObjectMapper();

  private final JobPlan plan;
  private final PlanExplanation explanation;
  private final IdentityHashMap<PhysicalPlan, OperatorActuals> actuals;
  private final Map<Integer, Integer> idsOfOutputs = new HashMap<>();
  private int nextId;

  PlanJsonWriter(
      JobPlan plan,
      PlanExplanation explanation,
      IdentityHashMap<PhysicalPlan, OperatorActuals> actuals) {
    this.plan = plan;
    this.explanation = explanation;
    this.actuals = actuals;
  }

  String write(
      List<String> transformations, Optional<PlanReport.Totals> totals, List<StageTimes> stages) {
    StringWriter text = new StringWriter();
    try (JsonGenerator json = JSON.createGenerator(text)) {
      json.writeStartObject();
      json.writeArrayFieldStart("operators");
      for (Map.Entry<Integer, PhysicalPlan> output : plan.materialized().entrySet()) {
        idsOfOutputs.put(
            output.getKey(), writeTree(output.getValue(), "$" + output.getKey(), json));
      }
      int root = writeTree(plan.root(), "final", json);
      json.writeEndArray();
      json.writeNumberField("root", root);
      writeStrings("transformations", transformations, json);
      if (totals.isPresent()) {
        TaskCounters counters = totals.get().counters();
        json.writeNumberField("shuffled_bytes", counters.shuffledBytes());
        json.writeNumberField("naive_bytes", totals.get().naiveBytes());
        json.writeNumberField("scanned_rows", counters.scannedRows());
        json.writeNumberField("sorted_rows", counters.sortedRows());
        json.writeNumberField("spilled_bytes", counters.spilledBytes());
      }
      if (!stages.isEmpty()) {
        json.writePOJOField(StageTimes.FIELD, stages);
      }
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString();
  }

  /** Writes an operator after its inputs, and returns its id. */
  private int writeTree(PhysicalPlan node, String stage, JsonGenerator json) throws IOException {
    List<Integer> inputs = new ArrayList<>();
    for (PhysicalPlan input : node.inputs()) {
      inputs.add(writeTree(input, stage, json));
    }
    if (node.operator() instanceof MaterializedScan scan) {
      inputs.add(Objects.requireNonNull(idsOfOutputs.get(scan.outputId())));
    }
    List<String> words =
        Splitter.on(' ').limit(2).splitToList(explanation.printer().operator(node.operator()));
    int id = nextId++;
    json.writeStartObject();
    json.writeNumberField("id", id);
    json.writeStringField("stage", stage);
    json.writeStringField("name", words.getFirst());
    json.writeStringField("detail", words.size() > 1 ? words.getLast() : "");
    json.writeStringField("delivers", explanation.printer().delivered(node.delivered()));
    json.writeFieldName("inputs");
    json.writeArray(Ints.toArray(inputs), 0, inputs.size());
    json.writeNumberField("estimated_rows", node.estimate().rows());
    json.writeNumberField("estimated_bytes", node.estimate().bytes());
    OperatorActuals actual = actuals.get(node);
    if (actual != null) {
      writeActuals(actual, json);
    }
    writeNotes(explanation.notes(node), json);
    writeStrings("hints", explanation.hints(node), json);
    json.writeEndObject();
    return id;
  }

  private static void writeActuals(OperatorActuals actual, JsonGenerator json) throws IOException {
    json.writeNumberField("actual_rows", actual.output().rows());
    if (actual.output().bytes() > 0) {
      json.writeNumberField("actual_bytes", actual.output().bytes());
    }
    json.writeNumberField("tasks", actual.tasks());
    json.writeNumberField("time_ms", BigDecimal.valueOf(actual.micros(), 3));
    json.writeNumberField("slowest_task_ms", BigDecimal.valueOf(actual.slowestTaskMicros(), 3));
    json.writeNumberField("largest_task_rows", actual.largestTaskRows());
    json.writeNumberField("skew", BigDecimal.valueOf(Math.round(100 * actual.skew()), 2));
    json.writeNumberField("spilled_bytes", actual.spilledBytes());
  }

  private static void writeNotes(List<ExplainNote> notes, JsonGenerator json) throws IOException {
    json.writeArrayFieldStart("notes");
    for (ExplainNote note : notes) {
      json.writeStartObject();
      json.writeStringField("subject", note.subject().name().toLowerCase(Locale.ROOT));
      json.writeBooleanField("kept", note.kept());
      json.writeStringField("reason", note.reason());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  private static void writeStrings(String field, List<String> strings, JsonGenerator json)
      throws IOException {
    json.writeFieldName(field);
    json.writeArray(strings.toArray(String[]::new), 0, strings.size());
  }
}
