package io.stowage.catalog.raft;

import io.stowage.catalog.disk.DurableFileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Stream;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.util.SizeInBytes;

/**
 * Repairs the file in which Ratis keeps its term and vote. If Ratis fails to write that file, as on
 * a full disk, it still renames the empty file over the previous one.
 *
 * <p>The log can be kept. In a group, rejoining voids every earlier term and vote anyway, and the
 * promised epochs that it relies on are stored in another file. A lone member has voted only for
 * itself, but it can elect itself before it has rejoined. So the term is restored as the highest in
 * the log or the snapshot, and no later entry gets a lower one.
 */
final class RaftTermFileRepair {
  private RaftTermFileRepair() {}

  /** Does nothing unless the file exists and is empty. Call it before Ratis starts. */
  static void restoreIfEmpty(Path groupFolder, RaftSnapshotStorage snapshots) throws IOException {
    Path logFolder = groupFolder.resolve("current");
    Path file = logFolder.resolve("raft-meta");
    if (Files.exists(file) && Files.size(file) == 0) {
      long term = Math.max(highestTermInLog(logFolder), snapshots.termOnDisk());
      Path restored = groupFolder.resolve("raft-meta.new");
      DurableFileOperations.move(
          Files.writeString(restored, "term=" + term + "\nvotedFor=\n"), file);
    }
  }

  private static long highestTermInLog(Path logFolder) throws IOException {
    LongAccumulator highest = new LongAccumulator(Math::max, 0);
    try (Stream<Path> files = Files.list(logFolder)) {
      for (LogSegmentPath segment :
          files.map(LogSegmentPath::matchLogSegment).filter(Objects::nonNull).toList()) {
        LogSegment.readSegmentFile(
            segment.getPath().toFile(),
            segment.getStartEnd(),
            SizeInBytes.valueOf(RatisSettings.MAX_BATCH_BYTES),
            RaftServerConfigKeys.Log.CorruptionPolicy.WARN_AND_RETURN,
            null,
            entry -> highest.accumulate(entry.getTerm()));
      }
    }
    return highest.get();
  }
}
