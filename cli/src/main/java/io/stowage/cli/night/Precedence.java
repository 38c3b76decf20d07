package io.stowage.cli.night;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import io.stowage.sql.statement.Statement;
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
 * Which jobs wait for which, so that the night ends as if they had run one by one in the order
 * given. The exception is a job listed before the one that creates its input: it waits until the
 * night has written that table, unless the writers need the job first. Which tables exist plays no
 * part, so a night takes the same course every time.
 */
public final class Precedence {
  /**
   * A job, and the earlier steps that it waits for, by their positions.
   *
   * @param needs those that make its input or its target: if one fails, it must not run
   * @param follows those that only read what it is about to change
   */
  public record Step(Job job, Set<Integer> needs, Set<Integer> follows) {}

  /** Jobs are known by their places in this list. */
  private final List<Job> jobs;

  private final ListMultimap<String, Integer> readers = ArrayListMultimap.create();
  private final ListMultimap<String, Integer> writers = ArrayListMultimap.create();

  /**
   * For each table that the night creates, the writer that jobs listed before them all wait for.
   */
  private final Map<String, Integer> finishers = new TreeMap<>();

  private Precedence(List<Job> jobs) {
    this.jobs = jobs;
    for (int job = 0; job < jobs.size(); job++) {
      for (String table : statement(job).reads()) {
        readers.put(table, job);
      }
      for (String table : statement(job).writes().stream().toList()) {
        writers.put(table, job);
      }
    }
    for (String table : writers.keySet()) {
      finisherOf(table).ifPresent(finisher -> finishers.put(table, finisher));
    }
  }

  /** The steps of a night, each after those that it waits for. */
  public static List<Step> of(List<Job> jobs) {
    Precedence order = new Precedence(jobs);
    order.breakCircles();
    return order.steps();
  }

  /**
   * The last writer short of final drops, if the first one past leading drops creates the table.
   */
  private Optional<Integer> finisherOf(String table) {
    List<Integer> fillers =
        writers.get(table).stream()
            .filter(job -> !(statement(job) instanceof Statement.DropTable))
            .toList();
    return fillers.stream()
        .findFirst()
        .map(this::statement)
        .filter(
            first ->
                first instanceof Statement.CreateTable || first instanceof Statement.CreateTableAs)
        .map(_ -> fillers.getLast());
  }

  /** A table that is made from its own old rows keeps the order given, which has no circles. */
  private void breakCircles() {
    for (int before = -1; finishers.size() != before; ) {
      before = finishers.size();
      finishers.keySet().removeIf(this::needsAnEarlyReader);
    }
  }

  private boolean needsAnEarlyReader(String table) {
    int firstWriter = writers.get(table).getFirst();
    List<Integer> early = readers.get(table).stream().filter(job -> job <= firstWriter).toList();
    return !early.isEmpty()
        && !Collections.disjoint(
            Sets.newHashSet(awaitedFirst(List.of(finishers.get(table)))), early);
  }

  private List<Step> steps() {
    List<Step> steps = new ArrayList<>();
    Map<Integer, Integer> positions = new HashMap<>();
    for (int job : awaitedFirst(IntStream.range(0, jobs.size()).boxed().toList())) {
      positions.put(job, steps.size());
      steps.add(
          new Step(
              jobs.get(job),
              needs(job).stream().map(positions::get).collect(Collectors.toSet()),
              follows(job).stream().map(positions::get).collect(Collectors.toSet())));
    }
    return steps;
  }

  /** These jobs and all that they wait for. */
  private Iterable<Integer> awaitedFirst(List<Integer> last) {
    return Traverser.<Integer>forGraph(job -> Sets.union(needs(job), follows(job)))
        .depthFirstPostOrder(last);
  }

  private Set<Integer> needs(int job) {
    Set<Integer> needs = new TreeSet<>();
    statement(job).reads().forEach(table -> source(job, table).ifPresent(needs::add));
    statement(job).writes().flatMap(table -> writerBefore(job, table)).ifPresent(needs::add);
    return needs;
  }

  private Set<Integer> follows(int job) {
    Set<Integer> follows = new TreeSet<>();
    for (String table : statement(job).writes().stream().toList()) {
      Optional<Integer> overwritten = writerBefore(job, table);
      readers.get(table).stream()
          .filter(reader -> reader != job && source(reader, table).equals(overwritten))
          .forEach(follows::add);
    }
    return follows;
  }

  /** The writer whose work a job reads. None if it reads the table as the night found it. */
  private Optional<Integer> source(int job, String table) {
    return writerBefore(job, table).or(() -> Optional.ofNullable(finishers.get(table)));
  }

  private Optional<Integer> writerBefore(int job, String table) {
    int found = Collections.binarySearch(writers.get(table), job);
    int earlier = found < 0 ? -found - 1 : found;
    return earlier == 0 ? Optional.empty() : Optional.of(writers.get(table).get(earlier - 1));
  }

  private Statement statement(int job) {
    return jobs.get(job).statement();
  }
}
