package io.stowage.catalog.state;

import io.stowage.catalog.access.Grant;
import io.stowage.catalog.access.Rights;
import io.stowage.catalog.access.User;
import io.stowage.catalog.history.HistoryImage;
import io.stowage.catalog.job.Job;
import io.stowage.catalog.node.Coordinator;
import io.stowage.catalog.node.WorkerState;
import io.stowage.catalog.table.Lineage;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;

/**
 * A snapshot of the catalog's whole state at one point of the log. It is immutable and cheap to
 * take, so it can be written out while commands continue.
 */
public final class CatalogImage {
  public static final CatalogImage EMPTY =
      new CatalogImage(
          new Head(
              Charter.BLANK,
              1,
              0,
              Roster.Image.EMPTY,
              CopyRules.Image.EMPTY,
              List.of(),
              List.of(),
              List.of(),
              List.of()),
          List.of(),
          HistoryImage.EMPTY,
          Map.of());

  /**
   * A restored catalog continues its sequence from the time in milliseconds times this factor. No
   * catalog issues numbers that fast, so none is reused.
   */
  private static final long NUMBERS_PER_MS = 1000;

  /** The parts that are small enough to be encoded in one piece. */
  record Head(
      Charter charter,
      long counter,
      long lastJob,
      Roster.Image roster,
      CopyRules.Image copies,
      List<Losses.Loss> losses,
      List<User> users,
      List<Rights.Ownership> owners,
      List<Grant> grants) {}

  final Head head;
  final List<Job> unfinished;
  final HistoryImage history;
  final Map<String, Lineage> lineages;

  CatalogImage(
      Head head, List<Job> unfinished, HistoryImage history, Map<String, Lineage> lineages) {
    this.head = head;
    this.unfinished = unfinished;
    this.history = history;
    this.lineages = lineages;
  }

  /**
   * This image as the start of a restored catalog. What happened after it is forgotten but may be
   * on workers' disks, so numbering skips far ahead, every node must register again, and nothing is
   * collected until an operator says so.
   */
  public CatalogImage restoredAt(long now) {
    long skipped = Math.max(head.counter(), now * NUMBERS_PER_MS) + 1;
    Roster.Image roster = head.roster();
    var absent =
        new Roster.Image(
            skipped,
            roster.workers().stream().map(worker -> worker.in(WorkerState.DEAD, now)).toList(),
            roster.coordinators().stream().map(Coordinator::dead).toList(),
            roster.placement(),
            roster.clusterVersion());
    // Forget the revocations: a revoked replica may since have become one of the last.
    var copies = new CopyRules.Image(true, List.of(), Map.of());
    return new CatalogImage(
        new Head(
            head.charter().restored(),
            skipped,
            Math.max(head.lastJob(), skipped),
            absent,
            copies,
            List.of(),
            head.users(),
            head.owners(),
            head.grants()),
        unfinished,
        history,
        lineages);
  }

  public void writeTo(OutputStream stream) throws IOException {
    ImageFormat.write(this, stream);
  }

  public static CatalogImage readFrom(InputStream stream) throws IOException {
    return ImageFormat.read(stream);
  }
}
