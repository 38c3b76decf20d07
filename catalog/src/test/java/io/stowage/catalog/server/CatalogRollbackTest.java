package io.stowage.catalog.server;

import static io.stowage.catalog.client.CatalogTestDriver.w;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.client.RemoteCatalog;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.model.access.AccessCommand;
import io.stowage.model.table.FileId;
import io.stowage.protocol.origin.JoinedCatalogIdentityFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** More disks are old than the catalog can make up for, and other nodes know better. */
@Execution(ExecutionMode.CONCURRENT)
class CatalogRollbackTest {
  private static final String STOPPED = "has gone back in time";

  @TempDir Path root;

  @Test
  void aCoordinatorStopsTheCatalogUntilTheLossIsAccepted() throws IOException {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 1).found()) {
      new CatalogTestDriver(group.catalog, 2).write("kept", w(0), w(1));
      restartKeepingDisk(group);
      FileId lost = new CatalogTestDriver(coordinator(group), 0).write("lost", w(0), w(1));
      restartOnOldDisk(group);

      assertThatThrownBy(coordinator(group)::topology).hasMessageContaining(STOPPED);
      group.stop(0);
      group.start(0);
      assertThatThrownBy(group.catalog::topology).hasMessageContaining(STOPPED);

      group.catalog.backUp(root.resolve("backup"));
      group.stop(0);
      group.wipe(0);
      CatalogServer.restore(root.resolve("backup"), group.config(0, true));
      group.found();
      assertThat(coordinator(group).allTables()).hasSize(1);
      assertThat(group.catalog.call(new CatalogQuery.FindGarbage(w(0), 0, List.of(lost))).dead())
          .isEmpty();
    }
  }

  @Test
  void aRightDiskThatComesBackIsNotOverwrittenByTheStoppedCatalog() throws IOException {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 3).found()) {
      CatalogTestDriver s = new CatalogTestDriver(group.catalog, 2);
      coordinator(group).topology();
      group.stop(0, 2);
      group.keepDisk(0);
      group.start(0, 2);
      group.awaitUp();
      group.stop(2);
      for (int table = 0; table < 50; table++) {
        s.write("t" + table, w(0), w(1));
      }
      coordinator(group).topology();
      group.stop(0, 1);
      Path right = root.resolve("right");
      InProcessCatalogGroup.copyTree(group.folder(0), right);
      group.rollBack(0);
      group.wipe(1);
      group.start(0, 1, 2);
      group.awaitUp();
      assertThatThrownBy(coordinator(group)::topology).hasMessageContaining(STOPPED);

      group.stop(0, 1, 2);
      group.wipe(0);
      Files.move(right, group.folder(0));
      group.start(0, 1, 2);
      assertThat(group.awaitFatalError(0)).hasMessageContaining(STOPPED);

      group.stop(0, 1, 2);
      for (int member = 1; member < 3; member++) {
        Path raft = group.folder(member).resolve("raft");
        MoreFiles.deleteRecursively(raft);
        InProcessCatalogGroup.copyTree(group.folder(0).resolve("raft"), raft);
      }
      group.start(0, 1, 2);
      assertThat(coordinator(group).allTables()).hasSize(50);
    }
  }

  /** Otherwise its log would soon be replaced by a snapshot, which shows no contradiction. */
  @Test
  void aStoppedCatalogLogsNothingMore() throws IOException {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 1).found()) {
      CatalogTestDriver s = new CatalogTestDriver(group.catalog, 2);
      var unissued = new MembershipCatalogCommand.VerifyNumber(Long.MAX_VALUE);
      assertThatThrownBy(() -> group.catalog.call(unissued)).hasMessageContaining(STOPPED);
      var command =
          new JobCatalogCommand.Refuse(
              s.submission("too late", Optional.empty()), CatalogTestDriver.FAILURE);
      assertThatThrownBy(() -> group.catalog.call(command)).hasMessageContaining(STOPPED);
      for (Path segment : group.files(0, "log_")) {
        assertThat(Files.readString(segment, ISO_8859_1).contains("too late")).isFalse();
      }
    }
  }

  @Test
  void aForgottenChangeOfUsersIsNoticedToo() throws IOException {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 1).found()) {
      CatalogTestDriver s = new CatalogTestDriver(group.catalog, 2);
      // The member is idle, so this copy is consistent, and no restart follows it.
      group.keepDisk(0);
      coordinator(group)
          .call(
              new JobCatalogCommand.RunAccessCommand(
                  s.submission("create user", Optional.empty()),
                  new AccessCommand.CreateUser("u", Optional.empty(), false, List.of())));
      restartOnOldDisk(group);
      assertThatThrownBy(coordinator(group)::topology).hasMessageContaining(STOPPED);
    }
  }

  @Test
  void aWorkersNumberStopsTheCatalogHoweverMuchHasHappenedSinceAndAFilesNameDoesNot()
      throws IOException {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 1).found()) {
      CatalogTestDriver s = new CatalogTestDriver(group.catalog, 2);
      restartKeepingDisk(group);
      List<FileId> lost = List.of(s.write("lost", w(0), w(1)));
      restartOnOldDisk(group);
      for (int table = 0; table < 10; table++) {
        assertThat(s.write("later" + table, w(0), w(1)).attempt())
            .isGreaterThan(lost.getFirst().attempt());
      }

      group.catalog.call(new MembershipCatalogCommand.ReportInventory(w(0), 1, lost));
      assertThat(group.catalog.call(new CatalogQuery.FindGarbage(w(0), 0, lost)).dead()).isEmpty();

      var query =
          new CatalogQuery.FindGarbage(w(0), 0, List.of(), List.of(lost.getFirst().attempt()));
      assertThatThrownBy(() -> group.catalog.call(query)).hasMessageContaining(STOPPED);
      assertThatThrownBy(group.catalog::topology).hasMessageContaining(STOPPED);
    }
  }

  @Test
  void restartsOnGoodDisksStopNothingAndGarbageIsStillFound() throws IOException {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 1).found()) {
      FileId replaced = new CatalogTestDriver(group.catalog, 2).write("t", w(0), w(1));
      for (int restart = 0; restart < 2; restart++) {
        group.stop(0);
        group.start(0);
        FileId next = new CatalogTestDriver(coordinator(group), 0).write("t", w(0), w(1));
        var query = new CatalogQuery.FindGarbage(w(0), next.attempt(), List.of(replaced, next));
        assertThat(CatalogTestDriver.withoutHistory(coordinator(group)).call(query).dead())
            .containsExactly(replaced);
        replaced = next;
      }
    }
  }

  /** The catalog as a coordinator sees it that has just been started on its folder. */
  private Catalog coordinator(InProcessCatalogGroup group) {
    var joined =
        JoinedCatalogIdentityFile.in(root.resolve("coordinator"), group.secrets.clusterId());
    if (joined.origin().isEmpty()) {
      joined.remember(group.catalog.call(new CatalogQuery.ReadOrigin()).orElseThrow());
    }
    return new RemoteCatalog(
        group.transport, group.seeds, Duration.ofSeconds(60), Optional.of(joined));
  }

  private static void restartKeepingDisk(InProcessCatalogGroup group) throws IOException {
    group.stop(0);
    group.keepDisk(0);
    group.start(0);
  }

  private static void restartOnOldDisk(InProcessCatalogGroup group) throws IOException {
    group.stop(0);
    group.rollBack(0);
    group.start(0);
  }
}
