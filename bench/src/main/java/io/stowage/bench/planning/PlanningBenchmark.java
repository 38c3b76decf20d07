package io.stowage.bench.planning;

import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.table.TableLookup;
import io.stowage.optimizer.CheckedPlan;
import io.stowage.optimizer.Optimizer;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.sql.bind.StatementBinder;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;

/** Times generated jobs of 5 to 60 operators, from SQL text to checked plan. */
public final class PlanningBenchmark {
  private static final int FEWEST_OPERATORS = 5;
  private static final int MANY_OPERATORS = 25;
  private static final int MOST_OPERATORS = 60;
  private static final int WARM_UP_JOBS = 1000;

  private static final List<QueryShapeGenerator.Shape> SHAPES =
      List.of(QueryShapeGenerator.Shape.values());

  private final QueryShapeGenerator shapes;
  private final Random random;
  private final StatementBinder binder;
  private final Optimizer optimizer;

  private record Timing(
      QueryShapeGenerator.Shape shape,
      long operators,
      double millis,
      double bindingMillis,
      boolean exhausted,
      double cost) {}

  private PlanningBenchmark(long seed, int secondLayouts, OptimizerSettings settings) {
    random = new Random(seed);
    shapes = new QueryShapeGenerator(random);
    TableLookup tables = PlanningBenchmarkCatalog.tables(random, secondLayouts);
    binder = new StatementBinder(tables, PlanningBenchmarkCatalog.CLUSTER, Instant.EPOCH);
    optimizer = new Optimizer(tables, PlanningBenchmarkCatalog.CLUSTER, settings);
  }

  /** The report. The warm-up plans other jobs than those that are timed. */
  public static String run(int jobs, long seed, int secondLayouts, OptimizerSettings settings) {
    PlanningBenchmark benchmark = new PlanningBenchmark(seed, secondLayouts, settings);
    benchmark.time(Math.min(jobs, WARM_UP_JOBS));
    List<Timing> timings = benchmark.time(jobs);
    StringBuilder report =
        new StringBuilder(
            "%-14s %6s %9s %9s %9s %12s %10s%n"
                .formatted("", "jobs", "p50 ms", "p99 ms", "max ms", "binding p50", "exhausted"));
    for (QueryShapeGenerator.Shape shape : SHAPES) {
      report.append(
          line(
              shape.name().toLowerCase(Locale.ROOT),
              timings.stream().filter(timing -> timing.shape() == shape).toList()));
    }
    report.append(
        line(
            MANY_OPERATORS + "+ operators",
            timings.stream().filter(timing -> timing.operators() >= MANY_OPERATORS).toList()));
    report.append(line("all", timings));
    double meanLogCost =
        timings.stream().mapToDouble(timing -> Math.log(timing.cost())).average().orElse(0);
    return report
        + "heap limit %d MB; geometric mean of the plans' costs %.4g%n"
            .formatted(Runtime.getRuntime().maxMemory() >> 20, Math.exp(meanLogCost));
  }

  private List<Timing> time(int jobs) {
    List<Timing> timings = new ArrayList<>();
    while (timings.size() < jobs) {
      QueryShapeGenerator.Shape shape = SHAPES.get(timings.size() % SHAPES.size());
      String sql =
          shapes.job(shape, random.nextInt(3) == 0 ? random.nextInt(8, 30) : random.nextInt(1, 10));
      long start = System.nanoTime();
      LogicalQuery query = binder.bind((SqlStatement.Planned) StatementParser.parseOne(sql));
      long bound = System.nanoTime();
      long operators = query.nodes().count();
      if (operators >= FEWEST_OPERATORS && operators <= MOST_OPERATORS) {
        CheckedPlan plan = optimizer.plan(query);
        timings.add(
            new Timing(
                shape,
                operators,
                (System.nanoTime() - start) / 1e6,
                (bound - start) / 1e6,
                plan.budgetExhausted(),
                plan.cost()));
      }
    }
    return timings;
  }

  private static String line(String name, List<Timing> timings) {
    double[] millis = timings.stream().mapToDouble(Timing::millis).sorted().toArray();
    double[] binding = timings.stream().mapToDouble(Timing::bindingMillis).sorted().toArray();
    return "%-14s %6d %9.1f %9.1f %9.1f %12.1f %10d%n"
        .formatted(
            name,
            timings.size(),
            quantile(millis, 0.5),
            quantile(millis, 0.99),
            quantile(millis, 1),
            quantile(binding, 0.5),
            timings.stream().filter(Timing::exhausted).count());
  }

  private static double quantile(double[] sorted, double share) {
    return sorted.length == 0 ? 0 : sorted[(int) Math.ceil(share * sorted.length) - 1];
  }
}
