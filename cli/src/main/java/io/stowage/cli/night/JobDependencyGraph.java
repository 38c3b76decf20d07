package io.stowage.cli.night;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.lexer.IcebergTableReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Derives the dependencies between jobs from the objects that they read and write, so that running
 * them in parallel gives the same result as running them one by one in the order given.
 *
 * <p>The exception is for files in no particular order. Given {@code CREATE TABLE b AS SELECT *
 * FROM a} in one file and {@code CREATE TABLE a AS ...} in a later one, the second runs first. Such
 * an <em>early read</em> waits until the table has been filled, unless its own file writes that
 * table too, or the table's writers depend on it.
 *
 * <p>A job whose effect is not fully known is a <em>barrier</em>, which no other job passes.
 */
public final class JobDependencyGraph {
  /**
   * A job, and the positions of the earlier jobs that it waits for.
   *
   * @param needs the jobs that write its input or its target
   * @param follows the jobs that only read what this job changes, or that see it in system tables
   * @param readers those of the first kind
   * @param turn the jobs of any file that must have ended, however, because this one or they read
   *     system tables
   */
  public record JobWithDependencies(
      ScriptJob job,
      Set<Integer> needs,
      Set<Integer> follows,
      Set<Integer> readers,
      Set<Integer> turn) {
    /** All the jobs that must have ended before it starts. */
    Set<Integer> awaited() {
      return Sets.union(Sets.union(needs, follows), turn);
    }

    /**
     * The jobs without which this one must not run. It would read or write the wrong rows, or
     * change those that another has yet to read, once it is corrected and the night is resumed.
     */
    Set<Integer> prerequisites() {
      return Sets.union(needs, job.destroys() ? follows : readers);
    }
  }

  private record Read(int job, String object) {}

  /** Jobs are identified by their positions in this list. */
  private final List<ScriptJob> jobs;

  private final ScriptObjectUse objects;
  private final ExternalFileOrder files;
  private final List<Set<String>> read = new ArrayList<>();
  private final List<Set<String>> changed = new ArrayList<>();
  private final ListMultimap<String, Integer> readers = ArrayListMultimap.create();
  private final ListMultimap<String, Integer> writers = ArrayListMultimap.create();
  private final Set<Integer> systemReaders = new TreeSet<>();
  private final NavigableSet<Integer> barriers = new TreeSet<>();
  private final FileOrder order;
  private final Predicate<String> existed;

  /** For each job, the earlier ones that may write or read its Iceberg tables by other names. */
  private final ListMultimap<Integer, Integer> aliasWriters = ArrayListMultimap.create();

  private final ListMultimap<Integer, Integer> aliasReaders = ArrayListMultimap.create();

  /** For each early read, the later job that it waits for. */
  private final Map<Read, Integer> awaited = new LinkedHashMap<>();

  private JobDependencyGraph(
      List<ScriptJob> jobs,
      ClusterNames cluster,
      IcebergIdentities icebergTables,
      FileOrder order,
      Predicate<String> existed) {
    this.order = order;
    this.existed = existed;
    this.jobs = jobs;
    this.objects = new ScriptObjectUse(jobs, cluster, icebergTables);
    this.files =
        new ExternalFileOrder(
            jobs,
            job -> objects.viewTextsOf(jobs.get(job), objects.readBy(job), objects.changedBy(job)));
    for (int job = 0; job < jobs.size(); job++) {
      read.add(objects.readBy(job));
      changed.add(objects.changedBy(job));
      noteUseOfSettings(job);
      if (read.get(job).stream().anyMatch(ScriptObjectUse::mayBeSystemTable)
          || jobs.get(job).statements().stream().anyMatch(ScriptJob::queriesCatalogs)) {
        systemReaders.add(job);
      }
      for (String object : read.get(job)) {
        readers.put(object, job);
      }
      for (String object : changed.get(job)) {
        writers.put(object, job);
      }
    }
    if (order != FileOrder.GIVEN) {
      new TreeSet<>(writers.keySet()).forEach(this::noteEarlyReads);
    }
  }

  /**
   * Throws if the order of two files is in doubt.
   *
   * @param existed whether an object was there before the night's first run
   */
  public static JobDependencyGraph of(
      List<ScriptJob> jobs,
      ClusterNames cluster,
      Function<IcebergTableReference, IcebergIdentities.Identity> identityOf,
      FileOrder order,
      Predicate<String> existed) {
    IcebergIdentities icebergTables = new IcebergIdentities(jobs, identityOf);
    var graph =
        new JobDependencyGraph(
            jobs, cluster, icebergTables, order, existed.or(icebergTables::mayBeReplaced));
    graph.breakCycles();
    icebergTables.possibleAliases().forEach(graph::keepOrderGiven);
    IntStream.range(0, jobs.size())
        .filter(job -> !graph.objects.isFullyKnown(job))
        .forEach(graph.barriers::add);
    graph.awaited.forEach(graph::requireClearOrder);
    return graph;
  }

