package io.stowage.catalog.schema;

import io.stowage.catalog.job.TableGoals;
import io.stowage.catalog.reply.HistoryEntry;
import io.stowage.catalog.table.TableMetadataStore;
import io.stowage.catalog.table.TableVersion;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.table.Table;
import io.stowage.model.table.View;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;

/**
 * Enters one change of a table into the history: ends its entry, keeps its files, opens the next.
 */
final class TransitionRecorder {
  /** Clocks that differ by no more than this agree. A client's own is seldom closer. */
  private static final long CLOCK_TOLERANCE_MS = 100;

  /**
   * One step of a table, which is dropped where it is empty. Its last attributes are given.
   *
   * @param keepsOldLayout present if the table only gets the same rows in other files
   */
  record Transition(
      long id,
      Optional<TableState> before,
      Optional<TableState> after,
      DroppedTable attributes,
      boolean isPurged,
      Optional<Boolean> keepsOldLayout,
      long job,
      CatalogTime now) {
    long erasedThrough() {
      return Math.max(goalsOf(before).erasedThrough(), goalsOf(after).erasedThrough());
    }

    boolean isErasing() {
      return goalsOf(before).erasing() || erasedThrough() > goalsOf(before).erasedThrough();
    }
  }

  private final TableMetadataStore tables;
  private final HistoryIndex index;
  private final HistoryRetention retention;

  /** See {@link TableHistory#followsOwners}. */
  private final BooleanSupplier followsOwners;

  TransitionRecorder(
      TableMetadataStore tables,
      HistoryIndex index,
      HistoryRetention retention,
      BooleanSupplier followsOwners) {
    this.tables = tables;
    this.index = index;
    this.retention = retention;
    this.followsOwners = followsOwners;
  }

  void record(Transition change) {
    long id = change.id;
    OptionalLong setByHand = change.attributes.definition().history().retentionMillis();
    boolean keeps = !change.isPurged && !setByHand.equals(OptionalLong.of(0));
    if (!keeps && (followsOwners.getAsBoolean() || change.before.isPresent())) {
      retention.purge(id);
    } else if (followsOwners.getAsBoolean()
        ? !retention.isChargedTo(id, change.attributes)
        : change
            .before
            .filter(
                old -> !old.attributes().definition().history().retentionMillis().equals(setByHand))
            .isPresent()) {
      index.keptOf(id).forEach(kept -> retention.recharge(kept, change.attributes));
    }
    if (change.before.isPresent()) {
      recordSuccession(change, change.before.get(), keeps);
    } else if (change.after.isPresent()) {
      index.removeDropped(id);
      open(change, change.after.get().version(), Optional.empty(), Optional.empty(), change.job);
    } else if (index.dropped(id).isPresent()) {
      index.putDropped(id, change.attributes);
      retention.recharge(index.newestKeptOf(id).orElseThrow(), change.attributes);
    }
    endErased(change);
  }

  private void recordSuccession(Transition change, TableState former, boolean keeps) {
    HistoryEntry entry =
        index
            .newestFirst(change.id)
            .findFirst()
            .orElseGet(() -> open(change, former.version(), Optional.empty(), Optional.empty(), 0));
    Optional<TableVersion> next = change.after.map(TableState::version);
    if (next.filter(version -> isSameEntry(version.table(), entry)).isPresent()) {
      index.put(
          entry.withBytes(
              entry.bytes()
                  + tables.keptVersions().growth(Optional.of(former.version()), next.get())));
      holdReplaced(change, former.version(), next.get());
      return;
    }
    if (keeps) {
      keep(entry, former, change);
    } else {
      index.remove(entry);
    }
    next.ifPresent(
        version ->
            open(change, version, Optional.of(entry), Optional.of(former.version()), change.job));
    if (!keeps && followsOwners.getAsBoolean()) {
      index.noteIfForgotten(entry, change.now.latest());
    }
  }

  /**
   * An erasure ends no version whose rows were still in the table when it began, unless the table
   * has those very rows now. So a mistake that is made while it goes on can be undone.
   */
  private void endErased(Transition change) {
    if (!change.isErasing()) {
      return;
    }
    if (followsOwners.getAsBoolean()) {
      Optional<Long> current = change.after.map(table -> table.version().table().dataVersion());
      retention.erase(
          change.id,
          version -> version < change.erasedThrough() || current.equals(Optional.of(version)));
    } else if (change.before.isPresent()) {
      retention.erase(change.id, _ -> true);
    }
  }

