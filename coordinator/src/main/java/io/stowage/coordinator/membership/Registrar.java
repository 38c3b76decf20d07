package io.stowage.coordinator.membership;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.node.Coordinator;
import io.stowage.catalog.node.Worker;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.rejoin.Standing;
import io.stowage.catalog.reply.Garbage;
import io.stowage.catalog.request.Copies;
import io.stowage.catalog.request.CopyCommand;
import io.stowage.catalog.request.NodeCommand;
import io.stowage.catalog.request.Query;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.FileId;
import io.stowage.protocol.link.CoordinatorLink;
import io.stowage.protocol.link.WorkerLoad;
import io.stowage.protocol.origin.Origin;
import io.stowage.protocol.rpc.Address;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Answers the registrations, heartbeats and garbage queries of other nodes. It has no sockets or
 * threads of its own. Heartbeats stay here, and only the conclusions drawn from them reach the
 * catalog.
 */
public final class Registrar implements CoordinatorLink {
  private final Catalog catalog;
  private final View view;
  private final Function<Address, CoordinatorLink> fellows;
  private final Supplier<Duration> clock;
  private final Silences silences = new Silences();
  private final LoadMonitor loadMonitor = new LoadMonitor();

  /** The clock must be monotonic, and may have any origin. */
  public Registrar(
      Catalog catalog,
      View view,
      Function<Address, CoordinatorLink> fellows,
      Supplier<Duration> clock) {
    this.catalog = catalog;
    this.view = view;
    this.fellows = fellows;
    this.clock = clock;
  }

  /** Refreshes the topology, and starts expecting heartbeats from the nodes that are new in it. */
  public void survey() {
    silences.survey(view.refresh(), view.self(), clock.get());
    loadMonitor.retain(view.topology());
  }

  LoadMonitor loadMonitor() {
    return loadMonitor;
  }

  /**
   * Declares dead the nodes that have been silent for too long, unless another coordinator has
   * heard from them.
   */
  public void judge(Executor threads) {
    if (silences.longerThan(Inquest.PATIENCE).isEmpty()) {
      return;
    }
    List<Testimony> testimonies = consultFellows(threads);
    testimonies.forEach(testimony -> silences.heard(testimony.coordinator(), clock.get()));
    if (silences.isAttentive(clock.get())) {
      for (NodeCommand<?> finding :
          Inquest.findings(view.topology(), view.self(), silences, testimonies)) {
        System.getLogger(Registrar.class.getName())
            .log(System.Logger.Level.WARNING, "after a silence: " + finding);
        catalog.call(finding);
      }
    }
  }

  private List<Testimony> consultFellows(Executor threads) {
    List<CompletableFuture<Optional<Testimony>>> answers =
        view.topology().coordinators().stream()
            .filter(other -> other.alive() && !other.id().equals(view.self()))
            .map(
                other ->
                    CompletableFuture.supplyAsync(fellows.apply(other.address())::consult, threads)
                        .handle((testimony, _) -> Optional.ofNullable(testimony)))
            .toList();
    return answers.stream().flatMap(answer -> answer.join().stream()).toList();
  }

  @Override
  public Member register(Registration said) {
    said.origin().ifPresent(this::requireOwn);
    WorkerSpec spec =
        new WorkerSpec(
            said.worker(),
            said.address(),
            said.machine(),
            said.rack(),
            said.cores(),
            said.memory(),
            said.release());
    return new Member(
        said.worker(),
        catalog.call(new NodeCommand.RegisterWorker(spec, said.token())).incarnation(),
        view.origin());
  }

  @Override
  public Standing reportInventory(Member member, List<FileId> files) {
    if (!isCurrent(member)) {
      return standing(false);
    }
    Worker worker =
        catalog.call(new NodeCommand.ReportInventory(member.worker(), member.incarnation(), files));
    view.refresh();
    return standing(worker.serves() && worker.incarnation() == member.incarnation());
  }

  @Override
  public Standing heartbeat(Member member, List<Long> reached, WorkerLoad load) {
    loadMonitor.report(member.worker(), load);
    Duration now = clock.get();
    silences.heard(member.incarnation(), now);
    reached.forEach(coordinator -> silences.heard(coordinator, now));
    requireAttentive();
    return standing(isCurrent(member));
  }

  @Override
  public Verdict findGarbage(Member member, long asOf, List<FileId> files) {
    requireOwn(member.origin());
    Garbage garbage = catalog.call(new Query.FindGarbage(member.worker(), asOf, files));
    if (!garbage.unlisted().isEmpty()) {
      Copies found = new Copies(member.worker(), member.incarnation(), asOf, garbage.unlisted());
      catalog.call(new CopyCommand.AddCopies(List.of(found)));
    }
    return new Verdict(garbage.asOf(), garbage.dead(), garbage.givenUp(), garbage.suspects());
  }

  @Override
  public void confirmDiscarded(Member member, long asOf, List<FileId> files) {
    requireOwn(member.origin());
    catalog.call(
        new CopyCommand.ConfirmDiscarded(
            new Copies(member.worker(), member.incarnation(), asOf, files)));
  }

  @Override
  public Testimony consult() {
    requireAttentive();
    return new Testimony(view.self().incarnation(), silences.longerThan(Inquest.PATIENCE));
  }

  /**
   * A coordinator that cannot reach the catalog can finish no job, so it must not appear alive to
   * others.
   */
  private void requireAttentive() {
    if (!silences.isAttentive(clock.get())) {
      throw new StowageException(
          SqlState.CONNECTION_FAILURE, "this coordinator cannot reach the catalog");
    }
  }

  /**
   * If a worker belongs to a different catalog, tells this one, which then rejects the worker or
   * stops itself.
   */
  private void requireOwn(Origin origin) {
    if (!origin.equals(view.origin())) {
      catalog.call(new NodeCommand.Present(origin));
    }
  }

  /**
   * The cached topology may be older than the worker's incarnation, so a mismatch is checked
   * against a fresh one.
   */
  private boolean isCurrent(Member member) {
    Predicate<Worker> same =
        worker ->
            member.origin().equals(view.origin())
                && worker.incarnation() == member.incarnation()
                && worker.state() != WorkerState.DEAD;
    return view.topology().worker(member.worker()).filter(same).isPresent()
        || view.refresh().worker(member.worker()).filter(same).isPresent();
  }

  private Standing standing(boolean current) {
    return new Standing(
        current,
        view.self().incarnation(),
        view.topology().liveCoordinators().stream().map(Coordinator::address).toList(),
        view.topology().workers().values().stream()
            .filter(worker -> worker.state() == WorkerState.DEAD)
            .map(Worker::id)
            .toList());
  }
}
