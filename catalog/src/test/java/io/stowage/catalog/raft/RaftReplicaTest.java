package io.stowage.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import io.stowage.catalog.disk.CatalogImageFile;
import io.stowage.catalog.rejoin.RaftLogPosition;
import io.stowage.catalog.rejoin.RejoinStatus;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.catalog.state.CatalogImage;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcTransport;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.MD5FileUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real Ratis member of a group of three, to which the test plays the leader. */
@Timeout(120)
class RaftReplicaTest {
  private static final CatalogRaftGroup GROUP =
      new CatalogRaftGroup(
          new UUID(0, 2), Stream.of(1, 2, 3).map(NodeAddress::loopback).toList(), 0);

  private final RpcTransport transport = new RpcTransport(ClusterSecrets.generate());
  private final Path root;
  private final Path folder;
  private RaftReplica replica;

  RaftReplicaTest(@TempDir Path root) throws IOException {
    this.root = root;
    folder = root.resolve(GROUP.cluster().toString());
    replica = start();
  }

  @AfterEach
  void stop() throws IOException {
    replica.close();
    transport.close();
  }

  @Test
  void entriesThatAReceivedSnapshotContradictsAreDropped() throws IOException {
    append(1, 0, 0, 9);
    install(2, 5, image());
    assertThat(replica.logEnd()).isEqualTo(new RaftLogPosition(2, 5));

    append(2, 2, 6, 7);
    assertThat(names("current", "log_")).containsExactly("log_inprogress_6");
  }

  @Test
  void aLogThatAgreesWithAReceivedSnapshotGoesOn() throws IOException {
    append(1, 0, 0, 9);
    install(1, 5, image());
    append(1, 1, 10, 11);
    restart();
    assertThat(replica.logEnd()).isEqualTo(new RaftLogPosition(1, 11));
  }

  @Test
  void aNewLeadersEntriesAreWrittenEvenIfTheyArriveDuringAStalledSync() throws Exception {
    var disk = new CompletableFuture<Void>();
    String hook = "SegmentedRaftLogWorker.runWorker";
    CodeInjectionForTesting.put(
        hook,
        (_, _, _) -> {
          if (Thread.currentThread().getName().contains(GROUP.id().toString())) {
            disk.join();
          }
          return true;
        });
    try {
      restart();
      FutureTask<Boolean> first = appendUntilBlocked(1, 3);
      FutureTask<Boolean> second = appendUntilBlocked(2, 1);
      disk.complete(null);
      assertThat(first.get() && second.get()).isTrue();
    } finally {
      disk.complete(null);
      CodeInjectionForTesting.remove(hook);
    }
    assertThat(replica.logEnd()).isEqualTo(new RaftLogPosition(2, 1));
  }

  @Test
  void aLogClosesWhileItsCacheIsDueForEviction() throws Exception {
    // Each term has a segment of its own, and the cache is meant for six.
    for (int term = 1; term <= 9; term++) {
      append(term, term - 1, term - 1, term - 1);
    }
    Field division = RaftReplica.class.getDeclaredField("division");
    division.setAccessible(true);
    var log = (RaftLogBase) ((RaftServer.Division) division.get(replica)).getRaftLog();
    Field field = RaftLogBase.class.getDeclaredField("lock");
    field.setAccessible(true);
    var lock = (ReentrantReadWriteLock) field.get(log);
    var closing =
        new FutureTask<>(
            () -> {
              replica.close();
              return true;
            });
    try (var _ = log.readLock()) {
      Thread.ofPlatform().daemon().start(closing);
      while (!lock.hasQueuedThreads()) {
        Thread.sleep(10);
      }
      RatisCacheEviction.of(log).signal();
      Thread.sleep(200);
    }
    assertThat(closing.get(1, TimeUnit.MINUTES)).isTrue();
  }

  @Test
  void aDamagedSnapshotReplacesNothing() throws IOException {
    append(1, 0, 0, 3);
    byte[] damaged = image();
    damaged[damaged.length / 2] ^= 1;
    assertThatThrownBy(() -> install(1, 5, damaged)).hasMessageContaining("is damaged");
    assertThat(replica.isAlive()).isTrue();
    assertThat(replica.logEnd()).isEqualTo(new RaftLogPosition(1, 3));

    install(1, 5, image());
    append(1, 1, 6, 6);
  }

  @Test
  void aLogThatEndsBeforeTheSnapshotIsDroppedAtTheStart() throws IOException {
    append(1, 0, 0, 3);
    replica.close();
    Files.write(folder.resolve("sm/snapshot.1_5"), image());
    restart();
    append(1, 1, 6, 7);
    assertThat(names("current", "log_")).containsExactly("log_inprogress_6");
  }

