package io.stowage.protocol.remote;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.WorkerApi;
import io.stowage.protocol.rpc.RpcMethod;
import io.stowage.protocol.wire.PlanProto.Nothing;
import io.stowage.protocol.wire.StageProto;
import io.stowage.protocol.wire.WorkerProto;

/** The calls of {@link WorkerApi}, which says what they mean. */
final class WorkerRpcMethods {
  static final RpcMethod<WorkerProto.RunTasksRequest, WorkerProto.Outcomes> RUN =
      RpcMethod.of("run", WorkerProto.RunTasksRequest.parser(), WorkerProto.Outcomes.parser());
  static final RpcMethod<WorkerProto.LoadRequest, StageProto.TaskOutcome> LOAD =
      RpcMethod.of("load", WorkerProto.LoadRequest.parser(), StageProto.TaskOutcome.parser());
  static final RpcMethod<WorkerProto.OpenShuffleRequest, WorkerProto.ShufflePartitions> OPEN =
      RpcMethod.of(
          "open", WorkerProto.OpenShuffleRequest.parser(), WorkerProto.ShufflePartitions.parser());
  static final RpcMethod<WorkerProto.ShuffleBlockRange, WorkerProto.Blocks> FETCH =
      RpcMethod.of("fetch", WorkerProto.ShuffleBlockRange.parser(), WorkerProto.Blocks.parser());
  static final RpcMethod<WorkerProto.ReadPageRequest, WorkerProto.ResultPage> READ =
      RpcMethod.of("read", WorkerProto.ReadPageRequest.parser(), WorkerProto.ResultPage.parser());
  static final RpcMethod<WorkerProto.FileTransferChunk, Nothing> STORE =
      RpcMethod.of("store", WorkerProto.FileTransferChunk.parser(), Nothing.parser());
  static final RpcMethod<WorkerProto.CopyRequest, WorkerProto.CopyOutcome> COPY =
      RpcMethod.of("copy", WorkerProto.CopyRequest.parser(), WorkerProto.CopyOutcome.parser());
  static final RpcMethod<WorkerProto.Files, WorkerProto.FileIds> VERIFY =
      RpcMethod.of("verify", WorkerProto.Files.parser(), WorkerProto.FileIds.parser());
  static final RpcMethod<WorkerProto.TaskIds, WorkerProto.Files> FINISH_COPIES =
      RpcMethod.of("finish copies", WorkerProto.TaskIds.parser(), WorkerProto.Files.parser());
  static final RpcMethod<WorkerProto.TaskIds, Nothing> RELEASE =
      RpcMethod.of("release", WorkerProto.TaskIds.parser(), Nothing.parser());
  static final RpcMethod<WorkerProto.Attempts, Nothing> RENEW =
      RpcMethod.of("renew", WorkerProto.Attempts.parser(), Nothing.parser());
  static final RpcMethod<WorkerProto.Attempt, Nothing> END =
      RpcMethod.of("end", WorkerProto.Attempt.parser(), Nothing.parser());

  private WorkerRpcMethods() {}

  /**
   * The service is named after the worker, because addresses get reused and a replica must never be
   * credited to the wrong worker.
   */
  static String serviceOf(WorkerId worker) {
    return "worker " + worker;
  }
}
