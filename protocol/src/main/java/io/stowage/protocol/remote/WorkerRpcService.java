package io.stowage.protocol.remote;

import static io.stowage.protocol.wire.ValueMessageCodec.each;

import io.stowage.model.stage.Stage;
import io.stowage.model.stage.Task;
import io.stowage.model.table.Field;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.TaskFault;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.protocol.link.ComputedCopyOutcome;
import io.stowage.protocol.link.TransferPriority;
import io.stowage.protocol.link.WorkerApi;
import io.stowage.protocol.rpc.RpcService;
import io.stowage.protocol.version.VersionedMessageCodec;
import io.stowage.protocol.wire.ComputedCopyMessageCodec;
import io.stowage.protocol.wire.FileMessageCodec;
import io.stowage.protocol.wire.PlanProto.Nothing;
import io.stowage.protocol.wire.RedirectionCodec;
import io.stowage.protocol.wire.ResultRowMessageCodec;
import io.stowage.protocol.wire.ShuffleMessageCodec;
import io.stowage.protocol.wire.StageMessageCodec;
import io.stowage.protocol.wire.StageProto;
import io.stowage.protocol.wire.StartedTasksCodec;
import io.stowage.protocol.wire.TableMessageCodec;
import io.stowage.protocol.wire.TaskOutcomeCodec;
import io.stowage.protocol.wire.WorkerProto;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Serves a worker's calls. */
public final class WorkerRpcService {
  private final WorkerApi worker;
  private final PeerAddressCache peers;

  private WorkerRpcService(WorkerApi worker, PeerAddressCache peers) {
    this.worker = worker;
    this.peers = peers;
  }

  /** A service that takes calls meant for {@code self}, and only while it is {@code serving}. */
  public static RpcService of(
      WorkerId self, WorkerApi worker, PeerAddressCache peers, BooleanSupplier serving) {
    return new WorkerRpcService(worker, peers)
        .addTo(new RpcService(WorkerRpcMethods.serviceOf(self), serving));
  }

  private RpcService addTo(RpcService service) {
    Function<Void, Nothing> nothing = _ -> Nothing.getDefaultInstance();
    return service
        .starts(WorkerRpcMethods.RUN, this::run, WorkerRpcService::outcomes)
        .starts(WorkerRpcMethods.LOAD, this::load, TaskOutcomeCodec::encode)
        .starts(
            WorkerRpcMethods.OPEN,
            it -> worker.open(ShuffleMessageCodec.decode(it)),
            ShuffleMessageCodec::encodePartitions)
        .starts(
            WorkerRpcMethods.FETCH,
            it -> worker.fetch(ShuffleMessageCodec.decode(it)),
            ShuffleMessageCodec::encodeBlocks)
        .starts(
            WorkerRpcMethods.READ,
            it ->
                worker.read(
                    it.getAttempt(), it.getTask(), it.getPage(), ResultRowMessageCodec.decode(it)),
            ResultRowMessageCodec::encode)
        .starts(WorkerRpcMethods.STORE, it -> worker.store(FileMessageCodec.decode(it)), nothing)
        .starts(
            WorkerRpcMethods.COMPUTE_COPIES,
            this::computeCopies,
            ComputedCopyMessageCodec::encodeOutcomes)
        .starts(WorkerRpcMethods.COPY, this::copy, WorkerRpcService::copyOutcome)
        .starts(
            WorkerRpcMethods.VERIFY,
            it -> worker.verify(FileMessageCodec.decode(it)),
            FileMessageCodec::encodeIds)
        .starts(
            WorkerRpcMethods.FINISH_COPIES,
            it -> worker.finishCopies(it.getAttempt(), it.getTasksList()),
            FileMessageCodec::encodeFiles)
        .starts(
            WorkerRpcMethods.AWAIT_COPIES,
            it -> worker.awaitCopies(it.getAttempt(), it.getTasksList()),
            FileMessageCodec::encodeFiles)
        .starts(
            WorkerRpcMethods.RELEASE,
            it -> worker.release(it.getAttempt(), it.getTasksList()),
            nothing)
        .starts(
            WorkerRpcMethods.SURRENDER,
            it ->
                worker.surrender(
                    it.getOffered().getAttempt(), it.getOffered().getTasksList(), it.getAtLeast()),
            it ->
                WorkerProto.SurrenderedTasks.newBuilder()
                    .addAllTasks(it.tasks())
                    .setFetchedBytes(it.fetchedBytes())
                    .build())
        .starts(
            WorkerRpcMethods.STOP_ORPHAN,
            it -> worker.stopOrphan(it.getAttempt()),
            StartedTasksCodec::encode)
        .starts(
            WorkerRpcMethods.ADOPT,
            it ->
                worker.adopt(
                    it.getFormer().getAttempt(), it.getFormer().getTasksList(), it.getAttempt()),
            it -> WorkerProto.TaskIds.newBuilder().addAllTasks(it).build())
        .starts(WorkerRpcMethods.RENEW, it -> worker.renew(it.getAttemptsList()), nothing)
        .starts(WorkerRpcMethods.REACH, this::reach, nothing)
        .starts(
            WorkerRpcMethods.RETIRE,
            it -> worker.retire(it.getAttempt(), it.getTasksList()),
            nothing)
        .starts(WorkerRpcMethods.REDIRECT, this::redirect, nothing)
        .starts(WorkerRpcMethods.END, it -> worker.end(it.getAttempt()), nothing);
  }

