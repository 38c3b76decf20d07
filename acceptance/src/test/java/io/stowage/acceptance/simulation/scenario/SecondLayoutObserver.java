package io.stowage.acceptance.simulation.scenario;

import io.stowage.acceptance.simulation.catalog.SimulatedCatalogGroup;
import io.stowage.acceptance.simulation.machine.SimulationEventLoop;
import io.stowage.catalog.job.JobPurpose;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.reply.BeginReply;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.StoredJoin;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TableVersionAssumption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Checks that a job begins only on the versions of second layouts that it was planned for. It also
 * counts reads of layouts, and builds and compactions with the races that they survived, so that a
 * test can tell that these really occur.
 */
final class SecondLayoutObserver {
  private final SimulationEventLoop simulation;
  private final SimulatedCatalogGroup catalog;

  /** By job, the table that it writes, as its latest attempt found it. */
  private final Map<Long, Table> targets = new HashMap<>();

  /** By job, the second layouts that its latest attempt reads. */
  private final Map<Long, List<SecondLayout>> layoutsRead = new HashMap<>();

  SecondLayoutObserver(SimulationEventLoop simulation, SimulatedCatalogGroup catalog) {
    this.simulation = simulation;
    this.catalog = catalog;
  }

  void began(long job, JobReadWriteSet readWriteSet, BeginReply.Begun attempt) {
    attempt.target().ifPresent(table -> targets.put(job, table));
    List<SecondLayout> read = new ArrayList<>();
    for (TableVersionAssumption assumed : readWriteSet.assumptions()) {
      Table input = Objects.requireNonNull(attempt.inputs().get(assumed.table())).table();
      new TreeMap<>(assumed.secondLayouts())
          .forEach(
              (name, version) -> {
                Optional<SecondLayout> layout = input.findSecondLayout(name);
                simulation.check(
                    layout.filter(pinned -> pinned.version() == version).isPresent(),
                    "a plan began on another version of a second layout than it relies on",
                    assumed);
                layout.ifPresent(read::add);
                if (readWriteSet.purpose() == JobPurpose.ORDINARY) {
                  layout
                      .flatMap(SecondLayout::join)
                      .ifPresent(join -> checkCurrent(join, input, attempt));
                }
              });
    }
    layoutsRead.put(job, read);
  }

  private void checkCurrent(StoredJoin stored, Table table, BeginReply.Begun attempt) {
    TableManifest partner = attempt.inputs().get(stored.join().partner());
    simulation.check(
        partner != null
            && partner.table().dataVersion() == stored.partner().dataVersion()
            && table.dataVersion() == stored.own().dataVersion(),
        "a plan began on a stale stored join",
        stored);
  }

  /** A query has delivered its rows. */
  void finished(long job) {
    List<SecondLayout> read = Objects.requireNonNullElse(layoutsRead.remove(job), List.of());
    countIf(!read.isEmpty(), "query read a second layout");
    countIf(read.stream().anyMatch(SecondLayout::isJoin), "query read a stored join");
    countIf(read.stream().anyMatch(SecondLayout::lags), "query read a lagging second layout");
  }

  void published(long job, TableChange change) {
    switch (change) {
      case TableChange.BuildLayout _ -> countChange(job, "second layout built");
      case TableChange.ExtendLayout _ -> countChange(job, "second layout refreshed");
      case TableChange.ChangeRows rows ->
          countIf(!rows.deletions().isEmpty(), "deletion vector written");
      case TableChange.DropLayout _ -> simulation.count("second layout dropped");
      case TableChange.Compact compact when !compact.replaced().isEmpty() ->
          countChange(
              job,
              compact.secondLayout().isEmpty() ? "table compacted" : "second layout compacted");
      default -> {}
    }
  }

  void conflicted(TableChange change) {
    countIf(
        change instanceof TableChange.BuildLayout || change instanceof TableChange.ExtendLayout,
        "build of a second layout lost a race");
    countIf(change instanceof TableChange.ChangeRows, "change of rows lost a race");
    countIf(change instanceof TableChange.Compact, "compaction lost a race");
  }

  private void countChange(long job, String what) {
    Table before = Objects.requireNonNull(targets.get(job));
    simulation.count(what);
    // A transaction may have changed its copy of a table that has been renamed since.
    catalog
        .peek(new CatalogQuery.ReadManifest(before.name()))
        .ifPresent(
            now ->
                countIf(
                    now.table().dataVersion() != before.dataVersion(),
                    what + " while rows were inserted"));
  }

  private void countIf(boolean happened, String what) {
    if (happened) {
      simulation.count(what);
    }
  }
}
