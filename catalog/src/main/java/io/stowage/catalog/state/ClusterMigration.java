package io.stowage.catalog.state;

import io.stowage.catalog.replay.TrackingByName;
import io.stowage.catalog.schema.CatalogObjects;
import io.stowage.catalog.schema.IdMigration;
import io.stowage.catalog.schema.KeptColumnIdsMigration;
import io.stowage.catalog.schema.WorkspaceRegistry;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.table.View;

/**
 * Takes the catalog's state from one cluster version to a later one, within one command. The steps
 * of a released version are replayed from stored logs, so they must never change.
 */
record ClusterMigration(
    NodeRegistry nodes,
    AttemptRegistry attempts,
    JobEnder ender,
    WorkspaceRegistry workspaces,
    ReplicaTracker replicas,
    CatalogObjects objects,
    CatalogTime now) {

  /** Returns the version that is then in force, which never falls. */
  int to(int target) {
    int stored = nodes.clusterVersion();
    nodes.raiseClusterVersion(target);
    if (stored < 5 && target >= 5) {
      toVersion5();
    }
    if (stored < 6 && target >= 6) {
      toVersion6();
    }
    if (stored < 7 && target >= 7) {
      toVersion7();
    }
    if (stored < 6 && target >= 7) {
      objects.definitions().setDialects(View.Dialect.UP_TO_VERSION_5);
    }
    if (stored < 8 && target >= 8) {
      toVersion8(stored);
    }
    if (stored < 9 && target >= 9) {
      toVersion9(stored);
    }
    return nodes.clusterVersion();
  }

  private void toVersion5() {
    nodes.startRecordingPublications(ender.lastOutsideWriter());
    TrackingByName.startTrackingAncestors(workspaces, objects);
    replicas.startPinningBackups();
  }

  private void toVersion6() {
    replicas.keepFilesForUpgrade(objects.directory().image().lastId(), 0);
    nodes.setUnboundViews(true);
    nodes.askForPlacement();
    objects.tables().assumeGoals();
    attempts.pinByIds(IdMigration.apply(objects, workspaces));
    objects.history().begin(now);
  }

  private void toVersion7() {
    objects.history().chargeToOwners();
    objects.history().noteUnrecordedNames(now);
    new KeptColumnIdsMigration(objects).apply();
    replicas.keepFilesForUpgrade(objects.directory().image().lastId(), 0);
    nodes.setUnboundViews(true);
  }

  private void toVersion8(int stored) {
    replicas.keepFilesForUpgrade(objects.directory().image().lastId(), stored);
    nodes.setUnboundViews(true);
  }

  private void toVersion9(int stored) {
    objects.history().dateAllObjects();
    replicas.keepFilesForUpgrade(objects.directory().image().lastId(), stored);
    nodes.setUnboundViews(true);
  }
}
