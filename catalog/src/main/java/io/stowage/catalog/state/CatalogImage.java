package io.stowage.catalog.state;

import com.google.common.collect.Maps;
import io.stowage.catalog.access.CatalogUser;
import io.stowage.catalog.access.GrantedLocation;
import io.stowage.catalog.access.PoolMembership;
import io.stowage.catalog.access.TableGrant;
import io.stowage.catalog.access.TableOwnership;
import io.stowage.catalog.audit.AuditLog;
import io.stowage.catalog.history.JobHistoryImage;
import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.naming.ObjectDirectory;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.node.RegisteredCoordinator;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.paging.PagedSortedMap;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.schema.ObjectDefinition;
import io.stowage.catalog.schema.TableHistory;
import io.stowage.catalog.schema.Workspace;
import io.stowage.catalog.table.HistoryImage;
import io.stowage.catalog.table.TableVersionSet;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.error.SqlState;
import io.stowage.model.schema.ObjectIds;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A snapshot of the catalog's whole state at one point of the log. It is immutable and cheap to
 * take, so it can be written out while commands continue.
 */
public final class CatalogImage {
  public static final CatalogImage EMPTY =
      new CatalogImage(
          new ImageHeader(
              CatalogOriginState.BLANK,
              1,
              0,
              List.of(),
              0,
              Map.of(),
              NodeRegistry.Image.EMPTY,
              ReplicaTracker.Image.EMPTY,
              List.of(),
              List.of(),
              List.of(),
              List.of(),
              List.of(),
              List.of(),
              List.of()),
          List.of(),
          List.of(),
          JobHistoryImage.EMPTY,
          Map.of(),
          HistoryImage.EMPTY,
          new SchemaImage(
              ObjectDirectory.Image.EMPTY,
              List.of(),
              List.of(),
              new PagedSortedMap(),
              AuditLog.Image.EMPTY));

  private static final JobFailure FORGOTTEN_OUTCOME =
      new JobFailure(
          SqlState.SYSTEM_ERROR,
          "the catalog was restored from a backup that was taken while the job ran");

  /** The parts that are small enough to be encoded in one piece. */
  record ImageHeader(
      CatalogOriginState originState,
      long counter,
      long epoch,
      List<CatalogSequence.SequenceGap> gaps,
      long lastJob,
      Map<Long, Long> privateWrites,
      NodeRegistry.Image nodes,
      ReplicaTracker.Image replicas,
      List<GarbageHintLog.GarbageHint> garbageHints,
      List<CatalogUser> users,
      List<GrantedLocation> locations,
      List<TableOwnership> owners,
      List<TableGrant> grants,
      List<String> expectedNames,
      List<PoolMembership> pools) {
    ImageHeader withGrants(List<TableGrant> others) {
      return with(others, locations);
    }

    ImageHeader with(List<TableGrant> others, List<GrantedLocation> otherLocations) {
      return new ImageHeader(
          originState,
          counter,
          epoch,
          gaps,
          lastJob,
          privateWrites,
          nodes,
          replicas,
          garbageHints,
          users,
          otherLocations,
          owners,
          others,
          expectedNames,
          pools);
    }
  }

  /**
   * The names of all objects, the schemas, views and comments, the sessions' workspaces, the nights
   * and the audit.
   */
  record SchemaImage(
      ObjectDirectory.Image directory,
      List<ObjectDefinition> definitions,
      List<Workspace.WorkspaceImage> workspaces,
      PagedSortedMap nights,
      AuditLog.Image audit) {}

  final ImageHeader head;
  final List<JobRecord> unfinished;
  final List<JobCatalogCommand.StageFiles> stagedFiles;
  final JobHistoryImage history;
  final Map<String, TableVersionSet> lineages;
  final HistoryImage tableHistory;
  final SchemaImage schemas;

