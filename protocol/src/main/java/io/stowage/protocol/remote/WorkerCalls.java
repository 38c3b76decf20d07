package io.stowage.protocol.remote;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.WorkerLink;
import io.stowage.protocol.rpc.Method;
import io.stowage.protocol.wire.PlanProto.Nothing;
import io.stowage.protocol.wire.StageProto;
import io.stowage.protocol.wire.WorkerProto;

/** The calls of {@link WorkerLink}, which says what they mean. */
final class WorkerCalls {
  static final Method<WorkerProto.Work, WorkerProto.Outcomes> RUN =
      Method.of("run", WorkerProto.Work.parser(), WorkerProto.Outcomes.parser());
  static final Method<WorkerProto.Chunk, StageProto.TaskOutcome> LOAD =
      Method.of("load", WorkerProto.Chunk.parser(), StageProto.TaskOutcome.parser());
  static final Method<WorkerProto.Opening, WorkerProto.Portions> OPEN =
      Method.of("open", WorkerProto.Opening.parser(), WorkerProto.Portions.parser());
  static final Method<WorkerProto.BlockRange, WorkerProto.Blocks> FETCH =
      Method.of("fetch", WorkerProto.BlockRange.parser(), WorkerProto.Blocks.parser());
  static final Method<WorkerProto.Position, WorkerProto.TextPage> READ =
      Method.of("read", WorkerProto.Position.parser(), WorkerProto.TextPage.parser());
  static final Method<WorkerProto.Parcel, Nothing> STORE =
      Method.of("store", WorkerProto.Parcel.parser(), Nothing.parser());
  static final Method<WorkerProto.CopyOrder, WorkerProto.CopyOutcome> COPY =
      Method.of("copy", WorkerProto.CopyOrder.parser(), WorkerProto.CopyOutcome.parser());
  static final Method<WorkerProto.Files, WorkerProto.FileIds> VERIFY =
      Method.of("verify", WorkerProto.Files.parser(), WorkerProto.FileIds.parser());
  static final Method<WorkerProto.TaskIds, WorkerProto.Files> FINISH_COPIES =
      Method.of("finish copies", WorkerProto.TaskIds.parser(), WorkerProto.Files.parser());
  static final Method<WorkerProto.TaskIds, Nothing> RELEASE =
      Method.of("release", WorkerProto.TaskIds.parser(), Nothing.parser());
  static final Method<WorkerProto.Attempts, Nothing> RENEW =
      Method.of("renew", WorkerProto.Attempts.parser(), Nothing.parser());
  static final Method<WorkerProto.Attempt, Nothing> END =
      Method.of("end", WorkerProto.Attempt.parser(), Nothing.parser());

  private WorkerCalls() {}

  /**
   * The service is named after the worker, because addresses get reused and a replica must never be
   * credited to the wrong worker.
   */
  static String serviceOf(WorkerId worker) {
    return "worker " + worker;
  }
}
