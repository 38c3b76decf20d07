package io.stowage.catalog.raft;

import io.stowage.catalog.disk.DurableFileOperations;
import io.stowage.catalog.rejoin.RaftLogPosition;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks a member's files before Ratis loads them, and removes what a crash has left behind.
 * Afterwards the log continues the snapshot, and every entry in it can be read.
 *
 * <p>Say that the snapshot ends with entry 70 of term 5. A log that ends at 60 is dropped, and so
 * is one whose entry 70 has term 4: it was never committed, and nor was anything after it. A log
 * that starts at 80, or that ends before an entry that this member has applied, has lost entries
 * that the member acknowledged. That is damage, and the log is then left as it is.
 */
final class RaftFolderRecovery {
  private RaftFolderRecovery() {}

  /**
   * Returns the end of the log.
   *
   * @param applied an entry that this member is known to have applied, or 0
   * @throws StowageException with DATA_CORRUPTED if entries have been lost
   */
  static RaftLogPosition recover(Path groupFolder, RaftSnapshotStorage snapshots, long applied)
      throws IOException {
    Path logFolder = Files.createDirectories(logFolder(groupFolder));
    RaftLogPosition snapshot = snapshots.recover();
    List<RaftSegmentFile> segments = RaftSegmentFile.in(logFolder);
    Map<RaftSegmentFile, RaftSegmentFile.Contents> kept = new LinkedHashMap<>();
    RaftLogPosition end = snapshot;
    for (RaftSegmentFile segment : segments) {
      if (segment.last().orElse(Long.MAX_VALUE) <= snapshot.index()) {
        continue;
      }
      RaftSegmentFile.Contents contents = segment.read();
      if (contents.damaged()) {
        throw damage("%s is damaged after byte %d".formatted(segment.path(), contents.bytes()));
      }
      List<RaftLogPosition> entries = contents.entries();
      if (entries.isEmpty() || entries.getLast().index() <= snapshot.index()) {
        continue;
      }
      if (segment.first() > end.index() + 1) {
        throw damage("the entries before %s are missing".formatted(segment.path()));
      }
      if (!continues(end, entries)) {
        break;
      }
      kept.put(segment, contents);
      end = entries.getLast();
    }
    if (applied > Math.max(0, end.index())) {
      throw damage(
          "the log in %s ends at entry %d, but had reached %d"
              .formatted(logFolder, end.index(), applied));
    }

    // From the end, so that a crash leaves no stale segment that seems to continue the snapshot.
    for (RaftSegmentFile segment : segments.reversed()) {
      RaftSegmentFile.Contents contents = kept.get(segment);
      if (contents == null) {
        Files.delete(segment.path());
      } else {
        segment.trimTo(contents);
      }
    }
    // This copy of the list of members has no checksum, and the list never changes.
    Files.deleteIfExists(logFolder.resolve("raft-meta.conf"));
    restoreTermFile(groupFolder, end.term());
    DurableFileOperations.syncTree(groupFolder);
    return end;
  }

  static Path logFolder(Path groupFolder) {
    return groupFolder.resolve("current");
  }

  /** The file in which Ratis keeps its term and vote. */
  static Path termFile(Path groupFolder) {
    return logFolder(groupFolder).resolve("raft-meta");
  }

  private static boolean continues(RaftLogPosition end, List<RaftLogPosition> entries) {
    RaftLogPosition first = entries.getFirst();
    return first.index() > end.index() ? first.term() >= end.term() : entries.contains(end);
  }

  /**
   * Starts the member in the term of its last entry, whatever has become of the term file. In a
   * group, rejoining voids every earlier term and vote anyway, and the promised epochs that it
   * relies on are stored in another file. A lone member has voted only for itself.
   */
  private static void restoreTermFile(Path groupFolder, long term) throws IOException {
    DurableFileOperations.move(
        Files.writeString(groupFolder.resolve("raft-meta.new"), "term=" + term + "\nvotedFor=\n"),
        termFile(groupFolder));
  }

  private static StowageException damage(String what) {
    return new StowageException(SqlState.DATA_CORRUPTED, what);
  }
}
