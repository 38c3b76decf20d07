package io.stowage.acceptance.fuzz;

import io.stowage.acceptance.fuzz.generate.Dice;
import io.stowage.acceptance.fuzz.testbed.Conditions;
import io.stowage.acceptance.fuzz.testbed.Crash;
import io.stowage.acceptance.fuzz.testbed.Testbed;
import io.stowage.coordinator.run.Limits;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.Manifest;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.Value;
import io.stowage.optimizer.Planner;
import io.stowage.optimizer.Settings;
import io.stowage.optimizer.cost.Widths;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Draws the random conditions that force a running job to adapt: wrong estimates, tiny thresholds,
 * missing replicas and worker crashes.
 */
record Adversity(Dice dice, Testbed testbed) {
  Conditions conditions() {
    boolean lies = dice.percent(50);
    int lossPercent = dice.oneOf(0, 0, 0, 20, 100);
    Map<String, Manifest> pinned = testbed.manifests();
    pinned.replaceAll(
        (_, manifest) ->
            new Manifest(
                lies ? misjudged(manifest.table()) : manifest.table(),
                manifest.files().stream()
                    .map(file -> dice.percent(lossPercent) ? withFewerHolders(file) : file)
                    .toList()));
    Widths widths = new Widths(dice.oneOf(64, 512, 4096, 4 << 20), dice.oneOf(1, 2, 32));
    long budget = dice.percent(10) ? dice.between(1, 300) : Settings.DEFAULT.budget();
    return new Conditions(
        pinned,
        new Settings(Planner.AWARE, true, dice.percent(90), widths, budget),
        new Limits(
            dice.oneOf(3, 20, 1 << 19),
            256 << 20,
            dice.oneOf(1 << 12, 1 << 16, 1 << 30, 1 << 30),
            dice.oneOf(1, 2, 64),
            dice.percent(15) ? Duration.ZERO : Conditions.NO_TIME_LIMIT),
        Optional.empty());
  }

  Optional<Crash> crash() {
    Crash crash =
        new Crash(
            dice.among(testbed.workers()),
            dice.between(0, dice.oneOf(3, 10, 25)),
            dice.among(List.of(Crash.Kind.values())));
    return dice.percent(4) ? Optional.of(crash) : Optional.empty();
  }

  private DataFile withFewerHolders(DataFile file) {
    return file.heldBy(dice.some(file.holders(), dice.between(1, 2)));
  }

  /**
   * Falsifies the statistics that are only estimates. The counts of rows, NULLs and bytes, and the
   * minimum and maximum of integers, are exact by contract and are left alone.
   */
  private Table misjudged(Table table) {
    TableStatistics exact = table.statistics();
    List<FieldStatistics> fields =
        exact.fields().stream()
            .map(field -> dice.percent(60) ? misjudged(field, exact.rows() - field.nulls()) : field)
            .toList();
    return new Table(
        table.name(),
        table.fields(),
        table.layout(),
        table.layoutVersion(),
        table.dataVersion(),
        table.uniqueKeys(),
        new TableStatistics(exact.rows(), exact.largestSliceRows(), exact.files(), fields));
  }

  private FieldStatistics misjudged(FieldStatistics field, long values) {
    List<List<Value>> wrongEnds = new ArrayList<>(List.of(List.of(Value.NULL, Value.NULL)));
    if (!(field.min() instanceof Value.Whole)) {
      wrongEnds.addAll(
          List.of(List.of(field.min(), field.min()), List.of(field.max(), field.max())));
    }
    List<Value> ends = dice.among(wrongEnds);
    boolean inventsHeavy = !field.max().equals(Value.NULL) && dice.percent(20);
    return new FieldStatistics(
        field.nulls(),
        field.bytes(),
        dice.percent(60) ? values : Math.min(values, 1),
        ends.getFirst(),
        ends.getLast(),
        inventsHeavy ? List.of(new FieldStatistics.HeavyValue(field.max(), values)) : List.of());
  }
}