  /** A sentence for each two files that do not run in the order given. */
  public List<String> turnedFiles() {
    Map<List<String>, String> sentences = new LinkedHashMap<>();
    awaited.forEach(
        (early, filler) ->
            sentences.putIfAbsent(
                List.of(fileOf(early.job()), fileOf(filler)),
                "%s waits for the later %s, because it reads %s"
                    .formatted(
                        jobs.get(early.job()).origin(),
                        jobs.get(filler).origin(),
                        early.object())));
    return List.copyOf(sentences.values());
  }

  ScriptObjectUse objects() {
    return objects;
  }

  /** All jobs, each after those that it waits for. */
  Iterable<Integer> inOrder() {
    return topologicalOrder(IntStream.range(0, jobs.size()).boxed().toList());
  }

  /** A SET within a transaction holds for the rest of its file only if the transaction commits. */
  private void noteUseOfSettings(int job) {
    String settings = "the settings of " + jobs.get(job).file();
    if (writers.containsKey(settings)) {
      read.get(job).add(settings);
    }
    if (jobs.get(job).statements().stream().anyMatch(JobFileParser::changesSession)) {
      changed.get(job).add(settings);
    }
  }

  private void noteEarlyReads(String object) {
    List<Integer> all = writers.get(object);
    Set<String> writingFiles = all.stream().map(this::fileOf).collect(Collectors.toSet());
    List<Integer> early =
        readers.get(object).stream()
            .filter(reader -> reader < all.getFirst() && !writingFiles.contains(fileOf(reader)))
            .filter(reader -> objects.queriedBy(reader).contains(object))
            .toList();
    TableLoad load = loadOf(object);
    if (early.isEmpty()
        || (order == FileOrder.UNSTATED
            && existed.test(object)
            && load.beginsByEditingIfExists())) {
      return;
    }
    for (int reader : early) {
      load.lastFillerFor(reader).ifPresent(last -> awaited.put(new Read(reader, object), last));
    }
  }

  private TableLoad loadOf(String object) {
    return new TableLoad(object, writers.get(object), jobs, objects);
  }

