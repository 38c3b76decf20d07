package io.stowage.cli.night;

import io.stowage.sql.statement.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Which jobs wait for which, so that the night ends as if they had run one by one in the order
 * given. The exception is a job that reads a table which does not exist yet: the later jobs that
 * make that table go before it.
 */
public final class Precedence {
  /**
   * A job, and the earlier steps that it waits for, by their positions.
   *
   * @param needs those that make its input or its target: if one fails, it must not run
   * @param follows those that only read what it is about to change
   */
  public record Step(Job job, Set<Integer> needs, Set<Integer> follows) {}

  private final SequencedSet<Job> unplaced;
  private final Set<String> existing;
  private final List<Step> steps = new ArrayList<>();
  private final Map<String, Integer> lastWriter = new HashMap<>();
  private final Map<String, Set<Integer>> readersSince = new HashMap<>();

  private Precedence(List<Job> jobs, Set<String> existing) {
    this.unplaced = new LinkedHashSet<>(jobs);
    this.existing = existing;
  }

  /** The steps of a night that starts with the {@code existing} tables. */
  public static List<Step> of(List<Job> jobs, Set<String> existing) {
    Precedence order = new Precedence(jobs, existing);
    jobs.forEach(order::place);
    return List.copyOf(order.steps);
  }

  private void place(Job job) {
    if (!unplaced.remove(job)) {
      return;
    }
    for (String table : new TreeSet<>(job.statement().reads())) {
      List<Job> makers = lastWriter.containsKey(table) ? List.of() : makersOf(table);
      if (!makers.isEmpty() && (!existing.contains(table) || createsAnew(makers.getFirst()))) {
        makers.forEach(this::place);
      }
    }
    Set<Integer> needs = new HashSet<>();
    for (String table : job.statement().reads()) {
      Optional.ofNullable(lastWriter.get(table)).ifPresent(needs::add);
      readersSince.computeIfAbsent(table, _ -> new HashSet<>()).add(steps.size());
    }
    Set<Integer> follows = new HashSet<>();
    job.statement()
        .writes()
        .ifPresent(
            table -> {
              Optional.ofNullable(lastWriter.put(table, steps.size())).ifPresent(needs::add);
              Optional.ofNullable(readersSince.remove(table)).ifPresent(follows::addAll);
              follows.remove(steps.size());
            });
    steps.add(new Step(job, needs, follows));
  }

  /**
   * If such a job's table exists, it is from an earlier try at this night, and may be incomplete.
   */
  private static boolean createsAnew(Job job) {
    return (job.statement() instanceof Statement.CreateTable create
            && create.ifExists() == Statement.IfExists.FAIL)
        || (job.statement() instanceof Statement.CreateTableAs as
            && as.ifExists() == Statement.IfExists.FAIL);
  }

  /** The table's writers, short of those that drop it in the end. */
  private List<Job> makersOf(String table) {
    return unplaced.stream()
        .filter(job -> job.statement().writes().equals(Optional.of(table)))
        .toList()
        .reversed()
        .stream()
        .dropWhile(job -> job.statement() instanceof Statement.DropTable)
        .toList()
        .reversed();
  }
}