  @Test
  void aLogThatContradictsTheSnapshotIsDroppedAtTheStart() throws IOException {
    append(1, 0, 0, 9);
    replica.close();
    Files.write(folder.resolve("sm/snapshot.2_5"), image());
    restart();
    assertThat(replica.logEnd()).isEqualTo(new RaftLogPosition(2, 5));
    assertThat(names("current", "log_")).isEmpty();
  }

  @Test
  void aKillBetweenTheRenamesOfAnInstallationKeepsTheOldSnapshot() throws IOException {
    install(1, 5, image());
    append(1, 1, 6, 7);
    replica.close();
    Files.move(folder.resolve("sm"), folder.resolve("sm.tmp20270105-110000_000"));
    restart();
    assertThat(replica.logEnd()).isEqualTo(new RaftLogPosition(1, 7));
  }

  @Test
  void aMissingTermFileIsRestored() throws IOException {
    append(3, 0, 0, 2);
    replica.close();
    Files.delete(folder.resolve("current/raft-meta"));
    restart();
    assertThat(replica.term()).isEqualTo(3);
    assertThat(replica.logEnd()).isEqualTo(new RaftLogPosition(3, 2));
  }

  @Test
  void aFlippedBitIsDamageEvenInTheLastEntry() throws IOException {
    append(1, 0, 0, 9);
    byte[] damaged = changeSegment(bytes -> bytes[placeOf(9, bytes)] ^= 1);
    assertRefusesToStart();
    assertThat(folder.resolve("current/log_inprogress_0")).hasBinaryContent(damaged);
  }

  /** After a power cut, later sectors of an unsynced write may be there without earlier ones. */
  @Test
  void aHoleInEntriesThatWereNeverAppliedIsAnInterruptedWrite() throws IOException {
    append(1, 0, 0, 9);
    changeSegment(bytes -> zeroSectorIn(7, bytes));
    restart();
    assertThat(replica.logEnd()).isEqualTo(new RaftLogPosition(1, 6));
    append(1, 1, 7, 8);
  }

  @Test
  void aHoleInAppliedEntriesIsDamage() throws IOException {
    append(1, 0, 0, 9);
    send(
        RejoinLogSender.under(1, GROUP, 0)
            .setPreviousLog(TermIndex.valueOf(1, 9).toProto())
            .setLeaderCommit(9));
    changeSegment(bytes -> zeroSectorIn(7, bytes));
    assertRefusesToStart();
  }

  @Test
  void aSnapshotThatContradictsAppliedEntriesReplacesNothing() throws IOException {
    append(1, 0, 0, 9);
    send(
        RejoinLogSender.under(1, GROUP, 0)
            .setPreviousLog(TermIndex.valueOf(1, 9).toProto())
            .setLeaderCommit(9));
    restart();
    assertThatThrownBy(() -> install(2, 5, image())).hasMessageContaining("gone back in time");
    restart();
    assertThat(replica.logEnd()).isEqualTo(new RaftLogPosition(1, 9));
  }

  @Test
  void aDeposedLeadersOtherEntriesStopNothing() throws IOException {
    append(1, 0, 0, 9);
    send(
        RejoinLogSender.under(3, GROUP, 0)
            .setPreviousLog(TermIndex.valueOf(1, 9).toProto())
            .setLeaderCommit(9));
    restart();
    replica.fence(4);
    var late = RejoinLogSender.under(2, GROUP, 0).setPreviousLog(TermIndex.valueOf(2, 9).toProto());
    replica.gate().onAppendEntries(ByteBuffer.wrap(late.build().toByteArray()));
    assertThat(replica.isAlive()).isTrue();
  }

  @Test
  void aReadThatFailsCutsNothingOff() throws IOException {
    append(1, 0, 0, 3);
    append(2, 1, 4, 5);
    replica.close();
    Path segment = folder.resolve("current/log_inprogress_4");
    Path away = Files.move(segment, folder.resolve("away"));
    Files.createSymbolicLink(segment, folder.resolve("nowhere"));
    assertThatThrownBy(this::start)
        .isInstanceOfSatisfying(
            StowageException.class, e -> assertThat(e.state()).isEqualTo(SqlState.IO_ERROR));

    Files.delete(segment);
    Files.move(away, segment);
    restart();
    assertThat(replica.logEnd()).isEqualTo(new RaftLogPosition(2, 5));
  }

