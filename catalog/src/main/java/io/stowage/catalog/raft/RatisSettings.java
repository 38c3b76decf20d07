package io.stowage.catalog.raft;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** The settings in which the catalog differs from Ratis's defaults, each with its reason. */
final class RatisSettings {
  static final int MAX_BATCH_BYTES = 16 << 20;

  private RatisSettings() {}

  static RaftProperties forFolder(Path folder) {
    RaftProperties properties = new RaftProperties();
    RaftServerConfigKeys.setStorageDir(properties, List.of(folder.toFile()));
    RaftConfigKeys.Rpc.setType(properties, new RatisTransportAdapter.Type());

    // Members may share their cores with workers, so a short silence must not start an election.
    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, millis(600));
    RaftServerConfigKeys.Rpc.setTimeoutMax(properties, millis(1200));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(properties, millis(150));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, millis(400));
    RaftServerConfigKeys.Rpc.setSleepTime(properties, millis(100));
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, millis(1200));
    // A paused member has forgotten nothing, and may simply go on.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(365, TimeUnit.DAYS));

    // Commands are idempotent by themselves, and their replies are large.
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, millis(1000));
    // On, a member that restarts would know its commit index without a leader; that gain was not
    // measured. It is off because it costs a second sync for each command. Turn it on only if
    // members must apply their logs before they rejoin. journal/rejoin.md describes how they start.
    RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
    // On, a batch that is sent again would not be appended twice; that gain was not measured. It is
    // off because Ratis takes two batches with the same first index for the same batch, which can
    // lose confirmed writes. Turn it on only with a Ratis that tells them apart. See
    // journal/bugs/raft-leads.md.
    RaftServerConfigKeys.Log.setAppendEntriesComposeEnabled(properties, false);
    RaftServerConfigKeys.Log.Appender.setBufferByteLimit(
        properties, SizeInBytes.valueOf(MAX_BATCH_BYTES));
    RaftServerConfigKeys.Log.setWriteBufferSize(
        properties, SizeInBytes.valueOf(MAX_BATCH_BYTES + 8));
    RaftServerConfigKeys.Log.Appender.setSnapshotChunkSizeMax(
        properties, SizeInBytes.valueOf(RejoinLogSender.CHUNK_BYTES));
    RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(4 << 20));

    // Ratis offers a snapshot at every entry, and Snapshots decides. An absent member must not hold
    // back the purge.
    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
    RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, 1);
    // On, a clean stop would leave less log to replay; that gain was not measured. It is off
    // because the state machine decides when to take a snapshot, and a large one takes 3 to 9 s.
    // Turn it on only if replay makes restarts too slow. See journal/publish.md.
    RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(properties, false);
    RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
    RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
    return properties;
  }

  private static TimeDuration millis(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
