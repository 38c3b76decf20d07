package io.stowage.protocol.remote;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.WorkerApi;
import io.stowage.protocol.rpc.RpcMethod;
import io.stowage.protocol.wire.PlanProto.Nothing;
import io.stowage.protocol.wire.StageProto;
import io.stowage.protocol.wire.WorkerProto;

/** The calls of {@link WorkerApi}, which says what they mean. */
final class WorkerRpcMethods {
  static final RpcMethod<WorkerProto.RunTasksRequest, WorkerProto.Outcomes> RUN =
      method("run", WorkerProto.RunTasksRequest.parser(), WorkerProto.Outcomes.parser());
  static final RpcMethod<WorkerProto.LoadRequest, StageProto.TaskOutcome> LOAD =
      method("load", WorkerProto.LoadRequest.parser(), StageProto.TaskOutcome.parser());
  static final RpcMethod<WorkerProto.OpenShuffleRequest, WorkerProto.ShufflePartitions> OPEN =
      method(
          "open", WorkerProto.OpenShuffleRequest.parser(), WorkerProto.ShufflePartitions.parser());
  static final RpcMethod<WorkerProto.ShuffleBlockRange, WorkerProto.Blocks> FETCH =
      method("fetch", WorkerProto.ShuffleBlockRange.parser(), WorkerProto.Blocks.parser());
  static final RpcMethod<WorkerProto.ReadPageRequest, WorkerProto.ResultPage> READ =
      method("read", WorkerProto.ReadPageRequest.parser(), WorkerProto.ResultPage.parser());
  static final RpcMethod<WorkerProto.FileTransferChunk, Nothing> STORE =
      method("store", WorkerProto.FileTransferChunk.parser(), Nothing.parser());
  static final RpcMethod<WorkerProto.ComputeCopiesRequest, WorkerProto.ComputedCopyOutcomes>
      COMPUTE_COPIES =
          method(
              "compute copies",
              WorkerProto.ComputeCopiesRequest.parser(),
              WorkerProto.ComputedCopyOutcomes.parser());
  static final RpcMethod<WorkerProto.CopyRequest, WorkerProto.CopyOutcome> COPY =
      method("copy", WorkerProto.CopyRequest.parser(), WorkerProto.CopyOutcome.parser());
  static final RpcMethod<WorkerProto.Files, WorkerProto.FileIds> VERIFY =
      method("verify", WorkerProto.Files.parser(), WorkerProto.FileIds.parser());
  static final RpcMethod<WorkerProto.TaskIds, WorkerProto.Files> FINISH_COPIES =
      method("finish copies", WorkerProto.TaskIds.parser(), WorkerProto.Files.parser());
  static final RpcMethod<WorkerProto.TaskIds, WorkerProto.Files> AWAIT_COPIES =
      method("await copies", WorkerProto.TaskIds.parser(), WorkerProto.Files.parser());
  static final RpcMethod<WorkerProto.TaskIds, Nothing> RELEASE =
      method("release", WorkerProto.TaskIds.parser(), Nothing.parser());
  static final RpcMethod<WorkerProto.TaskIds, Nothing> RETIRE =
      method("retire", WorkerProto.TaskIds.parser(), Nothing.parser());
  static final RpcMethod<WorkerProto.Redirection, Nothing> REDIRECT =
      method("redirect", WorkerProto.Redirection.parser(), Nothing.parser());
  static final RpcMethod<WorkerProto.SurrenderRequest, WorkerProto.SurrenderedTasks> SURRENDER =
      method(
          "surrender",
          WorkerProto.SurrenderRequest.parser(),
          WorkerProto.SurrenderedTasks.parser());
  static final RpcMethod<WorkerProto.Attempt, WorkerProto.StartedTasks> STOP_ORPHAN =
      method("stop orphan", WorkerProto.Attempt.parser(), WorkerProto.StartedTasks.parser());
  static final RpcMethod<WorkerProto.AdoptRequest, WorkerProto.TaskIds> ADOPT =
      method("adopt", WorkerProto.AdoptRequest.parser(), WorkerProto.TaskIds.parser());
  static final RpcMethod<WorkerProto.Attempts, Nothing> RENEW =
      method("renew", WorkerProto.Attempts.parser(), Nothing.parser());
  static final RpcMethod<WorkerProto.Peers, Nothing> REACH =
      method("reach", WorkerProto.Peers.parser(), Nothing.parser());
  static final RpcMethod<WorkerProto.Attempt, Nothing> END =
      method("end", WorkerProto.Attempt.parser(), Nothing.parser());

  private WorkerRpcMethods() {}

  private static <Q extends MessageLite, A extends MessageLite> RpcMethod<Q, A> method(
      String name, Parser<Q> request, Parser<A> answer) {
    return new RpcMethod<>(
        name, ChecksummedMessageCodec.of(request), ChecksummedMessageCodec.of(answer));
  }

  /**
   * The service is named after the worker, because addresses get reused and a replica must never be
   * credited to the wrong worker.
   */
  static String serviceOf(WorkerId worker) {
    return "worker " + worker;
  }
}
