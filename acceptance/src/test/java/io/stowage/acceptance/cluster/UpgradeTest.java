package io.stowage.acceptance.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import com.google.common.io.MoreFiles;
import io.stowage.bench.faults.inject.ConditionPoller;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Upgrades the recorded clusters as docs/upgrades.md tells an operator to. */
final class UpgradeTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final String SAVED = "before-upgrade";
  private static final String NODES =
      "catalog-0,catalog-1,catalog-2,coordinator-0,worker-0,worker-1,worker-2";

  /**
   * Every node is killed when one member has begun to save its folder, when all have saved theirs,
   * when the migration is in one log, and when it is in all.
   */
  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void killsDuringTheMigrationLoseNothingAndLeaveTheSavedFoldersWhole(int version)
      throws Exception {
    var recording = new RecordedCluster(version);
    Map<Path, String> stored = new HashMap<>();
    try (var cluster =
        new MultiProcessTestCluster(
            folder -> {
              recording.unpack(folder);
              stored.putAll(filesOfMembers(folder, ""));
              killDuringMigration(folder);
            },
            RecordedCluster.AS_RECORDED)) {
      RecordedClustersTest.requireAsRecorded(cluster, recording.answersIn(cluster.folder()));
      assertThat(filesOfMembers(cluster.folder(), SAVED).equals(stored))
          .as("the saved folders are as stored")
          .isTrue();
    }
  }

  private static void killDuringMigration(Path folder) {
    List<ConditionPoller.Condition> moments =
        List.of(
            () ->
                members(folder)
                    .anyMatch(
                        member ->
                            Files.exists(member.resolve(SAVED + ".part"))
                                || Files.exists(member.resolve(SAVED))),
            () -> members(folder).allMatch(member -> Files.exists(member.resolve(SAVED))),
            () -> members(folder).anyMatch(member -> hasText(member.resolve("raft"), "encrypted")),
            () -> members(folder).allMatch(member -> hasText(member.resolve("raft"), "encrypted")));
    try {
      for (ConditionPoller.Condition moment : moments) {
        stowage(folder, "up", "--only", NODES);
        boolean came = ConditionPoller.until(PATIENCE, moment);
        killAll(folder);
        assertThat(came).isTrue();
      }
    } catch (IOException | InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 6})
  void theSavedFoldersStillHaveEveryRowAfterTheTablesAreGone(int version) throws Exception {
    var recording = new RecordedCluster(version);
    try (var cluster =
        new MultiProcessTestCluster(recording::unpack, RecordedCluster.AS_RECORDED)) {
      cluster.execute("DROP SCHEMA early CASCADE");
      cluster.execute("UPDATE late.hashed SET id = 0; ALTER TABLE late.hashed COMPACT");
      cluster.stowage("catalog", "backup", cluster.folder().resolve("later")).succeeded();
      cluster.stowage("catalog", "release").succeeded();
      cluster.stowage("catalog", "resume").succeeded();
      awaitCollection(cluster);

      cluster.stowage("down").succeeded();
      for (Path member : members(cluster.folder()).toList()) {
        MoreFiles.deleteRecursively(member.resolve("raft"));
        Files.delete(member.resolve("card"));
        for (String name : List.of("raft", "card")) {
          Files.move(member.resolve(SAVED).resolve(name), member.resolve(name));
        }
      }
      Path backup = cluster.folder().resolve("former");
      cluster.stowage("up", "--only", "catalog-0,catalog-1,catalog-2").succeeded();
      assertThat(
              ConditionPoller.until(
                  PATIENCE, () -> cluster.stowage("catalog", "backup", backup).exit() == 0))
          .isTrue();
      cluster.stowage("down").succeeded();
      RecordedCluster.restore(cluster.folder(), backup);
      cluster.stowage("up").succeeded();
      RecordedClustersTest.requireAsRecorded(
          cluster, recording.answersIn(cluster.folder()).withoutHistory());
    }
  }

  @Test
  void finalizingGivesUpTheSavedFoldersAndPlainCredentialsButNotTheOperatorsBackup()
      throws Exception {
    try (var cluster =
        new MultiProcessTestCluster(new RecordedCluster(5)::unpack, RecordedCluster.AS_RECORDED)) {

      cluster.execute(
          "CREATE LOCATION added 's3://recorded/added' WITH (access_key_id 'id', secret_access_key 'added-secret-key')");
      cluster.execute("DROP SCHEMA early CASCADE");
      assertThat(cluster.stowage("upgrade").succeeded()).contains("--finalize");
      assertThat(hasText(cluster.folder(), "added-secret-key")).isFalse();
      assertThat(hasText(cluster.folder().resolve("catalog-0"), "-secret-key")).isTrue();

      assertThat(cluster.stowage("upgrade", "--finalize").succeeded()).doesNotContain("--finalize");
      assertThat(
              ConditionPoller.until(
                  PATIENCE,
                  () ->
                      members(cluster.folder())
                          .noneMatch(
                              member ->
                                  Files.exists(member.resolve(SAVED))
                                      || hasText(member, "-secret-key"))))
          .isTrue();
      awaitCollection(cluster);
      cluster.stowage("down").succeeded();
      RecordedCluster.restore(cluster.folder(), cluster.folder().resolve("backup"));
      cluster.stowage("up").succeeded();
      RecordedClustersTest.requireAsRecorded(
          cluster, new RecordedCluster(5).answersIn(cluster.folder()));

      // That backup had them in the clear too.
      assertThat(
              ConditionPoller.until(
                  PATIENCE,
                  () ->
                      members(cluster.folder())
                          .noneMatch(member -> hasText(member, "-secret-key"))))
          .isTrue();
      Path backup = cluster.folder().resolve("later");
      cluster.stowage("catalog", "backup", backup).succeeded();
      assertThat(hasText(backup, "-secret-key")).isFalse();
    }
  }

  /** Waits until every worker has deleted a table that is dropped now, and so all that it may. */
  private static void awaitCollection(MultiProcessTestCluster cluster) throws Exception {
    cluster.execute("CREATE TABLE marker REPLICATED AS SELECT 'collected marker' AS text");
    Path newest =
        dataFiles(cluster).stream()
            .max(Comparator.comparingLong(UpgradeTest::attemptOf))
            .orElseThrow();
    cluster.execute("DROP TABLE marker PURGE");
    assertThat(
            ConditionPoller.until(
                PATIENCE,
                () ->
                    dataFiles(cluster).stream()
                        .noneMatch(file -> attemptOf(file) == attemptOf(newest))))
        .isTrue();
  }

  private static long attemptOf(Path file) {
    return Long.parseLong(file.getFileName().toString().replaceFirst("-.*", ""));
  }

  private static List<Path> dataFiles(MultiProcessTestCluster cluster) {
    return Stream.of(0, 1, 2)
        .flatMap(i -> filesUnder(cluster.folder().resolve("worker-%d/files".formatted(i))).stream())
        .filter(file -> file.getFileName().toString().matches("\\d+-.*"))
        .toList();
  }

  private static void stowage(Path folder, Object... words) {
    ExternalProcessRun.run(ExternalProcessRun.STOWAGE, List.of(words), "--dir", folder).succeeded();
  }

  private static void killAll(Path folder) {
    List<ProcessHandle> nodes =
        ProcessHandle.allProcesses()
            .filter(
                process ->
                    process.info().arguments().stream()
                        .flatMap(Stream::of)
                        .anyMatch(word -> word.startsWith("data=" + folder + "/")))
            .toList();
    nodes.forEach(ProcessHandle::destroyForcibly);
    stowage(folder, "down");
  }

  private static Stream<Path> members(Path folder) {
    return RecordedCluster.MEMBERS.stream().map(folder::resolve);
  }

  /** The contents of each member's card and log, which are in this folder within its own. */
  private static Map<Path, String> filesOfMembers(Path folder, String within) {
    Map<Path, String> contents = new HashMap<>();
    for (Path member : members(folder).toList()) {
      Path root = member.resolve(within);
      for (Path file : filesUnder(root)) {
        contents.put(member.resolve(root.relativize(file)), read(file));
      }
      contents.remove(member.resolve("lock"));
    }
    return contents;
  }

  private static boolean hasText(Path root, String text) {
    return filesUnder(root).stream().anyMatch(file -> read(file).contains(text));
  }

  /** Nodes may be deleting files meanwhile. */
  private static List<Path> filesUnder(Path root) {
    return Streams.stream(com.google.common.io.Files.fileTraverser().breadthFirst(root.toFile()))
        .filter(File::isFile)
        .map(File::toPath)
        .toList();
  }

  private static String read(Path file) {
    try {
      return Files.readString(file, ISO_8859_1);
    } catch (NoSuchFileException _) {
      return "";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
