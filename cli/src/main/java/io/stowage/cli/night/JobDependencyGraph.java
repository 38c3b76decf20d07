package io.stowage.cli.night;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import io.stowage.sql.statement.SqlStatement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Derives the dependencies between jobs from the tables that they read and write, so that running
 * them in parallel gives the same result as running them one by one in the order given.
 *
 * <p>The exception is a job that is listed before the job that creates its input. It waits until
 * that table has been written, unless the table's writers themselves depend on it. For example,
 * given {@code CREATE TABLE b AS SELECT * FROM a} and then {@code CREATE TABLE a AS ...}, the
 * second runs first. Which tables already exist plays no part, so the order is the same in every
 * run.
 */
public final class JobDependencyGraph {
  /**
   * A job, and the positions of the earlier jobs that it waits for.
   *
   * @param needs the jobs that write its input or its target: if one fails, this job must not run
   * @param follows the jobs that only read a table that this job changes
   */
  public record JobWithDependencies(ScriptJob job, Set<Integer> needs, Set<Integer> follows) {}

  /** Jobs are identified by their positions in this list. */
  private final List<ScriptJob> jobs;

  private final ScriptObjectUse objects;

  private final ExternalFileOrder files;

  private final ListMultimap<String, Integer> readers = ArrayListMultimap.create();
  private final ListMultimap<String, Integer> writers = ArrayListMultimap.create();

  /**
   * For each table that the jobs create, the writer that a reader waits for if it is listed before
   * all writers.
   */
  private final Map<String, Integer> finalWriters = new TreeMap<>();

  private JobDependencyGraph(List<ScriptJob> jobs, Multimap<String, String> storedViews) {
    this.objects = new ScriptObjectUse(jobs, storedViews);
    this.jobs = jobs;
    this.files = new ExternalFileOrder(jobs);
    for (int job = 0; job < jobs.size(); job++) {
      for (String table : objects.readBy(statement(job))) {
        readers.put(table, job);
      }
      for (String table : objects.changedBy(statement(job))) {
        writers.put(table, job);
      }
    }
    for (String table : writers.keySet()) {
      finalWriterOf(table).ifPresent(finisher -> finalWriters.put(table, finisher));
    }
  }

  /** Returns the jobs with their dependencies, in topological order. */
  public static List<JobWithDependencies> of(List<ScriptJob> jobs) {
    return of(jobs, ImmutableMultimap.of());
  }

  /** Likewise, on a cluster whose views name these tables and views. */
  public static List<JobWithDependencies> of(
      List<ScriptJob> jobs, Multimap<String, String> storedViews) {
    JobDependencyGraph order = new JobDependencyGraph(jobs, storedViews);
    order.breakCycles();
    return order.steps();
  }

  /**
   * Returns the table's last writer other than a DROP, provided that its first such writer creates
   * it.
   */
  private Optional<Integer> finalWriterOf(String table) {
    List<Integer> fillers =
        writers.get(table).stream()
            .filter(job -> !(statement(job) instanceof SqlStatement.DropTable))
            .toList();
    return fillers.stream()
        .findFirst()
        .map(this::statement)
        .filter(
            first ->
                first instanceof SqlStatement.CreateTable
                    || first instanceof SqlStatement.CreateTableAs
                    || first instanceof SqlStatement.CreateView)
        .map(_ -> fillers.getLast());
  }

  /** A table that is made from its own old rows is read in the order given, which has no cycles. */
  private void breakCycles() {
    for (int before = -1; finalWriters.size() != before; ) {
      before = finalWriters.size();
      finalWriters.keySet().removeIf(this::needsAnEarlyReader);
    }
  }

  private boolean needsAnEarlyReader(String table) {
    int firstWriter = writers.get(table).getFirst();
    List<Integer> early = readers.get(table).stream().filter(job -> job <= firstWriter).toList();
    return !early.isEmpty()
        && !Collections.disjoint(
            Sets.newHashSet(topologicalOrder(List.of(finalWriters.get(table)))), early);
  }

  private List<JobWithDependencies> steps() {
    List<JobWithDependencies> steps = new ArrayList<>();
    Map<Integer, Integer> positions = new HashMap<>();
    for (int job : topologicalOrder(IntStream.range(0, jobs.size()).boxed().toList())) {
      positions.put(job, steps.size());
      steps.add(
          new JobWithDependencies(
              jobs.get(job),
              needs(job).stream().map(positions::get).collect(Collectors.toSet()),
              follows(job).stream().map(positions::get).collect(Collectors.toSet())));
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
    objects.readBy(statement(job)).forEach(table -> source(job, table).ifPresent(needs::add));
    objects
        .changedBy(statement(job))
        .forEach(table -> writerBefore(job, table).ifPresent(needs::add));
    files.needs(job).forEach(needs::add);
    return needs;
  }

  private Set<Integer> follows(int job) {
    Set<Integer> follows = new TreeSet<>();
    for (String table : objects.changedBy(statement(job))) {
      Optional<Integer> overwritten = writerBefore(job, table);
      readers.get(table).stream()
          .filter(reader -> reader != job && source(reader, table).equals(overwritten))
          .forEach(follows::add);
    }
    files.follows(job).forEach(follows::add);
    return follows;
  }

  /**
   * The writer whose output a job reads. It is empty if the job reads the table as it was before
   * the run.
   */
  private Optional<Integer> source(int job, String table) {
    return writerBefore(job, table).or(() -> Optional.ofNullable(finalWriters.get(table)));
  }

  private Optional<Integer> writerBefore(int job, String table) {
    int found = Collections.binarySearch(writers.get(table), job);
    int earlier = found < 0 ? -found - 1 : found;
    return earlier == 0 ? Optional.empty() : Optional.of(writers.get(table).get(earlier - 1));
  }

  private SqlStatement statement(int job) {
    return jobs.get(job).statement();
  }
}