  /** The reader may be saving the old rows, or waiting for the new. A wrong guess loses either. */
  private void requireClearOrder(Read early, int filler) {
    String start =
        "%s reads %s, which %s "
            .formatted(
                jobs.get(early.job()).origin(),
                early.object(),
                jobs.get(writers.get(early.object()).getFirst()).origin());
    String choice = ". To read the old rows, add --order given; to read the new ones, ";
    Integer barrier = barriers.ceiling(early.job());
    if (barrier != null && barrier <= filler) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          start
              + "makes later, but no job can pass "
              + jobs.get(barrier).origin()
              + choice
              + "name the second file first");
    }
    boolean drops = loadOf(early.object()).beginsWithDrop();
    if (order == FileOrder.UNSTATED
        && (drops || (existed.test(early.object()) && maySave(early.job())))) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          start
              + (drops ? "drops and a later statement creates" : "loads later")
              + choice
              + "add --order dependencies");
    }
  }

  /** Whether a job's file appends or exports what the job reads, perhaps by way of other tables. */
  private boolean maySave(int reader) {
    Set<Integer> reached = new TreeSet<>(Set.of(reader));
    for (int job = reader + 1; job < jobs.size() && fileOf(job).equals(fileOf(reader)); job++) {
      if (!Collections.disjoint(reached, needs(job))) {
        reached.add(job);
      }
    }
    return reached.stream().map(jobs::get).anyMatch(ScriptJob::appendsOrExports);
  }

  /** An early read that cannot wait keeps the order given, which has no cycles. */
  private void breakCycles() {
    for (int before = -1; awaited.size() != before; ) {
      before = awaited.size();
      awaited.entrySet().removeIf(early -> cannotWait(early.getKey(), early.getValue()));
    }
  }

  /**
   * Orders the writers of an object with those who use one that may be the same, unless an early
   * read has turned the two round.
   */
  private void keepOrderGiven(String object, String alias) {
    for (int writer : writers.get(object)) {
      for (int other : Iterables.concat(readers.get(alias), writers.get(alias))) {
        int earlier = Math.min(writer, other);
        int later = Math.max(writer, other);
        if (!Iterables.contains(topologicalOrder(List.of(earlier)), later)) {
          (earlier == writer || changed.get(earlier).contains(alias) ? aliasWriters : aliasReaders)
              .put(later, earlier);
        }
      }
    }
  }

  private boolean cannotWait(Read early, int filler) {
    return Iterables.contains(topologicalOrder(List.of(filler)), early.job())
        || isMadeFromItsOldRows(early.object(), filler);
  }

  /** Then the night only changes a table that exists, and earlier readers mean its old rows. */
  private boolean isMadeFromItsOldRows(String object, int filler) {
    int firstWriter = writers.get(object).getFirst();
    return Iterables.any(
        Traverser.<Integer>forGraph(this::needs).breadthFirst(filler),
        job -> job <= firstWriter && objects.queriesBeforeWriting(job, object));
  }

  /** The jobs with their dependencies, in topological order. */
  public List<JobWithDependencies> steps() {
    List<JobWithDependencies> steps = new ArrayList<>();
    Map<Integer, Integer> positions = new HashMap<>();
    int lastSystemReader = -1;
    for (int job : inOrder()) {
      positions.put(job, steps.size());
      // A reader of system tables runs alone. This follows the final order, so it adds no cycle.
      int end = systemReaders.contains(job) ? steps.size() : lastSystemReader + 1;
      Set<Integer> turn =
          IntStream.range(Math.max(lastSystemReader, 0), end).boxed().collect(Collectors.toSet());
      if (systemReaders.contains(job)) {
        lastSystemReader = steps.size();
      }
      steps.add(
          new JobWithDependencies(
              jobs.get(job),
              needs(job).stream().map(positions::get).collect(Collectors.toSet()),
              follows(job).stream().map(positions::get).collect(Collectors.toSet()),
              earlierReaders(job).stream().map(positions::get).collect(Collectors.toSet()),
              turn));
    }
    return steps;
  }

  /** Returns these jobs and all their dependencies, with each job after those that it waits for. */
  private Iterable<Integer> topologicalOrder(List<Integer> last) {
    return Traverser.<Integer>forGraph(job -> Sets.union(needs(job), follows(job)))
        .depthFirstPostOrder(last);
  }

  private Set<Integer> needs(int job) {
    Set<Integer> needs = new TreeSet<>();
    read.get(job).forEach(object -> source(job, object).ifPresent(needs::add));
    changed.get(job).forEach(object -> writerBefore(job, object).ifPresent(needs::add));
    files.needs(job).forEach(needs::add);
    needs.addAll(aliasWriters.get(job));
    return needs;
  }

  private Set<Integer> earlierReaders(int job) {
    Set<Integer> follows = new TreeSet<>();
    for (String object : changed.get(job)) {
      int oldest = oldestVersionEndedBy(job, object);
      for (int reader : readers.get(object)) {
        int version = source(reader, object).orElse(-1);
        if (reader != job && oldest <= version && version < job) {
          follows.add(reader);
        }
      }
    }
    files.follows(job).forEach(follows::add);
    follows.addAll(aliasReaders.get(job));
    Optional<Integer> barrier = Optional.ofNullable(barriers.lower(job));
    barrier.ifPresent(follows::add);
    if (barriers.contains(job)) {
      IntStream.range(barrier.orElse(0), job).forEach(follows::add);
    }
    return follows;
  }

  private Set<Integer> follows(int job) {
    Set<Integer> follows = earlierReaders(job);
    // What system tables say depends on any job, so their queries keep their place in their file.
    (systemReaders.contains(job) ? IntStream.range(0, job).boxed() : systemReaders.stream())
        .filter(other -> other < job && fileOf(other).equals(fileOf(job)))
        .forEach(follows::add);
    return follows;
  }

  /**
   * A version is named by its writer, and the one from before the night is -1. A job that destroys
   * takes away also the rows of the earlier versions that were only added to.
   */
  private int oldestVersionEndedBy(int job, String object) {
    int version = writerBefore(job, object).orElse(-1);
    while (version >= 0 && jobs.get(job).destroys() && !jobs.get(version).destroys()) {
      version = writerBefore(version, object).orElse(-1);
    }
    return version;
  }

  /**
   * The writer whose output a job reads. It is empty if the job reads the object as it was before
   * the run.
   */
  private Optional<Integer> source(int job, String object) {
    return writerBefore(job, object)
        .or(() -> Optional.ofNullable(awaited.get(new Read(job, object))));
  }

  private Optional<Integer> writerBefore(int job, String object) {
    int found = Collections.binarySearch(writers.get(object), job);
    int earlier = found < 0 ? -found - 1 : found;
    return earlier == 0 ? Optional.empty() : Optional.of(writers.get(object).get(earlier - 1));
  }

  private String fileOf(int job) {
    return jobs.get(job).file();
  }
}
