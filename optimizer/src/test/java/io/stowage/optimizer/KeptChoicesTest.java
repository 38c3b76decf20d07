package io.stowage.optimizer;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.notation.PlanPrinter;
import io.stowage.model.plan.LogicalQuery;
import io.stowage.model.table.TableLookup;
import io.stowage.model.table.TableStatistics;
import io.stowage.optimizer.search.KeptSearchChoices;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class KeptChoicesTest {
  private static final Pattern COMPARED_NUMBER = Pattern.compile("(?<=[<=>] )\\d+");

  @Test
  void keptPlansAndReplansEqualFreshOnesWhileLiteralsAndTablesChange() {
    RandomQueryGenerator jobs = RandomQueryGenerator.overSecondLayouts(6);
    Random random = new Random(6);
    KeptSearchChoices kept = new KeptSearchChoices(5_000);
    for (int job = 0; job < Integer.getInteger("jobs", 60); job++) {
      String template = jobs.next(1 + job % 7);
      for (int run = 0; run < 6; run++) {
        String sql =
            COMPARED_NUMBER.matcher(template).replaceAll(_ -> String.valueOf(random.nextInt(4)));
        LogicalQuery query = PlannerTestTables.bind(sql);
        TableLookup tables =
            resized(random.nextInt(4) == 0 ? random.nextDouble() : 1 + random.nextDouble() / 100);
        OptimizerSettings settings =
            OptimizerSettings.DEFAULT.with(run == 5 ? PlannerMode.NAIVE : PlannerMode.AWARE);
        Function<KeptSearchChoices, List<Object>> plans =
            choices -> {
              Optimizer optimizer =
                  new Optimizer(tables, PlannerTestTables.CLUSTER, settings, choices);
              CheckedPlan first = optimizer.plan(query);
              return List.of(
                  PlanPrinter.tree(first.plan()),
                  first.cost(),
                  first.assumptions(),
                  PlanPrinter.tree(optimizer.replan(first.plan(), RuntimeFeedback.NONE)));
            };
        assertThat(plans.apply(kept)).as(sql).isEqualTo(plans.apply(new KeptSearchChoices(0)));
      }
    }
    assertThat(kept.followed()).isGreaterThan(kept.searched() / 3);
  }

  /** The tables, of which about half have grown or shrunk by a factor. */
  private static TableLookup resized(double factor) {
    return name ->
        PlannerTestTables.TABLES
            .find(name)
            .map(
                table -> {
                  TableStatistics old = table.statistics();
                  long rows = name.length() % 2 == 0 ? old.rows() : (long) (factor * old.rows());
                  return table.withStatistics(
                      new TableStatistics(rows, old.largestSliceRows(), old.files(), old.fields()));
                });
  }
}
