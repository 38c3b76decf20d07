package io.stowage.protocol.wire;

import static io.stowage.protocol.wire.ValueMessageCodec.each;

import com.google.protobuf.ByteString;
import io.stowage.model.stage.ImmutableBytes;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.protocol.link.ComputeCopiesRequest;
import io.stowage.protocol.link.ComputeCopiesRequest.OriginalFile;
import io.stowage.protocol.link.ComputeCopiesRequest.OriginalTask;
import io.stowage.protocol.link.ComputedCopyOutcome;
import java.util.ArrayList;
import java.util.List;

/** Requests to compute copies, and their outcomes, to and from messages. */
public final class ComputedCopyMessageCodec {
  private ComputedCopyMessageCodec() {}

  /** {@code work} holds the request's stage and tasks. */
  public static WorkerProto.ComputeCopiesRequest encode(
      ComputeCopiesRequest request, WorkerProto.RunTasksRequest work) {
    var message =
        WorkerProto.ComputeCopiesRequest.newBuilder().setWork(work).setMayWait(request.mayWait());
    for (OriginalTask task : request.tasks()) {
      var original = message.addOriginalsBuilder().setNanos(task.nanos());
      for (OriginalFile file : task.files()) {
        original
            .addFilesBuilder()
            .setFile(TableMessageCodec.encode(file.file()))
            .setDigest(file.digest())
            .setRecipe(ByteString.copyFrom(file.recipe().toArray()));
      }
    }
    return message.build();
  }

  public static ComputeCopiesRequest decode(
      WorkerProto.ComputeCopiesRequest message, Stage stage, List<Task> tasks) {
    List<OriginalTask> originals = new ArrayList<>();
    for (var original : message.getOriginalsList()) {
      originals.add(
          new OriginalTask(
              tasks.get(originals.size()),
              original.getNanos(),
              each(original.getFilesList(), ComputedCopyMessageCodec::decode)));
    }
    return new ComputeCopiesRequest(stage, originals, message.getMayWait());
  }

  private static OriginalFile decode(WorkerProto.ComputeCopiesRequest.OriginalFile message) {
    return new OriginalFile(
        TableMessageCodec.decode(message.getFile()),
        message.getDigest(),
        ImmutableBytes.copyOf(message.getRecipe().toByteArray()));
  }

  public static WorkerProto.ComputedCopyOutcomes encodeOutcomes(
      List<ComputedCopyOutcome> outcomes) {
    return WorkerProto.ComputedCopyOutcomes.newBuilder()
        .addAllOutcomes(each(outcomes, ComputedCopyOutcome::name))
        .build();
  }

  public static List<ComputedCopyOutcome> decodeOutcomes(WorkerProto.ComputedCopyOutcomes message) {
    return each(message.getOutcomesList(), ComputedCopyOutcome::valueOf);
  }
}