  private CompletableFuture<List<TaskOutcome>> run(WorkerProto.RunTasksRequest work) {
    return decode(work, worker::run);
  }

  private CompletableFuture<List<ComputedCopyOutcome>> computeCopies(
      WorkerProto.ComputeCopiesRequest request) {
    return worker.computeCopies(
        decode(
            request.getWork(),
            (stage, tasks) -> ComputedCopyMessageCodec.decode(request, stage, tasks)));
  }

  private <R> R decode(WorkerProto.RunTasksRequest work, BiFunction<Stage, List<Task>, R> use) {
    var stage =
        VersionedMessageCodec.parseExactly(work.getStage(), StageProto.Stage.getDefaultInstance());
    stage.getPeersList().forEach(peers::learn);
    work.getTasks().getPeersList().forEach(peers::learn);
    return use.apply(StageMessageCodec.decode(stage), StageMessageCodec.decode(work.getTasks()));
  }

  private CompletableFuture<TaskOutcome> load(WorkerProto.LoadRequest chunk) {
    List<Field> fields = each(chunk.getFieldsList(), TableMessageCodec::decode);
    return worker.load(
        chunk.getAttempt(), chunk.getTask(), fields, ResultRowMessageCodec.decode(chunk));
  }

  private CompletableFuture<Optional<TaskFault>> copy(WorkerProto.CopyRequest order) {
    peers.learn(order.getTo());
    return worker.copy(
        FileMessageCodec.decode(order.getFiles()),
        StageMessageCodec.decode(order.getTo()),
        order.getBackground() ? TransferPriority.BACKGROUND : TransferPriority.FOREGROUND);
  }

  private static WorkerProto.Outcomes outcomes(List<TaskOutcome> outcomes) {
    return WorkerProto.Outcomes.newBuilder()
        .addAllOutcomes(each(outcomes, TaskOutcomeCodec::encode))
        .build();
  }

  private static WorkerProto.CopyOutcome copyOutcome(Optional<TaskFault> fault) {
    var outcome = WorkerProto.CopyOutcome.newBuilder();
    fault.map(TaskOutcomeCodec::encode).ifPresent(outcome::setFault);
    return outcome.build();
  }

  private CompletableFuture<Void> redirect(WorkerProto.Redirection news) {
    news.getMovesList().forEach(move -> peers.learn(move.getWorker()));
    return worker.redirect(news.getAttempt(), RedirectionCodec.decode(news));
  }

  private CompletableFuture<Void> reach(WorkerProto.Peers others) {
    others.getPeersList().forEach(peers::learn);
    return worker.reach(others.getPeersList().stream().map(StageMessageCodec::decode).toList());
  }
}