  private RaftReplica start() throws IOException {
    return new RaftReplica(
        GROUP, root, transport, () -> new RejoinStatus.CatchingUp(0, RaftLogPosition.EMPTY, 1));
  }

  private void restart() throws IOException {
    replica.close();
    replica = start();
  }

  private void assertRefusesToStart() {
    assertThatThrownBy(this::restart)
        .isInstanceOfSatisfying(
            StowageException.class, e -> assertThat(e.state()).isEqualTo(SqlState.DATA_CORRUPTED));
  }

  private void append(long term, long previousTerm, long first, long last) throws IOException {
    var request = RejoinLogSender.under(term, GROUP, 0);
    if (first > 0) {
      request.setPreviousLog(TermIndex.valueOf(previousTerm, first - 1).toProto());
    }
    for (long index = first; index <= last; index++) {
      var command =
          new MembershipCatalogCommand.RegisterCoordinator(
              "c", NodeAddress.loopback(4), "m", marker(index) + "x".repeat(2000));
      byte[] entry =
          RatisStateMachine.ENTRY.encode(
              new RatisStateMachine.CommandLogEntry(CatalogTime.exactly(1), command, 0));
      request.addEntries(
          LogEntryProto.newBuilder()
              .setTerm(term)
              .setIndex(index)
              .setStateMachineLogEntry(
                  StateMachineLogEntryProto.newBuilder()
                      .setClientId(ByteString.copyFrom(new byte[16]))
                      .setLogData(ByteString.copyFrom(entry))));
    }
    send(request);
  }

  private FutureTask<Boolean> appendUntilBlocked(long term, long last) throws InterruptedException {
    var task =
        new FutureTask<>(
            () -> {
              append(term, 0, 0, last);
              return true;
            });
    Thread thread = Thread.ofPlatform().start(task);
    while (replica.logEnd().index() < last || thread.getState() == Thread.State.RUNNABLE) {
      Thread.sleep(1);
    }
    return task;
  }

  private void send(AppendEntriesRequestProto.Builder request) throws IOException {
    byte[] reply = replica.gate().onAppendEntries(ByteBuffer.wrap(request.build().toByteArray()));
    assertThat(AppendEntriesReplyProto.parseFrom(reply).getResult())
        .isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
  }

  private void install(long term, long index, byte[] file) throws IOException {
    var chunk =
        FileChunkProto.newBuilder()
            .setFilename("sm/snapshot." + term + "_" + index)
            .setData(ByteString.copyFrom(file))
            .setFileDigest(ByteString.copyFrom(MD5FileUtil.newMD5().digest(file)))
            .setDone(true);
    var request =
        InstallSnapshotRequestProto.newBuilder()
            .setServerRequest(RejoinLogSender.under(term, GROUP, 0).getServerRequest())
            .setLeaderTerm(term)
            .setSnapshotChunk(
                InstallSnapshotRequestProto.SnapshotChunkProto.newBuilder()
                    .setRequestId(UUID.randomUUID().toString())
                    .setTermIndex(TermIndex.valueOf(term, index).toProto())
                    .addFileChunks(chunk)
                    .setDone(true));
    byte[] reply = replica.gate().onInstallSnapshot(ByteBuffer.wrap(request.build().toByteArray()));
    assertThat(InstallSnapshotReplyProto.parseFrom(reply).getServerReply().getSuccess()).isTrue();
  }

  private static byte[] image() throws IOException {
    var out = new ByteArrayOutputStream();
    CatalogImageFile.write(CatalogImage.EMPTY, out);
    return out.toByteArray();
  }

  private byte[] changeSegment(Consumer<byte[]> change) throws IOException {
    replica.close();
    Path segment = folder.resolve("current/log_inprogress_0");
    byte[] bytes = Files.readAllBytes(segment);
    change.accept(bytes);
    Files.write(segment, bytes);
    return bytes;
  }

  private static void zeroSectorIn(long index, byte[] segment) {
    int sector = (placeOf(index, segment) / 512 + 1) * 512;
    Arrays.fill(segment, sector, sector + 512, (byte) 0);
  }

  private static int placeOf(long index, byte[] segment) {
    return Bytes.indexOf(segment, marker(index).getBytes(StandardCharsets.UTF_8));
  }

  private static String marker(long index) {
    return "<entry " + index + ">";
  }

  private List<String> names(String subfolder, String prefix) throws IOException {
    return MoreFiles.listFiles(folder.resolve(subfolder)).stream()
        .map(file -> String.valueOf(file.getFileName()))
        .filter(name -> name.startsWith(prefix))
        .toList();
  }
}
