package io.stowage.protocol.remote;

import static io.stowage.protocol.wire.ValueWire.each;

import io.stowage.model.table.Field;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.Fault;
import io.stowage.protocol.engine.TaskOutcome;
import io.stowage.protocol.link.Priority;
import io.stowage.protocol.link.WorkerLink;
import io.stowage.protocol.rpc.Service;
import io.stowage.protocol.version.VersionWire;
import io.stowage.protocol.wire.ExchangeWire;
import io.stowage.protocol.wire.FileWire;
import io.stowage.protocol.wire.OutcomeWire;
import io.stowage.protocol.wire.PlanProto.Nothing;
import io.stowage.protocol.wire.StageProto;
import io.stowage.protocol.wire.StageWire;
import io.stowage.protocol.wire.TableWire;
import io.stowage.protocol.wire.TextWire;
import io.stowage.protocol.wire.WorkerProto;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Serves a worker's calls. */
public final class WorkerService {
  private final WorkerLink worker;
  private final AddressBook peers;

  private WorkerService(WorkerLink worker, AddressBook peers) {
    this.worker = worker;
    this.peers = peers;
  }

  /** A service that takes calls meant for {@code self}, and only while it is {@code serving}. */
  public static Service of(
      WorkerId self, WorkerLink worker, AddressBook peers, BooleanSupplier serving) {
    return new WorkerService(worker, peers)
        .addTo(new Service(WorkerCalls.serviceOf(self), serving));
  }

  private Service addTo(Service service) {
    Function<Void, Nothing> nothing = _ -> Nothing.getDefaultInstance();
    return service
        .starts(WorkerCalls.RUN, this::run, WorkerService::outcomes)
        .starts(WorkerCalls.LOAD, this::load, OutcomeWire::encode)
        .starts(
            WorkerCalls.OPEN,
            it -> worker.open(ExchangeWire.decode(it)),
            ExchangeWire::encodePortions)
        .starts(
            WorkerCalls.FETCH,
            it -> worker.fetch(ExchangeWire.decode(it)),
            ExchangeWire::encodeBlocks)
        .starts(
            WorkerCalls.READ,
            it -> worker.read(it.getAttempt(), it.getTask(), it.getPage(), TextWire.decode(it)),
            TextWire::encode)
        .starts(WorkerCalls.STORE, it -> worker.store(FileWire.decode(it)), nothing)
        .starts(WorkerCalls.COPY, this::copy, WorkerService::copyOutcome)
        .starts(WorkerCalls.VERIFY, it -> worker.verify(FileWire.decode(it)), FileWire::encodeIds)
        .starts(
            WorkerCalls.FINISH_COPIES,
            it -> worker.finishCopies(it.getAttempt(), it.getTasksList()),
            FileWire::encodeFiles)
        .starts(
            WorkerCalls.RELEASE, it -> worker.release(it.getAttempt(), it.getTasksList()), nothing)
        .starts(WorkerCalls.RENEW, it -> worker.renew(it.getAttemptsList()), nothing)
        .starts(WorkerCalls.END, it -> worker.end(it.getAttempt()), nothing);
  }

  private CompletableFuture<List<TaskOutcome>> run(WorkerProto.Work work) {
    var stage = VersionWire.parseExactly(work.getStage(), StageProto.Stage.getDefaultInstance());
    stage.getPeersList().forEach(peers::learn);
    work.getTasks().getPeersList().forEach(peers::learn);
    return worker.run(StageWire.decode(stage), StageWire.decode(work.getTasks()));
  }

  private CompletableFuture<TaskOutcome> load(WorkerProto.Chunk chunk) {
    List<Field> fields = each(chunk.getFieldsList(), TableWire::decode);
    return worker.load(chunk.getAttempt(), chunk.getTask(), fields, TextWire.decode(chunk));
  }

  private CompletableFuture<Optional<Fault>> copy(WorkerProto.CopyOrder order) {
    peers.learn(order.getTo());
    return worker.copy(
        FileWire.decode(order.getFiles()),
        StageWire.decode(order.getTo()),
        order.getBackground() ? Priority.BACKGROUND : Priority.FOREGROUND);
  }

  private static WorkerProto.Outcomes outcomes(List<TaskOutcome> outcomes) {
    return WorkerProto.Outcomes.newBuilder()
        .addAllOutcomes(each(outcomes, OutcomeWire::encode))
        .build();
  }

  private static WorkerProto.CopyOutcome copyOutcome(Optional<Fault> fault) {
    var outcome = WorkerProto.CopyOutcome.newBuilder();
    fault.map(OutcomeWire::encode).ifPresent(outcome::setFault);
    return outcome.build();
  }
}
