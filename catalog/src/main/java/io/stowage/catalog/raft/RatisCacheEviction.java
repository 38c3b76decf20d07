package io.stowage.catalog.raft;

import java.lang.reflect.Field;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.util.AwaitToRun;

/**
 * Finds the thread that evicts a log's cache, which must end before the log is closed. Ratis 3.3
 * waits for it while holding a lock that it may need (RATIS-2719).
 */
final class RatisCacheEviction {
  private RatisCacheEviction() {}

  static AwaitToRun of(RaftLog log) {
    try {
      Field eviction = SegmentedRaftLog.class.getDeclaredField("cacheEviction");
      eviction.setAccessible(true);
      return (AwaitToRun) eviction.get(log);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this Ratis evicts its log's cache in another way", e);
    }
  }
}
