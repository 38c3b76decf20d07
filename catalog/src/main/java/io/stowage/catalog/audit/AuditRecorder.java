package io.stowage.catalog.audit;

import com.google.common.collect.Maps;
import io.stowage.catalog.auditrecord.AuditRecord;
import io.stowage.catalog.auditrecord.AuditRecord.Access;
import io.stowage.catalog.auditrecord.AuditRecord.Action;
import io.stowage.catalog.job.JobAttempt;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.KeptResult;
import io.stowage.catalog.job.KeyHolder;
import io.stowage.catalog.job.Publication;
import io.stowage.catalog.job.SourceObject;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.naming.StorageKeys;
import io.stowage.catalog.schema.Namespace;
import io.stowage.catalog.schema.ReceiptWriter;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.access.AccessCommand;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.schema.ObjectIds;
import io.stowage.model.schema.PastTableName;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntSupplier;

/**
 * Writes the audit, within the very commands that let rows leave or change. So a record costs no
 * round trip, and is as durable as what it records.
 *
 * <pre>
 * Begin                           the tables that it pins, and the views and files that it reads
 * Commit, a schema command        what it changes
 * StartPublishing                 the URL
 * FindKeyHolder, ClaimKey         the sources of the kept rows that it hands out
 * an access command, PinBackup    itself
 * </pre>
 *
 * The system's own jobs give no row to anybody, and are left out.
 */
public record AuditRecorder(AuditLog log, IntSupplier clusterVersion) {
  public void noteBegun(JobRecord job, JobReadWriteSet plan, Namespace names, CatalogTime now) {
    Map<String, Access> reads = new LinkedHashMap<>();
    for (JobAttempt.PinnedInput input : job.inputs()) {
      String name = StorageKeys.nameOf(input.table());
      reads.put(name, read(name, input.id(), input.dataVersion()));
    }
    new TreeMap<>(plan.views())
        .forEach(
            (view, version) ->
                reads.putIfAbsent(
                    view, new Access(Action.READ, view, names.idOf(view), version, "definition")));
    plan.unpinned().forEach(name -> reads.putIfAbsent(name, new Access(Action.READ, name, "")));
    append(job, List.copyOf(reads.values()), now);
  }

  private static Access read(String name, long id, long version) {
    return new Access(
        Action.READ,
        PastTableName.tableOf(name),
        id,
        version,
        PastTableName.parse(name).map(past -> "as of " + past.point()).orElse(""));
  }

  /**
   * Call it just before a change is published. It throws if that must not be.
   *
   * @return what to run once it is
   */
  public Runnable prepareForCommit(
      JobRecord job,
      String table,
      TableChange change,
      long version,
      Namespace names,
      CatalogTime now) {
    if (table.equals(Privilege.AUDIT) && change instanceof TableChange.Append append) {
      return log.prepareToArchive(append);
    }
    return prepareForWrites(
        job,
        new ReceiptWriter(names).changedBy(job, table, change),
        version,
        AuditDetails.of(change),
        names,
        now);
  }

  /** Likewise for a command that the catalog executes itself. */
  public Runnable prepareForCommand(
      JobRecord job, SchemaCommand command, Namespace names, CatalogTime now) {
    if (!isRecorded(job.submission().principal())) {
      return () -> {};
    }
    List<Access> reads =
        command.reads().map(source -> read(source, names.idOf(source), 0)).stream().toList();
    Runnable noteWrites =
        prepareForWrites(
            job,
            new ReceiptWriter(names).changedBy(job, command),
            0,
            AuditDetails.of(command),
            names,
            now);
    return () -> {
      append(job, reads, now);
      noteWrites.run();
    };
  }

  /** An object that is dropped has its id only before, and a new one only afterwards. */
  private Runnable prepareForWrites(
      JobRecord job,
      Collection<String> changed,
      long version,
      String detail,
      Namespace names,
      CatalogTime now) {
    Map<String, Long> before = Maps.toMap(changed, names::idOf);
    return () -> {
      List<Access> writes = new ArrayList<>();
      before.forEach(
          (name, old) -> {
            long id = names.idOf(name);
            writes.add(
                new Access(Action.WRITE, name, id == ObjectIds.NONE ? old : id, version, detail));
          });
      append(job, writes, now);
    };
  }

  public void noteExport(JobRecord job, Publication publication, CatalogTime now) {
    append(job, List.of(new Access(Action.WRITE, publication.url(), "export")), now);
  }

  public void noteRights(JobRecord job, AccessCommand command, CatalogTime now) {
    append(job, AuditDetails.of(command), now);
  }

  /** Notes that the kept rows of a key's holder are handed out again. */
  public void noteRepeat(UserIdentity user, KeyHolder holder, Namespace names, CatalogTime now) {
    JobRecord job = holder.job();
    List<Access> reads = new ArrayList<>();
    for (KeptResult result : holder.replies().results()) {
      for (SourceObject source : result.sources()) {
        // The first read has the name of an object that has been dropped since.
        String name = source.isAudit() ? Privilege.AUDIT : names.nameOfId(source.id()).orElse("");
        long id = source.isAudit() ? ObjectIds.NONE : source.id();
        reads.add(new Access(Action.READ, name, id, source.version(), "repeat"));
      }
      result.outsideSources().forEach(url -> reads.add(new Access(Action.READ, url, "repeat")));
    }
    append(user, job, reads.stream().distinct().toList(), now);
  }

  /** For the commands of those who hold the cluster's secrets, and so act as its admin. */
  public void noteBackup(String name, String detail, CatalogTime now) {
    if (isRecorded(UserIdentity.ADMIN)) {
      List<Access> all = List.of(new Access(Action.BACKUP, name, detail));
      append(new AuditRecord(0, now.millis(), UserIdentity.ADMIN, 0, 0, "", "", all), now);
    }
  }

  private void append(JobRecord job, List<Access> accesses, CatalogTime now) {
    append(job.submission().principal(), job, accesses, now);
  }

  private void append(UserIdentity user, JobRecord job, List<Access> accesses, CatalogTime now) {
    if (!accesses.isEmpty() && isRecorded(user)) {
      JobSubmission sent = job.submission();
      append(
          new AuditRecord(
              0,
              now.millis(),
              user,
              job.id(),
              sent.transaction().orElse(0L),
              JobSubmission.prefix(sent.text(), JobSubmission.SHOWN_CHARS),
              sent.queryTag(),
              accesses),
          now);
    }
  }

  private void append(AuditRecord record, CatalogTime now) {
    if (clusterVersion.getAsInt() >= SoftwareRelease.AGREED_EXPIRY_VERSION) {
      log.append(record, now);
    } else {
      log.appendByItsOwnTime(record, now);
    }
  }

  private boolean isRecorded(UserIdentity user) {
    return clusterVersion.getAsInt() >= SoftwareRelease.AUDIT_VERSION
        && !user.equals(UserIdentity.SYSTEM);
  }
}
