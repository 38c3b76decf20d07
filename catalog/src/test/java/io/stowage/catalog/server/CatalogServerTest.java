package io.stowage.catalog.server;

import static io.stowage.catalog.client.CatalogTestDriver.w;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.CatalogMember;
import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.client.RemoteCatalog;
import io.stowage.catalog.codec.CatalogRequestCodec;
import io.stowage.catalog.disk.CatalogImageFile;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.reply.BackupSummary;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.state.BackedUpCluster;
import io.stowage.catalog.state.CatalogState;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.protocol.remote.CatalogRpcMethods;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcStub;
import io.stowage.protocol.rpc.RpcTransport;
import io.stowage.protocol.version.SoftwareRelease;
import io.stowage.protocol.wire.CatalogProto.BackupPosition;
import io.stowage.protocol.wire.CatalogProto.CatalogCall;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class CatalogServerTest {
  @TempDir Path root;

  @Test
  void oneMemberKeepsItsTablesAcrossARestartAndRefusesStrangers() {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 1).found();
        RpcTransport stranger = new RpcTransport(ClusterSecrets.generate())) {
      CatalogTestDriver s = new CatalogTestDriver(group.catalog, 2);
      FileId file = s.write("t", w(0), w(1));
      group.stop(0);
      group.start(0);

      assertThat(s.files("t")).extracting(DataFile::id).containsExactly(file);
      assertThatThrownBy(() -> s.cancel(99))
          .isInstanceOfSatisfying(
              StowageException.class,
              e -> assertThat(e.state()).isEqualTo(SqlState.UNDEFINED_OBJECT));
      assertThatThrownBy(
              () ->
                  new RpcStub(stranger, group.seeds.getFirst(), CatalogRpcMethods.SERVICE)
                      .call(
                          CatalogRpcMethods.BACKUP,
                          BackupPosition.getDefaultInstance(),
                          RemoteCatalog.DEFAULT_TIMEOUT))
          .hasMessageContaining("credential");
      assertThatThrownBy(
              () -> new RemoteCatalog(stranger, group.seeds, Duration.ofSeconds(5)).topology())
          .hasMessageContaining("credential");
      assertThatThrownBy(() -> group.start(0))
          .hasMessageContaining("another catalog node is using");
    }
  }

  @Test
  void aMemberThatHasStoppedIsListedUnderItsName() {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 1).found()) {
      NodeAddress address = group.seeds.getFirst();
      assertThat(group.catalog.members())
          .containsExactly(
              new CatalogMember(
                  "member0",
                  "machine0",
                  address,
                  CatalogMember.State.UP,
                  Optional.of(SoftwareRelease.CURRENT)));
      group.stop(0);
      assertThat(group.catalog.members())
          .containsExactly(
              new CatalogMember(
                  "member0", "machine0", address, CatalogMember.State.DOWN, Optional.empty()));
    }
  }

  @Test
  void goesOnWithoutItsLeaderButNotWithoutAMajority() {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 3).found()) {
      CatalogTestDriver s = new CatalogTestDriver(group.catalog, 2);
      s.write("a", w(0), w(1));
      int first = group.leader();
      group.stop(first);
      s.write("b", w(0), w(1));
      int follower = 3 - first - group.leader();
      group.stop(follower);

      Catalog hasty = new RemoteCatalog(group.transport, group.seeds, Duration.ofSeconds(2));
      assertThatThrownBy(hasty::topology)
          .hasMessageContaining("a majority of its members must be up");
      assertThatThrownBy(() -> hasty.call(new MembershipCatalogCommand.Rebalance(0)))
          .isInstanceOfSatisfying(
              StowageException.class,
              e -> assertThat(e.state()).isEqualTo(SqlState.STATEMENT_COMPLETION_UNKNOWN));
      group.start(first, follower);
      assertThat(names(group)).containsExactly("a", "b");
    }
  }

  @Test
  void aFollowerPassesOnTheCallOfAClientThatCannotReachTheLeader() {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 3).found()) {
      var request = CatalogRequestCodec.encode(new MembershipCatalogCommand.Rebalance(0));
      InProcessCatalogGroup.await(
          () -> {
            for (NodeAddress member : group.seeds) {
              var stub = new RpcStub(group.transport, member, CatalogRpcMethods.SERVICE);
              var call = CatalogCall.newBuilder().setRequest(ByteString.copyFrom(request));
              var direct = stub.call(CatalogRpcMethods.CALL, call.build(), Duration.ofMinutes(1));
              call.addUnreachable(direct.getDeclined().getLeader());
              if (direct.hasDeclined()
                  && stub.call(CatalogRpcMethods.CALL, call.build(), Duration.ofMinutes(1))
                      .hasAnswer()) {
                return true;
              }
            }
            return false;
          });
    }
  }

  /** Plain Ratis lets 1 and 2 elect a leader here, and so loses the write. */
  @Test
  void aMemberOnAnOldDiskDoesNotOutvoteAnAcknowledgedWrite() throws IOException {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 3).found()) {
      CatalogTestDriver s = new CatalogTestDriver(group.catalog, 2);
      group.stop(1);
      group.keepDisk(1);
      group.start(1);
      group.awaitUp();
      group.stop(2);
      s.write("acknowledged", w(0), w(1));
      group.stop(0, 1);
      group.rollBack(1);

      group.start(1, 2);
      assertStaysDown(group, "too few to be sure");
      group.start(0);
      assertThat(names(group)).containsExactly("acknowledged");
      group.awaitUp();
      group.stop(0);
      assertThat(names(group)).containsExactly("acknowledged");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void membersRestartOnAnyDiskWhileAMinorityIsDown(int members) throws IOException {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, members).found()) {
      CatalogTestDriver s = new CatalogTestDriver(group.catalog, 2);
      int[] minority = IntStream.range(members / 2 + 1, members).toArray();
      group.stop(minority);
      for (String disk : List.of("good", "empty", "old")) {
        int member = disk.equals("empty") ? 1 : 0;
        s.write(disk, w(0), w(1));
        group.awaitExclusionBy(member);
        group.stop(member);
        switch (disk) {
          case "good" -> group.keepDisk(member);
          case "empty" -> group.wipe(member);
          default -> group.rollBack(member);
        }
        group.start(member);
        group.awaitUp();
      }

      group.start(minority);
      group.awaitUp();
      group.stop(IntStream.rangeClosed(1, members / 2).toArray());
      assertThat(names(group)).containsExactly("empty", "good", "old");
    }
  }

  /** Plain Ratis lets them, and serves an empty catalog. */
  @Test
  void twoEmptiedMembersDoNotElectEachOther() throws IOException {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 3).found()) {
      new CatalogTestDriver(group.catalog, 2).write("t", w(0), w(1));
      group.stop(0, 1, 2);
      group.keepDisk(2);
      group.wipe(1);
      group.wipe(2);

      group.start(1, 2);
      assertStaysDown(group, "empty disks never start a cluster");
      group.stop(2);
      group.rollBack(2);
      group.start(0, 2);
      assertThat(names(group)).containsExactly("t");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"removed", "removed while running", "damaged"})
  void twoMembersThatHaveLostTheirLogsStopTheCatalog(String logs) throws IOException {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 3).found()) {
      CatalogTestDriver s = new CatalogTestDriver(group.catalog, 2);
      group.stop(2);
      s.write("acknowledged", w(0), w(1));
      if (logs.equals("removed while running")) {
        for (int member = 0; member < 2; member++) {
          Files.move(group.folder(member), root.resolve("gone" + member));
        }
        InProcessCatalogGroup.await(
            () -> Files.exists(group.folder(0)) && Files.exists(group.folder(1)));
      } else {
        group.stop(0, 1);
        for (int member = 0; member < 2; member++) {
          if (logs.equals("removed")) {
            MoreFiles.deleteRecursively(group.folder(member).resolve("raft"));
          } else {
            group.damageEntry(member, "acknowledged");
          }
        }
        group.start(0, 1);
        group.awaitDetail(0, "members");
        group.awaitDetail(1, "members");
        group.stop(0, 1);
        group.start(0, 1);
      }

      group.start(2);
      group.awaitDetail(2, "empty disks never start a cluster");
    }
  }

  @Test
  void aLoneMemberWithADamagedLogDoesNotStart() throws IOException {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 1).found()) {
      new CatalogTestDriver(group.catalog, 2).write("acknowledged", w(0), w(1));
      group.stop(0);
      group.damageEntry(0, "acknowledged");
      group.start(0);
      group.awaitDetail(0, "catalog restore");
    }
  }

  @Test
  void aMemberWhoseSnapshotIsRefusedWritesAnother() throws IOException {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 3).found()) {
      CatalogTestDriver s = new CatalogTestDriver(group.catalog, 2);
      group.stop(2);
      while (!group.files(0, "log_0").isEmpty()
          || !group.files(1, "log_0").isEmpty()
          || !group.files(0, "log_inprogress_0").isEmpty()) {
        group.catalog.call(
            new JobCatalogCommand.Refuse(
                s.submission("x".repeat(500_000), Optional.empty()), CatalogTestDriver.FAILURE));
      }
      s.write("t", w(0), w(1));
      for (int member = 0; member < 2; member++) {
        group.damageSnapshot(member);
      }

      group.start(2);
      group.awaitUp();
      group.stop(0);
      assertThat(names(group)).containsExactly("t");
      assertThat(group.folder(2).resolve("damaged")).doesNotExist();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"old", "empty", "missing", "old and missing", "empty and missing"})
  void fiveMembersComeBackFromAFullStopWithBadDisks(String disks) throws IOException {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 5).found()) {
      CatalogTestDriver s = new CatalogTestDriver(group.catalog, 2);
      group.stop(1);
      group.keepDisk(1);
      group.start(1);
      group.awaitUp();
      group.stop(3, 4);
      s.write("t", w(0), w(1));
      group.stop(0, 1, 2);
      if (disks.contains("old")) {
        group.rollBack(1);
      } else if (disks.contains("empty")) {
        group.wipe(1);
      }

      group.start(disks.contains("missing") ? new int[] {1, 2, 3, 4} : new int[] {0, 1, 2, 3, 4});
      assertThat(names(group)).containsExactly("t");
      group.awaitUp();
    }
  }

  @Test
  void theLogStaysShortAndASnapshotMendsAnEmptiedOrDamagedMember() throws IOException {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 3).found()) {
      CatalogTestDriver s = new CatalogTestDriver(group.catalog, 2);
      for (int i = 0; i < 60; i++) {
        group.catalog.call(
            new JobCatalogCommand.Refuse(
                s.submission("x".repeat(500_000), Optional.empty()), CatalogTestDriver.FAILURE));
      }
      s.write("t", w(0), w(1));
      group.stop(0);
      assertThat(group.files(0, "log_").stream().mapToLong(file -> file.toFile().length()).sum())
          .isLessThan(20_000_000);

      group.wipe(0);
      group.start(0);
      group.awaitUp();
      group.stop(1);
      InProcessCatalogGroup.flipMiddleByte(group.files(1, "snapshot.").getFirst());
      group.start(1);
      group.awaitUp();
      group.stop(2);

      assertThat(names(group)).containsExactly("t");
      assertThat(group.catalog.allJobs()).hasSize(61);
      assertThat(group.folder(1).resolve("damaged")).exists();
    }
  }

  @Test
  void candidatesThatCouldNotWriteTheirTermStandAgain() throws IOException {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 3).found()) {
      new CatalogTestDriver(group.catalog, 2).write("t", w(0), w(1));
      int leader = group.leader();
      List<Integer> followers = List.of((leader + 1) % 3, (leader + 2) % 3);
      List<Path> drafts = new ArrayList<>();
      for (int member : followers) {
        // Ratis cannot write the draft of its term file while a folder has that name.
        drafts.add(group.files(member, "raft-meta").getFirst().resolveSibling("raft-meta.tmp"));
        Files.createDirectories(drafts.getLast().resolve("full"));
      }
      group.stop(leader);
      // If this is too short for an election to fail, the test proves less, but still passes.
      Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(5));
      for (Path draft : drafts) {
        MoreFiles.deleteRecursively(draft);
      }

      // Either they elect a leader, or one has failed to write a vote and is rejoining.
      InProcessCatalogGroup.await(
          () ->
              followers.stream()
                  .flatMap(member -> group.catalog.describe(group.seeds.get(member)).stream())
                  .anyMatch(status -> !status.getDetail().contains("to elect a leader")));
      group.start(leader);
      assertThat(names(group)).containsExactly("t");
    }
  }

  @Test
  void aMemberWhoseVoteCannotBeReadKeepsItsLog() throws IOException {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 3).found()) {
      new CatalogTestDriver(group.catalog, 2).write("t", w(0), w(1));
      group.stop(0);
      Path vote = group.files(0, "raft-meta").getFirst();
      Files.writeString(vote, Files.readString(vote).replace("votedFor", "wotedFor"));

      group.start(0);
      group.awaitUp();
      group.stop(1);

      assertThat(names(group)).containsExactly("t");
      assertThat(group.folder(0).resolve("damaged")).doesNotExist();
    }
  }

  @Test
  void aMemberWhoseVoteWasEmptiedByAFullDiskKeepsItsLog() throws IOException {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 3).found()) {
      CatalogTestDriver s = new CatalogTestDriver(group.catalog, 2);
      group.stop(2);
      s.write("t", w(0), w(1));
      group.stop(0, 1);
      group.wipe(0);
      for (Path vote : group.files(1, "raft-meta")) {
        if (vote.endsWith("raft-meta")) {
          Files.writeString(vote, "");
        }
      }

      group.start(0, 1, 2);
      assertThat(names(group)).containsExactly("t");
      assertThat(group.folder(1).resolve("damaged")).doesNotExist();
    }
  }

  @Test
  void aLoneMemberWhoseVoteWasEmptiedByAFullDiskStartsAgain() throws IOException {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 1).found()) {
      CatalogTestDriver s = new CatalogTestDriver(group.catalog, 2);
      for (String table : List.of("a", "b")) {
        s.write(table, w(0), w(1));
        group.stop(0);
        Files.writeString(group.files(0, "raft-meta").getFirst(), "");
        group.start(0);
      }
      assertThat(names(group)).containsExactly("a", "b");
    }
  }

  @Test
  void aBackupRestoresWithCollectionSuspended() throws IOException {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 3).found()) {
      CatalogTestDriver s = new CatalogTestDriver(group.catalog, 2);
      s.write("saved", w(0), w(1));
      Path backup = root.resolve("backup");
      group.catalog.backUp(backup);
      assertThat(Files.getPosixFilePermissions(backup))
          .allMatch(may -> may.name().startsWith("OWNER"));
      assertThat(Files.getPosixFilePermissions(group.config(1, true).data()))
          .allMatch(may -> may.name().startsWith("OWNER"));
      var later = new CatalogQuery.FindGarbage(w(0), 0, List.of(s.write("later", w(0), w(1))));
      group.stop(0, 1, 2);
      assertThatThrownBy(() -> CatalogServer.restore(backup, group.config(1, true)))
          .hasMessageContaining("already holds a catalog");
      for (int member = 0; member < 3; member++) {
        group.wipe(member);
      }

      CatalogServer.restore(backup, group.config(1, true));
      group.found().stop(1);
      assertThat(names(group)).containsExactly("saved");
      assertThat(group.catalog.call(later).dead()).isEmpty();
      group.catalog.call(new ReplicaCatalogCommand.SuspendGarbageCollection(false));
      assertThat(group.catalog.call(later).dead()).hasSize(1);
    }
  }

  @Test
  void overlappingBackupsToOneFileLeaveAWholeOneWhoseFilesAreKept() throws IOException {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 1).found();
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      new CatalogTestDriver(group.catalog, 2).write("t", w(0), w(1));
      Path file = root.resolve("backup");
      group.catalog.backUp(file);
      for (int round = 0; round < 20; round++) {
        List<CompletableFuture<String>> backups =
            IntStream.range(0, 2)
                .mapToObj(
                    _ ->
                        CompletableFuture.supplyAsync(() -> group.catalog.backUp(file), threads)
                            .handle((_, e) -> e == null ? "saved" : e.toString()))
                .toList();
        assertThat(backups)
            .map(CompletableFuture::join)
            .allMatch(outcome -> outcome.matches("saved|.*another backup.*"));

        long pin = new BackedUpCluster(CatalogImageFile.read(file)).pin().orElseThrow();
        assertThatCode(
                () ->
                    group.catalog.call(
                        new ReplicaCatalogCommand.ReleaseBackups(OptionalLong.of(pin))))
            .doesNotThrowAnyException();
      }
    }
  }

  @Test
  void aDiskFromBeforeARestoreIsAnOldDisk() throws IOException {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 3).found()) {
      new CatalogTestDriver(group.catalog, 2).write("saved", w(0), w(1));
      group.catalog.backUp(root.resolve("backup"));
      for (int restart = 0; restart < 10; restart++) {
        group.stop(2);
        group.start(2);
        group.awaitUp();
      }
      group.stop(0, 1, 2);
      group.keepDisk(2);
      for (int member = 0; member < 3; member++) {
        group.wipe(member);
      }
      CatalogServer.restore(root.resolve("backup"), group.config(0, true));
      group.found();
      new CatalogTestDriver(group.catalog, 2).write("later", w(0), w(1));

      group.stop(0, 1, 2);
      group.rollBack(2);
      group.start(0, 1, 2);
      group.awaitUp();
      group.stop(0);
      assertThat(names(group)).containsExactlyInAnyOrder("saved", "later");
    }
  }

  @Test
  void theFilesOfABackupStayUntilTheNextHasBeenSavedOrTheyAreReleased() throws IOException {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 1).found()) {
      CatalogTestDriver s = new CatalogTestDriver(group.catalog, 2);
      FileId first = s.write("t", w(0), w(1));
      group.catalog.backUp(root.resolve("backup"));
      FileId between = s.write("t", w(0), w(1));
      FileId second = s.write("t", w(0), w(1));
      var question = new CatalogQuery.FindGarbage(w(0), 0, List.of(first, between, second));
      assertThat(CatalogTestDriver.withoutHistory(group.catalog).call(question).dead())
          .containsExactly(between);

      group.catalog.backUp(root.resolve("backup"));
      s.commit(s.start("t"), new TableChange.Drop());
      assertThat(CatalogTestDriver.withoutHistory(group.catalog).call(question).dead())
          .containsExactly(first, between);
      group.catalog.call(new ReplicaCatalogCommand.ReleaseBackups(OptionalLong.empty()));
      assertThat(CatalogTestDriver.withoutHistory(group.catalog).call(question).dead()).hasSize(3);
    }
  }

  @Test
  void aBackupToAPlaceThatCannotBeWrittenKeepsNothing() {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 1).found()) {

      CatalogTestDriver s = new CatalogTestDriver(group.catalog, 2);
      FileId replaced = s.write("t", w(0), w(1));
      assertThatThrownBy(() -> group.catalog.backUp(root.resolve("missing/backup")))
          .hasMessageContaining("cannot write the backup");
      s.write("t", w(0), w(1));
      var question = new CatalogQuery.FindGarbage(w(0), 0, List.of(replaced));
      assertThat(CatalogTestDriver.withoutHistory(group.catalog).call(question).dead())
          .containsExactly(replaced);
    }
  }

  @Test
  void aCopyThatBreaksOffOncePinnedIsFreedByTheNextToItsUrl() throws IOException {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 1).found()) {
      CatalogTestDriver s = new CatalogTestDriver(group.catalog, 2);
      FileId replaced = s.write("t", w(0), w(1));
      // The image arrives, but cannot be moved there.
      Files.createDirectories(root.resolve("taken/folder"));
      assertThatThrownBy(() -> group.catalog.backUpInPlaceOf(root.resolve("taken"), "s3://b"))
          .hasMessageContaining("cannot write the backup");
      s.write("t", w(0), w(1));
      var question = new CatalogQuery.FindGarbage(w(0), 0, List.of(replaced));
      assertThat(CatalogTestDriver.withoutHistory(group.catalog).call(question).dead()).isEmpty();

      group.catalog.backUpInPlaceOf(root.resolve("backup"), "s3://b");
      assertThat(CatalogTestDriver.withoutHistory(group.catalog).call(question).dead())
          .containsExactly(replaced);
    }
  }

  @Test
  void aBackupGoesWhereALinkLeads() throws IOException {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 1).found()) {
      Path safe = Files.writeString(root.resolve("safe"), "an earlier backup");
      group.catalog.backUp(Files.createSymbolicLink(root.resolve("link"), safe));
      assertThat(CatalogImageFile.isWhole(safe)).isTrue();
    }
  }

  @Test
  void aNamedBackupHasItsNameInItsOwnImage() throws IOException {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 1).found()) {
      new CatalogTestDriver(group.catalog, 2).write("t", w(0), w(1));
      group.catalog.backUp(root.resolve("backup"), Optional.of("year-end"));
      var restored = new CatalogState(CatalogImageFile.read(root.resolve("backup")).restoredAt(1));
      assertThat(restored.read(new CatalogQuery.ListBackups()))
          .extracting(BackupSummary::name)
          .containsExactly(Optional.of("year-end"));
    }
  }

  private static List<String> names(InProcessCatalogGroup group) {
    return group.catalog.allTables().map(summary -> summary.table().name()).toList();
  }

  /** For longer than an election, and than a member holds out for the others. */
  private static void assertStaysDown(InProcessCatalogGroup group, String why) {
    assertThatThrownBy(
            () -> new RemoteCatalog(group.transport, group.seeds, Duration.ofSeconds(5)).topology())
        .hasMessageContaining(why);
  }
}
