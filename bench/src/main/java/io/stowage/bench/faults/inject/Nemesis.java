package io.stowage.bench.faults.inject;

import io.stowage.bench.faults.client.Audit;
import io.stowage.bench.faults.history.Event;
import io.stowage.bench.faults.history.Recorder;
import io.stowage.bench.faults.history.Span;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Injects episodes of faults into a cluster, and waits after each until the cluster has recovered.
 */
public final class Nemesis {
  private record Struck(long at, Blow blow, Node victim, String observed) {}

  private final Rig rig;
  private final Strikes strikes;
  private final Audit audit;
  private final Recorder recorder;

  /** The cluster must hold the night's inputs, and nothing else yet. */
  public Nemesis(Rig rig, Audit audit, Recorder recorder) throws IOException {
    this.rig = rig;
    this.audit = audit;
    this.recorder = recorder;
    strikes = new Strikes(rig, audit, recorder);
  }

  /**
   * Injects an episode's faults and returns them. They are recorded even if the cluster does not
   * recover.
   */
  public List<Event.Fault> play(List<Blow> episode) throws IOException, InterruptedException {
    List<Struck> struck = new ArrayList<>();
    List<Event.Fault> faults = new ArrayList<>();
    Optional<Event.Write> beforeSkew =
        episode.stream().anyMatch(blow -> blow.kind() == Kind.SKEWED_CLOCK)
            ? Optional.of(audit.sendProbe())
            : Optional.empty();
    boolean onlySlow = episode.stream().allMatch(blow -> blow.kind().onlySlowsTheNetwork());
    Map<String, Long> mustStayAlive = onlySlow ? audit.workerIncarnations() : Map.of();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<Struck> strike :
          threads.invokeAll(
              episode.stream().<Callable<Struck>>map(blow -> () -> strike(blow)).toList())) {
        struck.add(strike.get());
      }
      rig.awaitAllUp();
      rig.awaitRepair(audit);
      if (beforeSkew.isPresent()) {
        audit.checkTimeSince(beforeSkew.get());
      }
      audit.requireStillAlive(mustStayAlive);
    } catch (ExecutionException e) {
      throw new IOException("a fault of " + episode + " went wrong: " + e.getCause(), e);
    } finally {
      for (Struck fault : struck) {
        faults.add(event(fault));
        recorder.add(faults.getLast());
      }
    }
    return faults;
  }

  private Struck strike(Blow blow) throws IOException, InterruptedException {
    Thread.sleep(blow.delay());
    Node victim = rig.nodes(blow.role()).get(blow.index());
    long at = Span.now();
    return new Struck(at, blow, victim, strikes.strike(blow, victim));
  }

  private Event.Fault event(Struck struck) {
    Kind kind = struck.blow().kind();
    String name = kind.name().toLowerCase(Locale.ROOT);
    if (kind.onlySlowsTheNetwork()) {
      return new Event.Fault(Span.since(struck.at()), name, "all", List.of(), struck.observed());
    }
    List<Node> victims = kind.strikesAll() ? rig.nodes() : List.of(struck.victim());
    return new Event.Fault(
        Span.since(struck.at()),
        name,
        kind == Kind.BLACKOUT ? "all" : struck.victim().name(),
        victims.stream().filter(node -> node.role() == Role.WORKER).map(Node::name).toList(),
        struck.observed());
  }
}
