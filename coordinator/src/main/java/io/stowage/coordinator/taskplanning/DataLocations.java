package io.stowage.coordinator.taskplanning;

import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.coordinator.external.ExternalTable;
import io.stowage.model.external.ExternalFile;
import io.stowage.model.layout.ColocationGroup;
import io.stowage.model.plan.Scan;
import io.stowage.model.stage.TaskOutput;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.WorkerId;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;

/** The current locations of an attempt's input files and task outputs. */
public interface DataLocations {
  ClusterTopology topology();

  /** The group that the job runs in. */
  ColocationGroup group();

  /**
   * Stands for the job's user, if the job may run on a mirror of its group. One that changes an
   * existing table must write at home.
   */
  OptionalLong mirrorAffinity();

  /** How many slices that group has. */
  default int slices() {
    return group().width(topology().placement().slices());
  }

  Collection<TableManifest> manifests();

  TableManifest manifest(String table);

  /** The files that a scan reads, described as a table of their own. */
  default TableManifest manifestOf(Scan scan) {
    return manifest(scan.table()).part(scan.part());
  }

  /** A scan, in terms of the table that {@link #manifestOf} describes. */
  default Scan asStored(Scan scan) {
    return scan.asStored(manifest(scan.table()).table());
  }

  /** A table whose manifest says that it {@linkplain Table#isExternal is external}. */
  ExternalTable external(String table);

  /** As {@link ExternalTable#files}, but computed once. */
  List<ExternalFile> externalFiles(Scan scan);

  /** Whether a worker is up, has not failed during this attempt, and is not being avoided. */
  boolean isUsable(WorkerId worker);

  /** Whether a worker is usable, and neither silent nor cordoned. */
  boolean takesTasks(WorkerId worker);

  /**
   * Whether a worker is usable, and has an undamaged replica of the file and of its deletion
   * vector.
   */
  boolean holds(WorkerId worker, DataFile file);

  /** The workers that may have a replica of the file. {@link #holds} says which of them serve. */
  List<WorkerId> holdersOf(DataFile file);

  /** The outputs of a finished stage, one for each of its tasks. */
  List<TaskOutput> taskOutputs(int stageId);
}
