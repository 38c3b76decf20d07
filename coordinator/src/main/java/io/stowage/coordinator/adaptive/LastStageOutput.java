package io.stowage.coordinator.adaptive;

import io.stowage.catalog.job.TableChange;
import io.stowage.coordinator.dispatch.AttemptDataTracker;
import io.stowage.coordinator.dispatch.StageExecution;
import io.stowage.coordinator.dispatch.TaskDispatcher;
import io.stowage.coordinator.taskplanning.UndeclaredPartitions;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.plan.ResultSink;
import io.stowage.model.plan.TableWrite;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import java.util.List;
import java.util.stream.IntStream;

/** Makes a job's output of what the tasks of its last stage have reported. */
record LastStageOutput(AttemptDataTracker data, TaskDispatcher dispatcher) {
  ExecutedPlanOutput of(StageExecution last) throws InterruptedException {
    if (data.externalSink().isPresent()) {
      return new ExecutedPlanOutput.ExternalFiles(
          last.reports().stream().flatMap(report -> report.objects().stream()).toList());
    }
    return last.plan().operator() instanceof TableWrite write
        ? new ExecutedPlanOutput.Files(contents(write, last))
        : rows(last);
  }

  private ExecutedPlanOutput.Rows rows(StageExecution last) throws InterruptedException {
    dispatcher.recomputeLostOutputs(List.of(last.id()));
    List<TaskOutput> all = last.taskOutputs();
    List<Integer> filled =
        IntStream.range(0, all.size())
            .filter(task -> all.get(task).measure().rows() > 0)
            .boxed()
            .toList();
    return new ExecutedPlanOutput.Rows(
        ((ResultSink) last.plan().operator()).fields(),
        filled.stream().map(all::get).toList(),
        (position, lost) -> {
          dispatcher.replaceOutputs(last, filled.get(position), lost);
          return last.taskOutputs().get(filled.get(position));
        });
  }

  private TableChange.TableContents contents(TableWrite write, StageExecution stage) {
    Layout layout = write.layout();
    List<DataFile> files =
        stage.reports().stream().flatMap(report -> report.files().stream()).toList();
    if (layout.partitioning() instanceof TablePartitioning.Unpartitioned
        && write.write().partitioning().isEmpty()) {
      UndeclaredPartitions partitions =
          UndeclaredPartitions.of(stage.assignments(), files, data.slices());
      layout = layout.withPartitioning(new TablePartitioning.Unpartitioned(partitions.count()));
      files = partitions.files();
    }
    List<Field> fields = write.write().fields();
    return new TableChange.TableContents(
        fields,
        layout,
        UniqueKeyDetector.of(write.uniqueKeys(), layout, stage.reports()),
        FieldStatisticsMerger.merge(stage.reports(), fields.size()),
        files);
  }
}
