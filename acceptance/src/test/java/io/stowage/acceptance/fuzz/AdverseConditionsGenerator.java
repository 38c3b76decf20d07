package io.stowage.acceptance.fuzz;

import io.stowage.acceptance.fuzz.generate.SeededRandom;
import io.stowage.acceptance.fuzz.testbed.FuzzClusterTestbed;
import io.stowage.acceptance.fuzz.testbed.InjectedWorkerCrash;
import io.stowage.acceptance.fuzz.testbed.JobRunConditions;
import io.stowage.coordinator.adaptive.AdaptiveThresholds;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.Value;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.optimizer.PlannerMode;
import io.stowage.optimizer.cost.ExchangeWidthPolicy;
import io.stowage.optimizer.transform.TransformationMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Draws the random conditions that force a running job to adapt: wrong estimates, tiny thresholds,
 * missing replicas and worker crashes.
 */
record AdverseConditionsGenerator(SeededRandom random, FuzzClusterTestbed testbed) {
  JobRunConditions conditions() {
    boolean wrongEstimates = random.percent(50);
    int lossPercent = random.oneOf(0, 0, 0, 20, 100);
    Map<String, TableManifest> pinned = testbed.manifests();
    pinned.replaceAll(
        (_, manifest) ->
            new TableManifest(
                wrongEstimates ? withWrongEstimates(manifest.table()) : manifest.table(),
                withFewerHolders(manifest.files(), lossPercent),
                layoutsWithFewerHolders(manifest, lossPercent)));
    ExchangeWidthPolicy widths =
        new ExchangeWidthPolicy(
            random.oneOf(64, 512, 4096, 4 << 20), random.oneOf(1, 2, 32), random.oneOf(1, 2, 32));
    long budget = random.percent(10) ? random.between(1, 300) : OptimizerSettings.DEFAULT.budget();
    return new JobRunConditions(
        pinned,
        new OptimizerSettings(
            PlannerMode.AWARE,
            true,
            true,
            random.percent(90),
            widths,
            budget,
            TransformationMode.ON,
            Set.of(),
            Set.of()),
        new AdaptiveThresholds(
            random.oneOf(3, 20, 1 << 19),
            256 << 20,
            random.oneOf(1 << 12, 1 << 16, 1 << 30, 1 << 30),
            random.oneOf(1, 2, 64),
            random.percent(15) ? Duration.ZERO : JobRunConditions.NO_TIME_LIMIT,
            Duration.ofNanos(random.oneOf(0, 10_000, 100_000, 100_000_000))),
        Optional.empty());
  }

  Optional<InjectedWorkerCrash> crash() {
    InjectedWorkerCrash crash =
        new InjectedWorkerCrash(
            random.among(testbed.workers()),
            random.between(0, random.oneOf(3, 10, 25)),
            random.among(List.of(InjectedWorkerCrash.Kind.values())));
    return random.percent(4) ? Optional.of(crash) : Optional.empty();
  }

  private Map<String, TableManifest.LayoutFiles> layoutsWithFewerHolders(
      TableManifest manifest, int percent) {
    Map<String, TableManifest.LayoutFiles> layouts = new TreeMap<>(manifest.layouts());
    layouts.replaceAll(
        (_, layout) ->
            new TableManifest.LayoutFiles(
                withFewerHolders(layout.files(), percent), layout.remainder()));
    return layouts;
  }

  private List<DataFile> withFewerHolders(List<DataFile> files, int percent) {
    return files.stream()
        .map(
            file ->
                random.percent(percent)
                    ? file.heldBy(random.some(file.readers(), random.between(1, 2)))
                    : file)
        .toList();
  }

  /**
   * Falsifies the statistics that are only estimates. The counts of rows, NULLs and bytes, and the
   * minimum and maximum of integers, are exact by contract and are left alone.
   */
  private Table withWrongEstimates(Table table) {
    TableStatistics exact = table.statistics();
    List<FieldStatistics> fields =
        exact.fields().stream()
            .map(
                field ->
                    random.percent(60)
                        ? withWrongEstimates(field, exact.rows() - field.nulls())
                        : field)
            .toList();
    return new Table(
        table.name(),
        table.fields(),
        table.layout(),
        table.layoutVersion(),
        table.dataVersion(),
        table.uniqueKeys(),
        new TableStatistics(exact.rows(), exact.largestSliceRows(), exact.files(), fields),
        table.secondLayouts(),
        table.constraints(),
        Optional.empty(),
        table.unordered());
  }

  private FieldStatistics withWrongEstimates(FieldStatistics field, long values) {
    List<List<Value>> wrongEnds = new ArrayList<>(List.of(List.of(Value.NULL, Value.NULL)));
    if (!(field.min() instanceof Value.Whole)) {
      wrongEnds.addAll(
          List.of(List.of(field.min(), field.min()), List.of(field.max(), field.max())));
    }
    List<Value> ends = random.among(wrongEnds);
    boolean inventsHeavy = !field.max().equals(Value.NULL) && random.percent(20);
    return new FieldStatistics(
        field.nulls(),
        field.bytes(),
        random.percent(60) ? values : Math.min(values, 1),
        ends.getFirst(),
        ends.getLast(),
        inventsHeavy ? List.of(new FieldStatistics.HeavyValue(field.max(), values)) : List.of(),
        field.estimated());
  }
}
