package io.stowage.catalog.table;

import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Keeps second layouts and recipes true when the files that they rest on are lost or rewritten. It
 * publishes a version of each table concerned.
 */
public final class DerivedDataKeeper {
  private final TableMetadataStore tables;
  private final IntSupplier clusterVersion;

  DerivedDataKeeper(TableMetadataStore tables, IntSupplier clusterVersion) {
    this.tables = tables;
    this.clusterVersion = clusterVersion;
  }

  /**
   * Empties each second layout that has lost a file for good, so that the rest of its files are
   * deleted and a refresh builds it again.
   *
   * @param mayServe whether a worker serves, or is still expected to come back
   * @param sequence gives the new versions their numbers
   */
  public void emptyLostLayouts(Predicate<WorkerId> mayServe, LongSupplier sequence) {
    List<String> keys = new ArrayList<>(tables.keysWithSecondLayouts(tables.versionSets()));
    if (clusterVersion.getAsInt() >= SoftwareRelease.PRIVATE_LAYOUT_LOSS_VERSION) {
      keys.addAll(tables.keysWithSecondLayouts(tables.privateVersionSets()));
    }
    for (String key : keys) {
      TableVersionSet versionSet = tables.versionsOf(key);
      TableVersion version = versionSet.current().orElseThrow();
      for (SecondLayout layout : version.table().secondLayouts()) {
        if (!versionSet.isHeld(version, layout, mayServe)) {
          long number = sequence.getAsLong();
          TableManifest current = tables.manifest(key).orElseThrow();
          tables.publish(key, SecondLayoutChanges.emptied(current, layout, number), number);
        }
      }
    }
  }

  /** Has the jobs that made the tables with this file run in full the next time. */
  public void endRecipesOf(FileId file, LongSupplier sequence) {
    for (String key : tables.replicas().tablesOf(file).sorted().toList()) {
      tables
          .table(key)
          .flatMap(Table::recipe)
          .flatMap(_ -> tables.manifest(key))
          .filter(
              old ->
                  old.files().stream()
                      .flatMap(DataFile::storedFiles)
                      .anyMatch(own -> own.id().equals(file)))
          .map(
              old ->
                  new TableManifest(
                      old.table().withRecipe(Optional.empty()), old.files(), old.layouts()))
          .ifPresent(next -> tables.publish(key, next, sequence.getAsLong()));
    }
  }

  /** Keeps the stored joins of a table current, which has just got the same rows in other files. */
  public void carryStoredJoinsOver(Table before, Table after, LongSupplier sequence) {
    for (String key : tables.keysWithSecondLayouts(tables.versionSets())) {
      TableVersion version = tables.versionsOf(key).current().orElseThrow();
      List<SecondLayout> layouts =
          version.table().secondLayouts().stream()
              .map(layout -> layout.carriedOver(before, after))
              .toList();
      if (!layouts.equals(version.table().secondLayouts())) {
        TableManifest old = tables.manifest(key).orElseThrow();
        tables.publish(
            key,
            new TableManifest(old.table().withSecondLayouts(layouts), old.files(), old.layouts()),
            sequence.getAsLong());
      }
    }
  }
}
