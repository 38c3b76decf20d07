package io.stowage.protocol.wire;

import static io.stowage.protocol.wire.ValueMessageCodec.each;
import static io.stowage.protocol.wire.ValueMessageCodec.missing;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.stowage.model.error.SqlState;
import io.stowage.model.stage.ImmutableBytes;
import io.stowage.model.stage.OperatorOutputSizes;
import io.stowage.model.stage.OperatorWork;
import io.stowage.model.stage.TaskCounters;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.stage.TaskTimes;
import io.stowage.model.stage.WrittenFieldStatistics;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.ScaleRange;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.engine.TaskOutcome;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The outcomes of tasks, to and from messages. */
public final class TaskOutcomeCodec {
  private TaskOutcomeCodec() {}

  public static StageProto.TaskOutcome encode(TaskOutcome outcome) {
    var message = StageProto.TaskOutcome.newBuilder();
    return switch (outcome) {
      case TaskOutcome.Done(TaskReport report) -> message.setDone(encode(report)).build();
      case TaskOutcome.Failed(TaskFault fault) -> message.setFailed(encode(fault)).build();
    };
  }

  public static TaskOutcome decode(StageProto.TaskOutcome message) {
    return switch (message.getKindCase()) {
      case DONE -> new TaskOutcome.Done(decode(message.getDone()));
      case FAILED -> new TaskOutcome.Failed(decode(message.getFailed()));
      case KIND_NOT_SET -> throw missing("outcome");
    };
  }

  public static StageProto.TaskFault encode(TaskFault fault) {
    var message = StageProto.TaskFault.newBuilder();
    switch (fault) {
      case TaskFault.WorkerLost(WorkerId worker) -> message.setWorkerLost(worker.name());
      case TaskFault.OutputDropped(WorkerId holder, int task) ->
          message.setOutputDropped(holder.name()).setDroppedTask(task);
      case TaskFault.Surrendered _ -> message.setSurrendered(true);
      case TaskFault.BadReplica(FileId file, String reason) ->
          message.setBadReplica(TableMessageCodec.encode(file)).setReason(reason);
      case TaskFault.Declined(SqlState state, String reason) ->
          message.setDeclined(state.code()).setReason(reason);
      case TaskFault.JobError(SqlState state, String reason) ->
          message.setJobError(state.code()).setReason(reason);
    }
    return message.build();
  }

  public static TaskFault decode(StageProto.TaskFault message) {
    String reason = message.getReason();
    return switch (message.getKindCase()) {
      case WORKER_LOST -> new TaskFault.WorkerLost(new WorkerId(message.getWorkerLost()));
      case OUTPUT_DROPPED ->
          new TaskFault.OutputDropped(
              new WorkerId(message.getOutputDropped()), message.getDroppedTask());
      case SURRENDERED -> new TaskFault.Surrendered();
      case BAD_REPLICA ->
          new TaskFault.BadReplica(TableMessageCodec.decode(message.getBadReplica()), reason);
      case DECLINED -> new TaskFault.Declined(SqlState.ofCode(message.getDeclined()), reason);
      case JOB_ERROR -> new TaskFault.JobError(SqlState.ofCode(message.getJobError()), reason);
      case KIND_NOT_SET -> throw missing("fault");
    };
  }

  static ByteString encode(ImmutableBytes bytes) {
    return UnsafeByteOperations.unsafeWrap(bytes.shared());
  }

  static ImmutableBytes decode(ByteString bytes) {
    return ImmutableBytes.adopt(bytes.toByteArray());
  }