  CatalogImage(
      ImageHeader head,
      List<JobRecord> unfinished,
      List<JobCatalogCommand.StageFiles> stagedFiles,
      JobHistoryImage history,
      Map<String, TableVersionSet> versionSets,
      HistoryImage tableHistory,
      SchemaImage schemas) {
    this.tableHistory = tableHistory;
    this.schemas = schemas;
    this.head = head;
    this.unfinished = unfinished;
    this.stagedFiles = stagedFiles;
    this.history = history;
    this.lineages = versionSets;
  }

  /** The directory, with the objects of older cluster versions, whose keys are their names. */
  ObjectDirectory directory() {
    var directory = new ObjectDirectory(schemas.directory());
    Stream.concat(
            Maps.filterValues(lineages, table -> table.current().isPresent()).keySet().stream(),
            schemas.definitions().stream().map(ObjectDefinition::key))
        .filter(key -> !StorageKeys.hasId(key))
        .forEach(key -> directory.put(key, ObjectIds.NONE));
    return directory;
  }

  /**
   * This image as the start of a restored catalog. What happened after it is forgotten but may be
   * on workers' disks, so numbering skips far ahead, every node must register again, and nothing is
   * collected until an operator says so.
   */
  public CatalogImage restoredAt(long now) {
    CatalogState state = new CatalogState(withoutNodes(now));
    state.settleAfterRestore(CatalogTime.exactly(now));
    // Running one again could replace newer output, or publish what has since been cancelled.
    unfinished.stream()
        .map(
            job ->
                new JobCatalogCommand.Abort(
                    job.id(),
                    Optional.of(job.owner()),
                    JobState.FAILED,
                    job.submission().writesOutside()
                        ? FORGOTTEN_OUTCOME.withOutputInDoubt()
                        : FORGOTTEN_OUTCOME,
                    JobMetrics.NONE))
        .forEach(abort -> state.apply(abort, CatalogTime.exactly(now)));
    return state.image();
  }

  private CatalogImage withoutNodes(long now) {
    long skipped =
        CatalogSequence.farBeyond(Math.max(head.counter(), head.originState().forgotten()), now);
    NodeRegistry.Image nodes = head.nodes();
    var absent =
        new NodeRegistry.Image(
            skipped,
            nodes.workers().stream().map(worker -> worker.in(WorkerState.DEAD, now)).toList(),
            nodes.coordinators().stream().map(RegisteredCoordinator::dead).toList(),
            nodes.placement(),
            nodes.clusterVersion(),
            List.of(),
            nodes.lastUnrecordedPublisher(),
            nodes.hasUnboundViews(),
            nodes.placementDue(),
            List.of(),
            nodes.mirrors(),
            nodes.emptied());
    // Forget the revocations: a revoked replica may since have become one of the last.
    var copies =
        new ReplicaTracker.Image(
            true,
            List.of(),
            Map.of(),
            BackupPins.afterRestoring(head.replicas().backups()),
            0,
            head.replicas().upgrade(),
            skipped);
    return new CatalogImage(
        new ImageHeader(
            head.originState().restored(),
            skipped,
            0,
            List.of(),
            Math.max(head.lastJob(), skipped),
            head.privateWrites(),
            absent,
            copies,
            List.of(),
            head.users(),
            head.locations(),
            head.owners(),
            head.grants(),
            head.expectedNames(),
            head.pools()),
        unfinished,
        List.of(),
        history,
        lineages,
        lastRowChanges(),
        schemas);
  }

  /** A backup keeps the files of current versions only, so the history would be of no use in it. */
  CatalogImage withoutTableHistory() {
    return new CatalogImage(
        head, unfinished, stagedFiles, history, lineages, lastRowChanges(), schemas);
  }

  private HistoryImage lastRowChanges() {
    return TableHistory.backupOf(
        tableHistory, Maps.filterValues(lineages, table -> table.current().isPresent()).keySet());
  }

  public void writeTo(OutputStream stream) throws IOException {
    CatalogImageFormat.write(this, stream);
  }

  public static CatalogImage readFrom(InputStream stream) throws IOException {
    return CatalogImageFormat.read(stream);
  }
}
