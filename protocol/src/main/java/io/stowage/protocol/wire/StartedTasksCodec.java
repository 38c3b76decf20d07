package io.stowage.protocol.wire;

import static io.stowage.protocol.wire.ValueMessageCodec.each;

import io.stowage.protocol.engine.StageSignature;
import io.stowage.protocol.engine.StartedTasks;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.protocol.link.WorkerDirectory;
import java.util.List;

/** The work of an attempt whose job is being taken over, as a message. */
public final class StartedTasksCodec {
  private StartedTasksCodec() {}

  public static WorkerProto.StartedTasks encode(List<StartedTasks> batches) {
    var message = WorkerProto.StartedTasks.newBuilder();
    for (StartedTasks batch : batches) {
      message
          .addBatchesBuilder()
          .setStage(StageMessageCodec.encode(batch.signature().stage(), WorkerDirectory.EMPTY))
          .setSenders(batch.signature().senders())
          .setTasks(StageMessageCodec.encode(batch.tasks(), WorkerDirectory.EMPTY))
          .addAllFinished(
              each(batch.finished(), it -> TaskOutcomeCodec.encode(new TaskOutcome.Done(it))));
    }
    return message.build();
  }

  public static List<StartedTasks> decode(WorkerProto.StartedTasks message) {
    return each(
        message.getBatchesList(),
        batch ->
            new StartedTasks(
                new StageSignature(StageMessageCodec.decode(batch.getStage()), batch.getSenders()),
                StageMessageCodec.decode(batch.getTasks()),
                each(
                    batch.getFinishedList(),
                    it -> ((TaskOutcome.Done) TaskOutcomeCodec.decode(it)).report())));
  }
}