  private static StageProto.TaskReport encode(TaskReport report) {
    OperatorOutputSizes nodes = OperatorOutputSizes.copyOf(report.nodes());
    var message =
        StageProto.TaskReport.newBuilder()
            .setTask(report.task())
            .setNodeCount(nodes.size())
            .addAllNodeNumbers(nodes.numbers())
            .addAllNodes(each(nodes.numbers(), node -> ValueMessageCodec.encode(nodes.get(node))))
            .setCounters(encode(report.counters()))
            .setTimes(encode(report.times()))
            .setFingerprint(report.fingerprint())
            .addAllObjects(each(report.objects(), ExternalMessageCodec::encode))
            .addAllSample(each(report.sample(), ExpressionEncoder::row))
            .addAllFiles(each(report.files(), TableMessageCodec::encode));
    report
        .scales()
        .forEach(
            (position, range) ->
                message.putScales(
                    position,
                    StageProto.ScaleRange.newBuilder()
                        .setFewest(range.fewest())
                        .setMost(range.most())
                        .build()));
    for (OperatorWork work : report.work()) {
      message
          .addTimedNodes(work.node())
          .addNodeMicros(work.micros())
          .addNodeSpilledBytes(work.spilledBytes());
    }
    for (WrittenFieldStatistics summary : report.summaries()) {
      message.addSummaries(
          StageProto.WrittenFieldStatistics.newBuilder()
              .setStatistics(TableMessageCodec.encode(summary.statistics()))
              .setDistinctValues(encode(summary.distinctValues()))
              .setTied(summary.tied()));
    }
    return message.build();
  }

  private static TaskReport decode(StageProto.TaskReport message) {
    return new TaskReport(
        message.getTask(),
        new OperatorOutputSizes(
            message.getNodeCount(),
            message.getNodeNumbersList(),
            each(message.getNodesList(), ValueMessageCodec::decode)),
        decode(message.getCounters()),
        message.getFingerprint(),
        each(message.getSampleList(), ExpressionDecoder::row),
        each(message.getFilesList(), TableMessageCodec::decode),
        each(
            message.getSummariesList(),
            it ->
                new WrittenFieldStatistics(
                    TableMessageCodec.decode(it.getStatistics()),
                    decode(it.getDistinctValues()),
                    it.getTied())),
        IntStream.range(0, message.getTimedNodesCount())
            .mapToObj(
                i ->
                    new OperatorWork(
                        message.getTimedNodes(i),
                        message.getNodeMicros(i),
                        message.getNodeSpilledBytes(i)))
            .toList(),
        each(message.getObjectsList(), ExternalMessageCodec::decode),
        message.getScalesMap().entrySet().stream()
            .collect(
                Collectors.toMap(
                    Map.Entry::getKey,
                    it -> new ScaleRange(it.getValue().getFewest(), it.getValue().getMost()))),
        decode(message.getTimes()));
  }

  private static StageProto.TaskTimes encode(TaskTimes times) {
    return StageProto.TaskTimes.newBuilder()
        .setInput(times.input())
        .setQueue(times.queue())
        .setCpu(times.cpu())
        .setStalled(times.stalled())
        .setDisk(times.disk())
        .setCopy(times.copy())
        .build();
  }

  private static TaskTimes decode(StageProto.TaskTimes message) {
    return new TaskTimes(
        message.getInput(),
        message.getQueue(),
        message.getCpu(),
        message.getStalled(),
        message.getDisk(),
        message.getCopy());
  }

  static StageProto.TaskCounters encode(TaskCounters counters) {
    return StageProto.TaskCounters.newBuilder()
        .setScannedRows(counters.scannedRows())
        .setSortedRows(counters.sortedRows())
        .setSpilledBytes(counters.spilledBytes())
        .setShuffledBytes(counters.shuffledBytes())
        .setWireBytes(counters.wireBytes())
        .setLocalWireBytes(counters.localWireBytes())
        .setReplicaBytes(counters.replicaBytes())
        .setCpuMicros(counters.cpuMicros())
        .setPeakMemoryBytes(counters.peakMemoryBytes())
        .build();
  }

  static TaskCounters decode(StageProto.TaskCounters message) {
    return new TaskCounters(
        message.getScannedRows(),
        message.getSortedRows(),
        message.getSpilledBytes(),
        message.getShuffledBytes(),
        message.getWireBytes(),
        message.getLocalWireBytes(),
        message.getReplicaBytes(),
        message.getCpuMicros(),
        message.getPeakMemoryBytes());
  }
}
