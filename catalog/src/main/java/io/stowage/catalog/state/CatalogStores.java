package io.stowage.catalog.state;

import io.stowage.catalog.access.AccessControl;
import io.stowage.catalog.audit.AuditRecorder;
import io.stowage.catalog.naming.ObjectDirectory;
import io.stowage.catalog.night.NightRecorder;
import io.stowage.catalog.schema.CatalogObjects;
import io.stowage.catalog.schema.WorkspaceRegistry;
import io.stowage.catalog.table.TableMetadataStore;

/** The parts of the catalog's state that its commands and queries share. */
record CatalogStores(
    CatalogSequence sequence,
    NodeRegistry nodes,
    CatalogObjects objects,
    WorkspaceRegistry workspaces,
    JobRecordStore jobStore,
    StagedFileStore stagedFiles,
    GarbageHintLog garbageHints,
    NightRecorder nights,
    AuditRecorder audit) {
  ObjectDirectory directory() {
    return objects.directory();
  }

  TableMetadataStore tables() {
    return objects.tables();
  }

  AccessControl accessControl() {
    return objects.accessControl();
  }

  UserQuotaChecker quotas() {
    return new UserQuotaChecker(
        directory(), accessControl(), tables(), jobStore, objects.history(), nodes::clusterVersion);
  }
}
