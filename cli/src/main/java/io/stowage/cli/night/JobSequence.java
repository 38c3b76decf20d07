package io.stowage.cli.night;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.graph.MutableValueGraph;
import com.google.common.graph.Traverser;
import com.google.common.graph.ValueGraphBuilder;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Puts the jobs into one sequence, in which each {@linkplain EarlyReads early read} follows its
 * load, and any other two jobs that touch the same thing are in the order given.
 *
 * <p>If there is no such sequence, jobs of different files may change places where that changes no
 * answer. Below, the report must wait for the staging table, so the two appends do.
 *
 * <pre>
 * report.sql   BEGIN; CREATE OR REPLACE TABLE report AS TABLE staging; INSERT INTO log ...; COMMIT
 * staging.sql  BEGIN; CREATE OR REPLACE TABLE staging AS ...;          INSERT INTO log ...; COMMIT
 * </pre>
 *
 * If there is still none, the night is refused. A wait is never given up.
 */
final class JobSequence {
  /** All jobs share this object, and a barrier changes it. */
  private static final String EVERYTHING = "";

  /** Neighbouring uses of one kind may be in any order, but for those that are exclusive. */
  private enum Use {
    SHARED,
    APPENDING,
    EXCLUSIVE
  }

  private final NightAccess night;
  private final ListMultimap<String, EarlyReads.Wait> waits;

  /**
   * From each job to those that must follow it, with the object on whose account. A negative node
   * joins two groups of jobs, which spares an edge for each pair.
   */
  private final MutableValueGraph<Integer, String> graph = ValueGraphBuilder.directed().build();

  private int joins;

  private JobSequence(NightAccess night, List<EarlyReads.Wait> waits) {
    this.night = night;
    this.waits = Multimaps.index(waits, EarlyReads.Wait::object);
  }

  /** {@code existed} says whether an object was there before the night's first run. */
  static List<Integer> of(
      NightAccess night, List<EarlyReads.Wait> waits, Predicate<String> existed) {
    if (waits.isEmpty()) {
      return night.all();
    }
    var strict = new JobSequence(night, waits);
    strict.keepEveryConflict();
    List<Integer> sequence = strict.sorted();
    if (sequence.size() < night.jobs.size()) {
      var loose = new JobSequence(night, waits);
      loose.keepWhatChangesAnswers(existed);
      sequence = loose.sorted();
      if (sequence.size() < night.jobs.size()) {
        throw loose.refusal(new HashSet<>(sequence));
      }
    }
    return sequence;
  }

  private void keepEveryConflict() {
    night.users.keySet().forEach(object -> keepConflicts(object, usersOf(object)));
    lineUp(EVERYTHING, night.all(), job -> exclusiveIf(night.isBarrier(job)));
    keepTheRest();
  }

  private void keepWhatChangesAnswers(Predicate<String> existed) {
    for (String object : night.users.keySet()) {
      List<Integer> users = usersOf(object);
      byFile(users).forEach(own -> keepConflicts(object, own));
      SetMultimap<Integer, ObjectChange> changes = HashMultimap.create();
      users.forEach(job -> changes.putAll(job, night.changesOf(job, object)));
      keepRows(object, users, changes::get);
      keepExistence(object, users, changes::get);
      keepCreation(object, users, changes::get, existed);
    }
    lineUp(EVERYTHING, night.all(), job -> exclusiveIf(night.stopsOtherFiles(job)));
    byFile(night.all())
        .forEach(own -> lineUp(EVERYTHING, own, job -> exclusiveIf(night.isBarrier(job))));
    keepTheRest();
  }

  private void keepConflicts(String object, List<Integer> users) {
    lineUp(object, users, job -> exclusiveIf(night.changed.get(job).contains(object)));
  }

  /** Appends give the same rows in any order. Who only needs the object to exist does not count. */
  private void keepRows(
      String object, List<Integer> users, Function<Integer, Set<ObjectChange>> changes) {
    Map<Integer, Use> uses = new HashMap<>();
    for (int job : users) {
      Set<ObjectChange> seen = Sets.filter(changes.apply(job), it -> !it.isUnseen());
      boolean queries = night.queries(job, object);
      if (seen.equals(Set.of(ObjectChange.APPENDS)) && !queries) {
        uses.put(job, Use.APPENDING);
      } else if (!seen.isEmpty() || night.overridesOthers(job, object)) {
        uses.put(job, Use.EXCLUSIVE);
      } else if (queries) {
        uses.put(job, Use.SHARED);
      }
    }
    lineUp(
        object,
        users.stream().filter(uses::containsKey).toList(),
        job -> uses.getOrDefault(job, Use.SHARED));
  }

