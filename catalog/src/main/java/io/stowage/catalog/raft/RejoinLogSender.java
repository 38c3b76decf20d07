package io.stowage.catalog.raft;

import com.google.common.base.Verify;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileChunkReader;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.util.ProtoUtils;

/**
 * Sends this member's log to a rejoining member that is behind. This is needed when too few members
 * may vote to elect a leader, who would otherwise do it. The messages look like those of a leader
 * in the fence's term, but they commit nothing.
 */
final class RejoinLogSender {
  static final int CHUNK_BYTES = 4 << 20;

  private final RaftServer.Division division;
  private final CatalogRaftGroup group;
  private final int receiver;
  private final long fence;
  private final BooleanSupplier maySend;

  /**
   * Prepares a transfer of the log.
   *
   * @param maySend whether this member may still send. It is checked after reading each chunk and
   *     before sending it.
   */
  RejoinLogSender(
      RaftServer.Division division,
      CatalogRaftGroup group,
      int receiver,
      long fence,
      BooleanSupplier maySend) {
    this.division = division;
    this.group = group;
    this.receiver = receiver;
    this.fence = fence;
    this.maySend = maySend;
  }

  /** Starts an AppendEntries request in the fence's term. */
  static AppendEntriesRequestProto.Builder under(long fence, CatalogRaftGroup group, int receiver) {
    return AppendEntriesRequestProto.newBuilder()
        .setServerRequest(header(group, receiver))
        .setLeaderTerm(fence)
        .setLeaderCommit(-1);
  }

  void sendUpTo(long last) throws IOException {
    for (long next = last + 1; ; ) {
      Optional<TermIndex> previous = entryAt(next - 1);
      if ((next > 0 && previous.isEmpty())
          || (next <= last && division.getRaftLog().getTermIndex(next) == null)) {
        next = sendSnapshot() + 1;
        continue;
      }
      AppendEntriesRequestProto.Builder request =
          under(fence, group, receiver).addAllEntries(entries(next, last));
      previous.ifPresent(entry -> request.setPreviousLog(entry.toProto()));
      require(maySend.getAsBoolean());
      AppendEntriesReplyProto reply =
          division.getRaftServer().getServerRpc().appendEntries(request.build());
      if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
        next += request.getEntriesCount();
        if (next > last) {
          return;
        }
      } else {
        require(
            reply.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY
                && reply.getNextIndex() != next);
        next = reply.getNextIndex();
      }
    }
  }

  private Optional<TermIndex> entryAt(long index) {
    return Optional.ofNullable(index < 0 ? null : division.getRaftLog().getTermIndex(index))
        .or(
            () ->
                Optional.ofNullable(division.getStateMachine().getLatestSnapshot())
                    .map(SnapshotInfo::getTermIndex)
                    .filter(end -> end.getIndex() == index));
  }

  private List<LogEntryProto> entries(long first, long last) throws IOException {
    List<LogEntryProto> entries = new ArrayList<>();
    for (long index = first, bytes = 0; index <= last && bytes < CHUNK_BYTES; index++) {
      entries.add(
          Verify.verifyNotNull(
              division.getRaftLog().get(index), "entry %s has left the log", index));
      bytes += entries.getLast().getSerializedSize();
    }
    return entries;
  }

  private long sendSnapshot() throws IOException {
    SnapshotInfo snapshot = division.getStateMachine().getLatestSnapshot();
    require(snapshot != null);
    FileInfo file = snapshot.getFiles().getFirst();
    Path relative =
        division.getRaftStorage().getStorageDir().getRoot().toPath().relativize(file.getPath());
    var message =
        InstallSnapshotRequestProto.SnapshotChunkProto.newBuilder()
            .setRequestId(UUID.randomUUID().toString())
            .setTermIndex(snapshot.getTermIndex().toProto())
            .setTotalSize(file.getFileSize());
    try (FileChunkReader reader = FileChunkReader.newInstance(file, relative)) {
      for (int index = 0; !message.getDone(); index++) {
        FileChunkProto chunk = reader.readFileChunk(CHUNK_BYTES);
        message
            .setRequestIndex(index)
            .clearFileChunks()
            .addFileChunks(chunk)
            .setDone(chunk.getDone());
        var request =
            InstallSnapshotRequestProto.newBuilder()
                .setServerRequest(header(group, receiver))
                .setLeaderTerm(fence)
                .setSnapshotChunk(message);
        require(maySend.getAsBoolean());
        require(
            division
                .getRaftServer()
                .getServerRpc()
                .installSnapshot(request.build())
                .getServerReply()
                .getSuccess());
      }
    }
    return snapshot.getIndex();
  }

  /**
   * Builds a header without a call id, like those of Ratis's snapshots. If a transfer with a higher
   * call id broke off, the receiver would reject every later leader's snapshot as stale.
   */
  private static RaftRpcRequestProto header(CatalogRaftGroup group, int receiver) {
    var id = ProtoUtils.toRaftGroupIdProtoBuilder(group.id());
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(CatalogRaftGroup.NOBODY.toByteString())
        .setReplyId(group.peer(receiver).toByteString())
        .setRaftGroupId(id)
        .build();
  }

  private static void require(boolean condition) throws IOException {
    if (!condition) {
      throw new IOException("the log transfer was abandoned, because a later term has begun");
    }
  }
}
