package io.stowage.coordinator.advice;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.stowage.catalog.job.JobAttempt;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.LayoutUsage;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableLookup;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Recorded jobs that differ only in their constants, and in the names of tables that each reads
 * once, such as that night's outputs. The advisor plans one of them in place of all.
 */
record RecurringJob(List<JobRecord> runs) {
  private static final Pattern CONSTANT = Pattern.compile("'[^']*+'|\\d++");

  static List<RecurringJob> group(List<JobRecord> jobs) {
    Map<String, List<JobRecord>> byText =
        jobs.stream()
            .collect(
                Collectors.groupingBy(
                    job -> CONSTANT.matcher(job.submission().text()).replaceAll(""),
                    TreeMap::new,
                    Collectors.toList()));
    return byText.values().stream().flatMap(RecurringJob::splitByLastingInputs).toList();
  }

  /** The same statement over {@code t1} and over {@code t2} is two jobs, if each recurs. */
  private static Stream<RecurringJob> splitByLastingInputs(List<JobRecord> alike) {
    Multiset<String> reads = HashMultiset.create();
    alike.forEach(job -> reads.addAll(inputsOf(job)));
    return alike.stream()
        .collect(
            Collectors.groupingBy(
                job -> inputsOf(job).stream().filter(table -> reads.count(table) > 1).toList(),
                LinkedHashMap::new,
                Collectors.toList()))
        .values()
        .stream()
        .map(RecurringJob::new);
  }

  static List<String> inputsOf(JobRecord job) {
    return job.inputs().stream().map(JobAttempt.PinnedInput::table).sorted().toList();
  }

  /**
   * The run of middle size among those that can be planned again: their inputs still exist, and the
   * history has their whole text and needs no parameters.
   */
  Optional<JobRecord> typicalRun(Set<String> existingTables) {
    List<JobRecord> usable =
        runs.stream()
            .filter(
                job -> !job.submission().abridged() && existingTables.containsAll(inputsOf(job)))
            .sorted(Comparator.comparingLong(job -> job.metrics().naiveBytes()))
            .toList();
    return usable.stream().skip(usable.size() / 2).findFirst();
  }

  long runsThatRead(String table) {
    return runs.stream().filter(job -> inputsOf(job).contains(table)).count();
  }

  /** Leaves out runs that read an earlier table of this name, which no ALTER TABLE could help. */
  long runsThatReadThisVersion(Table table) {
    return runs.stream()
        .filter(
            job ->
                job.inputs().stream()
                    .anyMatch(
                        input ->
                            input.table().equals(table.name())
                                && input.dataVersion() >= table.layoutVersion()))
        .count();
  }

  /** The runs that read all of these tables with the rows that they have now. */
  long runsThatReadTheseRows(List<Table> tables) {
    return runs.stream()
        .filter(job -> tables.stream().allMatch(table -> hasRead(job, table)))
        .count();
  }

  private static boolean hasRead(JobRecord job, Table table) {
    return job.inputs().stream()
        .anyMatch(
            input ->
                input.table().equals(table.name()) && input.dataVersion() == table.dataVersion());
  }

  /** A measure of its size that does not depend on the layouts that it ran with. */
  long naiveBytes() {
    return runs.stream().mapToLong(job -> job.metrics().naiveBytes()).sum();
  }

  /**
   * What a run shuffled on average, over the runs that had the tables' present layouts and read
   * exactly these second layouts.
   */
  OptionalDouble meanShuffledBytes(TableLookup tables, Set<String> secondLayouts) {
    return runs.stream()
        .filter(job -> secondLayoutsReadBy(job).equals(secondLayouts))
        .filter(job -> job.inputs().stream().noneMatch(input -> wasLaidOutAgain(input, tables)))
        .mapToLong(job -> job.metrics().counters().shuffledBytes())
        .average();
  }

  /** Layout versions and data versions come from one rising sequence. */
  private static boolean wasLaidOutAgain(JobAttempt.PinnedInput input, TableLookup tables) {
    return tables
        .find(input.table())
        .filter(now -> now.layoutVersion() > input.dataVersion())
        .isPresent();
  }

  private static Set<String> secondLayoutsReadBy(JobRecord job) {
    return job.metrics().layoutUsage().orElse(LayoutUsage.NONE).reads().stream()
        .map(read -> SecondLayout.storedName(read.table(), read.layout()))
        .collect(Collectors.toSet());
  }
}
