package io.stowage.protocol.wire;

import static io.stowage.protocol.wire.ValueWire.each;
import static io.stowage.protocol.wire.ValueWire.missing;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.stowage.model.error.SqlState;
import io.stowage.model.stage.Bytes;
import io.stowage.model.stage.Counters;
import io.stowage.model.stage.FieldSummary;
import io.stowage.model.stage.NodeMeasures;
import io.stowage.model.stage.TaskReport;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.Fault;
import io.stowage.protocol.engine.TaskOutcome;

/** The outcomes of tasks, to and from messages. */
public final class OutcomeWire {
  private OutcomeWire() {}

  public static StageProto.TaskOutcome encode(TaskOutcome outcome) {
    var message = StageProto.TaskOutcome.newBuilder();
    return switch (outcome) {
      case TaskOutcome.Done(TaskReport report) -> message.setDone(encode(report)).build();
      case TaskOutcome.Failed(Fault fault) -> message.setFailed(encode(fault)).build();
    };
  }

  public static TaskOutcome decode(StageProto.TaskOutcome message) {
    return switch (message.getKindCase()) {
      case DONE -> new TaskOutcome.Done(decode(message.getDone()));
      case FAILED -> new TaskOutcome.Failed(decode(message.getFailed()));
      case KIND_NOT_SET -> throw missing("outcome");
    };
  }

  public static StageProto.Fault encode(Fault fault) {
    var message = StageProto.Fault.newBuilder();
    switch (fault) {
      case Fault.WorkerLost(WorkerId worker) -> message.setWorkerLost(worker.name());
      case Fault.BadCopy(FileId file, String reason) ->
          message.setBadCopy(TableWire.encode(file)).setReason(reason);
      case Fault.Declined(SqlState state, String reason) ->
          message.setDeclined(state.code()).setReason(reason);
      case Fault.JobError(SqlState state, String reason) ->
          message.setJobError(state.code()).setReason(reason);
    }
    return message.build();
  }

  public static Fault decode(StageProto.Fault message) {
    String reason = message.getReason();
    return switch (message.getKindCase()) {
      case WORKER_LOST -> new Fault.WorkerLost(new WorkerId(message.getWorkerLost()));
      case BAD_COPY -> new Fault.BadCopy(TableWire.decode(message.getBadCopy()), reason);
      case DECLINED -> new Fault.Declined(SqlState.ofCode(message.getDeclined()), reason);
      case JOB_ERROR -> new Fault.JobError(SqlState.ofCode(message.getJobError()), reason);
      case KIND_NOT_SET -> throw missing("fault");
    };
  }

  static ByteString encode(Bytes bytes) {
    return UnsafeByteOperations.unsafeWrap(bytes.shared());
  }

  static Bytes decode(ByteString bytes) {
    return Bytes.adopt(bytes.toByteArray());
  }

  private static StageProto.TaskReport encode(TaskReport report) {
    NodeMeasures nodes = NodeMeasures.copyOf(report.nodes());
    var message =
        StageProto.TaskReport.newBuilder()
            .setTask(report.task())
            .setNodeCount(nodes.size())
            .addAllNodeNumbers(nodes.numbers())
            .addAllNodes(each(nodes.numbers(), node -> ValueWire.encode(nodes.get(node))))
            .setCounters(encode(report.counters()))
            .setFingerprint(report.fingerprint())
            .addAllSample(each(report.sample(), TermEncoder::row))
            .addAllFiles(each(report.files(), TableWire::encode));
    for (FieldSummary summary : report.summaries()) {
      message.addSummaries(
          StageProto.FieldSummary.newBuilder()
              .setStatistics(TableWire.encode(summary.statistics()))
              .setDistinctValues(encode(summary.distinctValues()))
              .setTied(summary.tied()));
    }
    return message.build();
  }

  private static TaskReport decode(StageProto.TaskReport message) {
    return new TaskReport(
        message.getTask(),
        new NodeMeasures(
            message.getNodeCount(),
            message.getNodeNumbersList(),
            each(message.getNodesList(), ValueWire::decode)),
        decode(message.getCounters()),
        message.getFingerprint(),
        each(message.getSampleList(), TermDecoder::row),
        each(message.getFilesList(), TableWire::decode),
        each(
            message.getSummariesList(),
            it ->
                new FieldSummary(
                    TableWire.decode(it.getStatistics()),
                    decode(it.getDistinctValues()),
                    it.getTied())));
  }

  private static StageProto.Counters encode(Counters counters) {
    return StageProto.Counters.newBuilder()
        .setScannedRows(counters.scannedRows())
        .setSortedRows(counters.sortedRows())
        .setSpilledBytes(counters.spilledBytes())
        .setShuffledBytes(counters.shuffledBytes())
        .setWireBytes(counters.wireBytes())
        .setLocalWireBytes(counters.localWireBytes())
        .setReplicaBytes(counters.replicaBytes())
        .build();
  }

  private static Counters decode(StageProto.Counters message) {
    return new Counters(
        message.getScannedRows(),
        message.getSortedRows(),
        message.getSpilledBytes(),
        message.getShuffledBytes(),
        message.getWireBytes(),
        message.getLocalWireBytes(),
        message.getReplicaBytes());
  }
}