  /** Everybody keeps their side of a job that brings the object about, or ends it. */
  private void keepExistence(
      String object, List<Integer> users, Function<Integer, Set<ObjectChange>> changes) {
    Predicate<Integer> ends =
        job ->
            changes.apply(job).contains(ObjectChange.REMOVES) || night.overridesOthers(job, object);
    Predicate<Integer> begins =
        job ->
            changes.apply(job).contains(ObjectChange.MAKES)
                || changes.apply(job).contains(ObjectChange.CREATES_EMPTY);
    lineUp(
        object,
        users,
        job -> exclusiveIf(ends.test(job) || (ObjectNames.isSchema(object) && begins.test(job))));
    lineUp(
        object,
        users.stream().filter(job -> !changes.apply(job).isEmpty()).toList(),
        job -> exclusiveIf(begins.test(job)));
  }

  /** An IF NOT EXISTS may be needed by the later files that do not repeat it. */
  private void keepCreation(
      String object,
      List<Integer> users,
      Function<Integer, Set<ObjectChange>> changes,
      Predicate<String> existed) {
    Optional<Integer> first = Optional.empty();
    Set<String> declaring = new HashSet<>();
    for (int job : users) {
      if (changes.apply(job).contains(ObjectChange.REMOVES)) {
        first = Optional.empty();
        declaring.clear();
      }
      if (changes.apply(job).contains(ObjectChange.DECLARES)) {
        first = first.or(() -> Optional.of(job));
        declaring.add(night.fileOf(job));
      } else if (first.isPresent()
          && !declaring.contains(night.fileOf(job))
          // One that stands alone waits for nothing, so the cluster need not be asked.
          && (night.jobs.get(first.get()).statements().size() == 1 || !existed.test(object))) {
        graph.putEdgeValue(first.get(), job, object);
      }
    }
  }

  private void keepTheRest() {
    for (int job : night.all()) {
      graph.addNode(job);
      night.guards.get(job).forEach(it -> graph.putEdgeValue(it, job, night.fileOf(job)));
      night.files.needs(job).forEach(it -> graph.putEdgeValue(it, job, "an external file"));
      night.files.follows(job).forEach(it -> graph.putEdgeValue(it, job, "an external file"));
    }
    byFile(night.all())
        .forEach(
            own -> lineUp("system tables", own, it -> exclusiveIf(night.readsSystemTables(it))));
    night.aliases.forEach(this::keepUnlessTurned);
  }

  /** For two Iceberg tables that may be one, which a wait shows them not to be. */
  private void keepUnlessTurned(String object, String alias) {
    for (int writer : night.users.get(object)) {
      for (int other : night.users.get(alias)) {
        int earlier = Math.min(writer, other);
        int later = Math.max(writer, other);
        if (night.changed.get(writer).contains(object)
            && !Iterables.contains(Traverser.forGraph(graph).breadthFirst(later), earlier)) {
          graph.putEdgeValue(earlier, later, object);
        }
      }
    }
  }

  /** A file that waits has only statements that no reader sees, and these go along. */
  private List<Integer> usersOf(String object) {
    Map<String, EarlyReads.Wait> byFile = new HashMap<>();
    waits.get(object).forEach(wait -> byFile.putIfAbsent(night.fileOf(wait.reader()), wait));
    Function<Integer, Long> place =
        job ->
            Optional.ofNullable(byFile.get(night.fileOf(job)))
                .filter(wait -> wait.reader() <= job)
                .map(wait -> 2L * wait.last() + 1)
                .orElse(2L * job);
    List<Integer> users = night.users.get(object);
    return byFile.isEmpty() ? users : users.stream().sorted(Comparator.comparing(place)).toList();
  }

  private Collection<List<Integer>> byFile(List<Integer> jobs) {
    ListMultimap<String, Integer> own = ArrayListMultimap.create();
    jobs.forEach(job -> own.put(night.fileOf(job), job));
    return Multimaps.asMap(own).values();
  }