  private static boolean isSameEntry(Table table, HistoryEntry entry) {
    return table.dataVersion() == entry.version() && table.name().equals(entry.name());
  }

  private static TableGoals goalsOf(Optional<TableState> table) {
    return table.map(TableState::goals).orElse(TableGoals.NONE);
  }

  private boolean hasRemovedData(TableState former, Transition change) {
    return goalsOf(change.after).columnsDroppedAt() != former.goals().columnsDroppedAt()
        || change
            .after
            .filter(
                next ->
                    change.keepsOldLayout.isPresent()
                        || next.version().onlyAddsTo(former.version()))
            .isEmpty();
  }

  private Optional<CatalogTime> doubtOf(CatalogTime now) {
    return Optional.of(now)
        .filter(
            _ ->
                followsOwners.getAsBoolean()
                    && Math.max(now.latest() - now.millis(), now.millis() - now.earliest())
                        > CLOCK_TOLERANCE_MS);
  }

  /** Its size is worked out from that of the previous version, so a small change costs little. */
  private HistoryEntry open(
      Transition change,
      TableVersion version,
      Optional<HistoryEntry> previousEntry,
      Optional<TableVersion> previous,
      long job) {
    long id = change.id;
    CatalogTime now = change.now;
    Table table = version.table();
    var entry =
        new HistoryEntry(
            index.add(HistoryIndex.Total.LAST_SERIAL, 1),
            id,
            table.name(),
            table.dataVersion(),
            now.millis(),
            job,
            table.statistics().rows(),
            previousEntry.map(HistoryEntry::bytes).orElse(0L)
                + tables.keptVersions().growth(previous, version),
            previousEntry
                .filter(_ -> change.keepsOldLayout.isPresent())
                .map(HistoryEntry::lastRowChange)
                .or(() -> index.takeBackedUpRowChange(id)),
            Optional.empty(),
            doubtOf(now));
    index.put(entry);
    return entry;
  }

  private void keep(HistoryEntry entry, TableState former, Transition change) {
    Optional<TableVersion> next = change.after.map(TableState::version);
    TableVersion kept = former.version();
    if (!change.keepsOldLayout.orElse(true)
        && change.after.orElseThrow().keeperOfBounds().equals(former.keeperOfBounds())) {
      kept = next.orElseThrow();
      holdReplaced(change, former.version(), kept);
    }
    boolean hasErasableData = former.version().hasErasableData(former.goals());
    var uncharged =
        new HistoryEntry.Ending(
            change.now.millis(),
            change.now.latest(),
            0,
            Optional.empty(),
            tables.keptVersions().keep(entry.serial(), kept, next),
            hasErasableData || hasRemovedData(former, change),
            former.goals().columnsDroppedAt(),
            former.keeperOfBounds(),
            Optional.empty(),
            followsOwners.getAsBoolean() && hasErasableData && change.isErasing()
                ? change.erasedThrough()
                : 0,
            doubtOf(change.now),
            followsOwners.getAsBoolean()
                && former
                    .attributes()
                    .definition()
                    .materialization()
                    .filter(View.Materialization::populated)
                    .isPresent());
    ColumnIds columns = former.attributes().definition().columnIds();
    if (followsOwners.getAsBoolean()
        && !columns.equals(change.attributes.definition().columnIds())) {
      index.putColumnIds(entry, columns);
    }
    retention.charge(entry.with(uncharged), change.attributes, next.isEmpty());
    if (next.isEmpty()) {
      index.putDropped(change.id, change.attributes);
    }
  }

  private void holdReplaced(Transition change, TableVersion before, TableVersion after) {
    index
        .newestKeptOf(change.id)
        .ifPresent(
            kept -> {
              long more = tables.keptVersions().holdReplaced(kept.serial(), before, after);
              HistoryEntry holding = kept.with(kept.ending().orElseThrow().holdingMore(more));
              if (followsOwners.getAsBoolean()) {
                retention.charge(holding, change.attributes, false);
              } else {
                index.put(holding);
              }
            });
  }
}
