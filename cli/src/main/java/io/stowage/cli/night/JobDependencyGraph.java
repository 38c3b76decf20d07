package io.stowage.cli.night;

import com.google.common.collect.Sets;
import io.stowage.sql.lexer.IcebergTableReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Derives the dependencies between jobs from the objects that they read and write, so that running
 * them in parallel gives the same result as running them one by one in their {@link JobSequence}.
 * That is the order given, but for the {@link EarlyReads}.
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
   * @param guards the jobs of its file without which it must not remove, rename or edit anything
   * @param turn the jobs of any file that must have ended, however, because this one or they read
   *     system tables
   */
  public record JobWithDependencies(
      ScriptJob job,
      Set<Integer> needs,
      Set<Integer> follows,
      Set<Integer> readers,
      Set<Integer> guards,
      Set<Integer> turn) {
    /** All the jobs that must have ended before it starts. */
    Set<Integer> awaited() {
      return Sets.union(Sets.union(needs, follows), Sets.union(guards, turn));
    }

    /**
     * The jobs without which this one must not run. It would read or write the wrong rows, or
     * change those that another has yet to read, once it is corrected and the night is resumed.
     */
    Set<Integer> prerequisites() {
      return Sets.union(Sets.union(needs, guards), job.destroys() ? follows : readers);
    }
  }

  /** The steps so far that have used one object, by their positions. */
  private static final class ObjectUsers {
    final List<Integer> writers = new ArrayList<>();
    final List<Integer> readers = new ArrayList<>();

    /** The readers from here on have seen the present version. */
    int sinceWrite;

    /** Those from here on have seen rows that it still has. */
    int sinceLoss;

    Stream<Integer> lastWriter() {
      return writers.reversed().stream().limit(1);
    }
  }

  private final NightAccess night;
  private final List<String> notices;
  private final List<Integer> sequence;
  private final List<JobWithDependencies> steps = new ArrayList<>();
  private final Map<Integer, Integer> positions = new HashMap<>();
  private final Map<String, ObjectUsers> users = new HashMap<>();

  /** In each file all jobs read this, and those that read system tables write it. */
  private final Map<String, ObjectUsers> turnsInFiles = new HashMap<>();

  private int lastBarrier = -1;
  private int lastSystemReader = -1;

  private JobDependencyGraph(NightAccess night, List<String> notices, List<Integer> sequence) {
    this.night = night;
    this.notices = notices;
    this.sequence = sequence;
    sequence.forEach(this::add);
  }

  /**
   * Throws if the order of two files is in doubt, or cannot be kept.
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
    Predicate<String> wasThere = existed.or(icebergTables::mayBeReplaced);
    var night = new NightAccess(jobs, cluster, icebergTables);
    var early = new EarlyReads(jobs, night.objects, night.files, order, wasThere);
    List<Integer> sequence = JobSequence.of(night, early.waits(), wasThere);
    early.requireClearOrder();
    return new JobDependencyGraph(night, early.notices(), sequence);
  }

  /** A sentence for each two files of which the later loads what the earlier reads. */
  public List<String> turnedFiles() {
    return notices;
  }

  ScriptObjectUse objects() {
    return night.objects;
  }

  /** All jobs, each after those that it waits for. */
  List<Integer> inOrder() {
    return sequence;
  }

  /** The jobs with their dependencies, in that order. */
  public List<JobWithDependencies> steps() {
    return steps;
  }

  private void add(int job) {
    int position = steps.size();
    positions.put(job, position);
    Set<Integer> needs = positionsOf(night.files.needs(job));
    Set<Integer> readers = positionsOf(night.files.follows(job));
    Set<String> changed = night.changed.get(job);
    boolean destroys = night.jobs.get(job).destroys();
    for (String object : Sets.union(night.read.get(job), changed)) {
      ObjectUsers own = usersOf(object);
      own.lastWriter().forEach(needs::add);
      if (changed.contains(object)) {
        readers.addAll(
            own.readers.subList(destroys ? own.sinceLoss : own.sinceWrite, own.readers.size()));
      }
      for (String alias : night.aliases.get(object)) {
        needs.addAll(usersOf(alias).writers);
        readers.addAll(changed.contains(object) ? usersOf(alias).readers : List.of());
      }
    }
    night.read.get(job).forEach(object -> usersOf(object).readers.add(position));
    for (String object : changed) {
      ObjectUsers own = usersOf(object);
      own.writers.add(position);
      own.sinceWrite = own.readers.size();
      own.sinceLoss = destroys ? own.sinceWrite : own.sinceLoss;
    }
    readers.addAll(since(lastBarrier, night.isBarrier(job)));
    steps.add(
        new JobWithDependencies(
            night.jobs.get(job),
            needs,
            new TreeSet<>(Sets.union(readers, takeTurnInFile(job))),
            readers,
            positionsOf(night.guards.get(job).stream()),
            since(lastSystemReader, night.readsSystemTables(job))));
    lastBarrier = night.isBarrier(job) ? position : lastBarrier;
    lastSystemReader = night.readsSystemTables(job) ? position : lastSystemReader;
  }

  /** The last step that runs alone, and for another such step all that have followed it. */
  private Set<Integer> since(int lastAlone, boolean runsAlone) {
    return IntStream.range(Math.max(lastAlone, 0), runsAlone ? steps.size() : lastAlone + 1)
        .boxed()
        .collect(Collectors.toSet());
  }

  /** What system tables say depends on any job, so their queries keep their place in their file. */
  private Set<Integer> takeTurnInFile(int job) {
    ObjectUsers file = turnsInFiles.computeIfAbsent(night.fileOf(job), _ -> new ObjectUsers());
    Set<Integer> earlier =
        new HashSet<>(night.readsSystemTables(job) ? file.readers : file.writers);
    file.readers.add(steps.size());
    if (night.readsSystemTables(job)) {
      file.writers.add(steps.size());
    }
    return earlier;
  }

  private ObjectUsers usersOf(String object) {
    return users.computeIfAbsent(object, _ -> new ObjectUsers());
  }

  private Set<Integer> positionsOf(Stream<Integer> jobs) {
    return jobs.map(positions::get).collect(Collectors.toCollection(TreeSet::new));
  }
}