  private static Use exclusiveIf(boolean condition) {
    return condition ? Use.EXCLUSIVE : Use.SHARED;
  }

  private void lineUp(String object, List<Integer> jobs, Function<Integer, Use> useOf) {
    List<Integer> group = new ArrayList<>();
    Optional<Integer> ahead = Optional.empty();
    Use last = Use.EXCLUSIVE;
    for (int job : jobs) {
      Use use = useOf.apply(job);
      if (!group.isEmpty() && (use != last || use == Use.EXCLUSIVE)) {
        int end = group.size() == 1 ? group.getFirst() : --joins;
        group.stream().filter(it -> it != end).forEach(it -> graph.putEdgeValue(it, end, object));
        ahead = Optional.of(end);
        group.clear();
      }
      ahead.ifPresent(it -> graph.putEdgeValue(it, job, object));
      group.add(job);
      last = use;
    }
  }

  /** As near to the order given as may be. It lacks the jobs that are in a cycle, or behind one. */
  private List<Integer> sorted() {
    List<Integer> sequence = new ArrayList<>();
    Map<Integer, Integer> passed = new HashMap<>();
    Queue<Integer> ready = new PriorityQueue<>();
    graph.nodes().stream().filter(node -> graph.inDegree(node) == 0).forEach(ready::add);
    while (!ready.isEmpty()) {
      int node = ready.remove();
      if (node >= 0) {
        sequence.add(node);
      }
      for (int next : graph.successors(node)) {
        if (passed.merge(next, 1, Integer::sum) == graph.inDegree(next)) {
          ready.add(next);
        }
      }
    }
    return sequence;
  }

  /** An edge between two jobs. */
  private record Link(int later, int earlier, String object) {}

  private List<Link> cycleWithout(Set<Integer> sorted) {
    Predicate<Integer> isStuckJob = node -> node >= 0 && !sorted.contains(node);
    Map<Integer, Link> links = new HashMap<>();
    Set<Integer> path = new LinkedHashSet<>();
    int job = Collections.min(Sets.filter(graph.nodes(), isStuckJob::test));
    while (path.add(job)) {
      for (int node : new TreeSet<>(graph.predecessors(job))) {
        Optional<Integer> earlier =
            (node < 0 ? graph.predecessors(node) : Set.of(node))
                .stream().filter(isStuckJob).min(Comparator.naturalOrder());
        if (earlier.isPresent()) {
          links.put(job, new Link(job, earlier.get(), graph.edgeValue(node, job).orElseThrow()));
          job = earlier.get();
          break;
        }
      }
    }
    int start = job;
    return path.stream().dropWhile(it -> it != start).map(links::get).toList();
  }

  private StowageException refusal(Set<Integer> sorted) {
    List<Link> cycle = cycleWithout(sorted);
    // Only a wait turns two jobs round.
    Link turn = cycle.stream().filter(it -> it.later < it.earlier).findFirst().orElseThrow();
    EarlyReads.Wait wait =
        waits.values().stream()
            .filter(it -> night.fileOf(it.reader()).equals(night.fileOf(turn.later)))
            .max(Comparator.comparing(it -> it.object().equals(turn.object)))
            .orElseThrow();
    Link obstacle =
        cycle.stream()
            .filter(it -> !it.equals(turn))
            .max(
                Comparator.comparing((Link it) -> it.object.equals(EVERYTHING))
                    .thenComparing(it -> !night.fileOf(it.later).equals(night.fileOf(it.earlier))))
            .orElseThrow();
    return new StowageException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "%s reads %s, which %s makes later, but %s. To read the old rows, add --order given; to read the new ones, also name %s before %s"
            .formatted(
                originOf(wait.reader()),
                wait.object(),
                originOf(wait.first()),
                describe(obstacle),
                night.fileOf(wait.last()),
                night.fileOf(wait.reader())));
  }

  private String describe(Link link) {
    return link.object.equals(EVERYTHING)
        ? "no job can pass "
            + originOf(
                IntStream.of(link.later, link.earlier)
                    .filter(night::isBarrier)
                    .findFirst()
                    .orElseThrow())
        : "%s must follow %s, since both use %s"
            .formatted(originOf(link.later), originOf(link.earlier), link.object);
  }

  private String originOf(int job) {
    return night.jobs.get(job).origin();
  }
}
