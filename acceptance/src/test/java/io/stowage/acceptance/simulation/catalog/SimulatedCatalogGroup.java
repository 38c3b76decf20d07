package io.stowage.acceptance.simulation.catalog;

import io.stowage.acceptance.simulation.machine.SimulatedNetwork;
import io.stowage.acceptance.simulation.machine.SimulatedProcess;
import io.stowage.acceptance.simulation.machine.SimulationEventLoop;
import io.stowage.catalog.client.InMemoryCatalog;
import io.stowage.catalog.codec.CatalogRequestCodec;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.reply.CommitReply;
import io.stowage.catalog.request.CatalogCommand;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.CatalogRead;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.catalog.request.HistoryCatalogCommand;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.state.CatalogImage;
import io.stowage.catalog.state.CatalogState;
import io.stowage.catalog.state.CommandLog;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.coordinator.replay.CommandRecorder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * The catalog's members. They must all commit the same log, so they share one state machine. It is
 * reloaded from a snapshot after every election, which tests the snapshot format.
 */
public final class SimulatedCatalogGroup {
  /** Is called with each command as it is applied, and with its reply. */
  public interface CommandObserver {
    void applied(CatalogCommand<?> command, Object reply);
  }

  private final SimulationEventLoop simulation;
  private final SimulatedNetwork network;
  private final int size;
  private final Map<Integer, SimulatedCatalogMember> members = new TreeMap<>();
  private final Map<Integer, List<RaftPersistentState>> backups = new HashMap<>();
  private final Set<Integer> emptied = new HashSet<>();
  private final Set<Integer> rolledBack = new HashSet<>();
  private final DelayedCommitInjector delayedCommits;
  private final DelayedBeginInjector delayedBegins;
  private final InMemoryCatalog.CommandApplier applier = CommandRecorder.ifAskedFor();
  private CommandObserver observer = (_, _) -> {};
  private CatalogState state = new CatalogState();
  private boolean keepsHistory;
  private SimulatedLogEntry committed = SimulatedLogEntry.NONE;

  public SimulatedCatalogGroup(SimulationEventLoop simulation, SimulatedNetwork network, int size) {
    this.simulation = simulation;
    this.network = network;
    this.size = size;
    delayedCommits = new DelayedCommitInjector(simulation);
    delayedBegins = new DelayedBeginInjector(simulation);
    for (int number = 0; number < size; number++) {
      backups.put(number, new ArrayList<>(List.of(RaftPersistentState.FOUNDED)));
      start(number, RaftPersistentState.FOUNDED);
    }
  }

  public int size() {
    return size;
  }

  public List<SimulatedProcess> nodes() {
    return members.values().stream().map(SimulatedCatalogMember::process).toList();
  }

  public boolean allMembersVote() {
    return members.values().stream()
        .allMatch(member -> member.process().isAlive() && member.standing().votes());
  }

  public DelayedCommitInjector delayedCommits() {
    return delayedCommits;
  }

  public DelayedBeginInjector delayedBegins() {
    return delayedBegins;
  }

  /**
   * Otherwise each version is evicted as it ends. Kept files would hide a missing pin, and would
   * never be deleted during a fault.
   */
  public void keepHistory() {
    keepsHistory = true;
  }

  public void observe(CommandObserver next) {
    observer = next;
  }

  /** Reads the committed state directly, without sending a message or advancing simulated time. */
  public <R> R peek(CatalogQuery<R> query) {
    return state.read(query);
  }

  /**
   * Crashes a member and restarts it later. It may return with an old disk if all other members are
   * intact, or with an empty one as long as only a minority are empty.
   */
  public void crash(int number, Duration downtime) {
    SimulatedCatalogMember member = member(number);
    if (!member.process().isAlive()) {
      return;
    }
    member.process().crash();
    List<RaftPersistentState> past = Objects.requireNonNull(backups.get(number));
    RaftPersistentState stored = member.raft().stored;
    if (rolledBack.isEmpty() && emptied.size() < size / 2 && simulation.chance(0.3)) {
      simulation.count("catalog member on an empty disk");
      emptied.add(number);
      stored = RaftPersistentState.EMPTY;
    } else if (rolledBack.isEmpty() && emptied.isEmpty() && simulation.chance(0.6)) {
      simulation.count("catalog member on an old disk");
      rolledBack.add(number);
      stored = simulation.anyOf(past);
    }
    past.add(member.raft().stored);
    RaftPersistentState found = stored;
    simulation.after(downtime, () -> start(number, found));
  }

  SimulatedCatalogMember member(int number) {
    return Objects.requireNonNull(members.get(number));
  }

  void caughtUp(int number) {
    emptied.remove(number);
    rolledBack.remove(number);
  }

  void commit(SimulatedLogEntry log) {
    if (!committed.startsWith(log)) {
      simulation.check(
          log.startsWith(committed), "a committed entry was lost", committed.position());
      while (committed.position().index() < log.position().index()) {
        committed = log.upTo(committed.position().index() + 1);
        committed.apply();
      }
    }
  }

  <R> byte[] apply(CatalogRequest<R> request, long millis) {
    R reply =
        switch (request) {
          case CatalogRead<R> query -> state.read(query);
          case CatalogCommand<R> command ->
              state
                  .propose(
                      command,
                      CommandLog.of(
                          each ->
                              Optional.of(applier.apply(state, each, CatalogTime.exactly(millis)))))
                  .orElseThrow();
        };
    if (request instanceof CatalogCommand<R> command) {
      if (!keepsHistory && peek(new CatalogQuery.ReadHistoryStatus()).hasEvictable()) {
        var _ =
            applier.apply(
                state,
                new HistoryCatalogCommand.EvictHistory(Map.of(), 0),
                CatalogTime.exactly(millis));
      }
      observer.applied(command, Objects.requireNonNull(reply));
    }
    if (request instanceof JobCatalogCommand.Commit commit
        && reply instanceof CommitReply.Published) {
      delayedBegins.committed(commit.change());
    }
    if (request instanceof JobCatalogCommand.TakeOver && reply instanceof List<?> jobs) {
      jobs.forEach(job -> delayedCommits.takenOver(((JobRecord) job).id()));
    }
    return CatalogRequestCodec.encodeReply(request, reply);
  }

  void reloadFromSnapshot() {
    simulation.count("election");
    try {
      ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
      state.image().writeTo(snapshot);
      state =
          new CatalogState(CatalogImage.readFrom(new ByteArrayInputStream(snapshot.toByteArray())));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void start(int number, RaftPersistentState stored) {
    SimulatedProcess process =
        new SimulatedProcess(simulation, network, "catalog" + number, Optional.empty());
    members.put(number, new SimulatedCatalogMember(simulation, this, number, process, stored));
  }
}
