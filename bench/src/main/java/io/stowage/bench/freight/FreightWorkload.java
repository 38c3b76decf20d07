package io.stowage.bench.freight;

import io.stowage.bench.workload.Workload;
import io.stowage.bench.workload.WorkloadJob;
import io.stowage.bench.workload.WorkloadTable;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The freight workload. A night consists of rounds, each of which has one job of every template, so
 * the mix of jobs does not depend on the seed. Parameters, sizes and order do.
 *
 * @param scale 1 makes about 20 million rows
 * @param dataSeed decides the tables' rows
 * @param wideValues whether the tables have {@linkplain FreightValues values that pack badly}
 * @param everyday whether the jobs are of the {@linkplain FreightJobTemplate#everyday second set}
 */
public record FreightWorkload(double scale, long dataSeed, boolean wideValues, boolean everyday)
    implements Workload {
  /**
   * Adding this to a template's quantile in each round spreads its job sizes evenly, so that all
   * nights are about equally heavy.
   */
  private static final double GOLDEN_RATIO = (Math.sqrt(5) - 1) / 2;

  private static final Pattern DATE_LITERAL = Pattern.compile("DATE '(.*?)'");

  public FreightWorkload(double scale, long dataSeed) {
    this(scale, dataSeed, false);
  }

  public FreightWorkload(double scale, long dataSeed, boolean wideValues) {
    this(scale, dataSeed, wideValues, false);
  }

  private List<FreightJobTemplate> templates() {
    return everyday ? FreightJobTemplate.everyday() : FreightJobTemplate.all();
  }

  @Override
  public List<WorkloadTable> tables() {
    return new FreightTables(scale, dataSeed, wideValues).all();
  }

  @Override
  public List<WorkloadJob> jobs(String prefix, int count, long seed) {
    Random random = new Random(seed);
    List<FreightJobTemplate> templates = templates();
    double[] firstRarity = random.doubles(templates.size()).toArray();
    List<WorkloadJob> jobs = new ArrayList<>();
    for (int round = 0; jobs.size() < count; round++) {
      for (FreightJobTemplate template : shuffleInDependencyOrder(templates, random)) {
        double rarity = (firstRarity[templates.indexOf(template)] + round * GOLDEN_RATIO) % 1;
        jobs.add(template.instantiate(prefix + round + "_", rarity, random));
      }
    }
    return List.copyOf(jobs.subList(0, count));
  }

  @Override
  public Map<String, String> rowAges() {
    return new FreightTables(scale, dataSeed, wideValues).rowAges();
  }

  @Override
  public WorkloadJob daysEarlier(WorkloadJob job, int days) {
    return job.withQuery(
        DATE_LITERAL
            .matcher(job.query())
            .replaceAll(date -> "DATE '" + LocalDate.parse(date.group(1)).minusDays(days) + "'"));
  }

  /**
   * One job of each template, the same on every night but for its dates.
   *
   * @param age the days of the year that are still to come
   * @param window the days that the jobs look back, or 0 for all
   */
  public List<WorkloadJob> recurringNight(String prefix, int age, int window) {
    Random random = new Random(dataSeed);
    LocalDate to = FreightTables.FIRST_DAY.plusDays(FreightTables.DAYS - age);
    LocalDate from = window == 0 ? FreightTables.FIRST_DAY : to.minusDays(window);
    return shuffleInDependencyOrder(templates(), random).stream()
        .map(template -> template.instantiate(prefix, from, to, random))
        .toList();
  }

  /** A random order in which each template follows those it reads. */
  private static List<FreightJobTemplate> shuffleInDependencyOrder(
      List<FreightJobTemplate> templates, Random random) {
    List<FreightJobTemplate> ordered = new ArrayList<>();
    Set<String> names = new HashSet<>();
    while (ordered.size() < templates.size()) {
      List<FreightJobTemplate> ready =
          templates.stream()
              .filter(
                  template ->
                      !names.contains(template.name()) && names.containsAll(template.inputs()))
              .toList();
      FreightJobTemplate next = ready.get(random.nextInt(ready.size()));
      ordered.add(next);
      names.add(next.name());
    }
    return ordered;
  }
}
