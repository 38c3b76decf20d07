package io.stowage.catalog.raft;

import com.google.common.io.MoreFiles;
import io.stowage.catalog.disk.CatalogImageFile;
import io.stowage.catalog.disk.DurableFileOperations;
import io.stowage.catalog.rejoin.RaftLogPosition;
import io.stowage.catalog.state.CatalogImage;
import io.stowage.model.error.StowageException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.jspecify.annotations.Nullable;

/**
 * Stores a member's latest snapshot, and writes the next one (the draft) in the background while
 * commands continue.
 */
final class RaftSnapshotStorage implements StateMachineStorage {
  private static final Pattern NAME = Pattern.compile("snapshot\\.(\\d+)_(\\d+)");
  private static final System.Logger LOGGER = System.getLogger(RaftSnapshotStorage.class.getName());

  private record Draft(TermIndex upTo, CompletableFuture<Path> written) {}

  private final Path groupFolder;
  private final Path folder;
  private final Path scratch;
  private volatile @Nullable SingleFileSnapshotInfo latest;
  private volatile @Nullable SingleFileSnapshotInfo damaged;
  private volatile boolean inDoubt;
  private volatile long offeredBytes;
  private @Nullable Draft draft;

  /** In the folder that Ratis keeps for one group. */
  RaftSnapshotStorage(Path groupFolder) {
    this.groupFolder = groupFolder;
    folder = groupFolder.resolve("sm");
    scratch = groupFolder.resolve("tmp");
  }

  /**
   * Undoes an installation that a crash interrupted, and returns the snapshot's last entry. Ratis
   * renames the old snapshot's folder away before it puts the new one in its place.
   */
  RaftLogPosition recover() throws IOException {
    for (Path old : list(groupFolder, path -> nameOf(path).startsWith("sm.tmp"))) {
      if (Files.exists(folder)) {
        MoreFiles.deleteRecursively(old);
      } else {
        DurableFileOperations.move(old, folder);
      }
    }
    Files.createDirectories(folder);
    SingleFileSnapshotInfo found = scan();
    if (found == null) {
      return RaftLogPosition.EMPTY;
    }
    // No part of the log may be dropped on the word of a damaged snapshot.
    CatalogImageFile.verify(found.getFile().getPath());
    return new RaftLogPosition(found.getTerm(), found.getIndex());
  }

  @Override
  public void init(RaftStorage storage) throws IOException {
    deleteScratchFiles();
    Files.createDirectories(scratch);
  }

  void deleteScratchFiles() throws IOException {
    if (Files.exists(scratch)) {
      MoreFiles.deleteDirectoryContents(scratch);
    }
  }

  /** Reads the snapshot that is on disk, which Ratis may just have put there. */
  CatalogImage load() throws IOException {
    SingleFileSnapshotInfo found = scan();
    return found == null ? CatalogImage.EMPTY : CatalogImageFile.read(found.getFile().getPath());
  }

  /** Deletes the transfers that broke off, if this chunk starts a new one. */
  void prepareToReceive(SnapshotChunkProto chunk) throws IOException {
    offeredBytes = chunk.getTotalSize();
    if (chunk.getRequestIndex() == 0) {
      for (Path abandoned : list(scratch, Files::isDirectory)) {
        MoreFiles.deleteRecursively(abandoned);
      }
    }
  }

  long offeredBytes() {
    return offeredBytes;
  }

  /** Ratis's own checksum covers only the transfer, and not the time on the sender's disk. */
  void verifyAndSyncReceived() throws IOException {
    for (Path transfer : list(scratch, Files::isDirectory)) {
      for (Path file : list(transfer, path -> NAME.matcher(nameOf(path)).matches())) {
        CatalogImageFile.verify(file);
      }
      DurableFileOperations.syncTree(transfer);
    }
  }

  /** Syncs the rename by which Ratis has installed a snapshot. */
  void installed() throws IOException {
    offeredBytes = 0;
    DurableFileOperations.sync(groupFolder);
    scan();
  }

  /** Takes note that another member has not accepted the latest snapshot. */
  void doubtLatest() {
    inDoubt = true;
  }

  void checkLatestIfInDoubt() {
    SingleFileSnapshotInfo snapshot = latest;
    if (snapshot == null || isLatestDamaged()) {
      return;
    }
    FileInfo file = snapshot.getFile();
    try {
      if (inDoubt || Files.size(file.getPath()) != file.getFileSize()) {
        inDoubt = false;
        CatalogImageFile.verify(file.getPath());
      }
    } catch (IOException | StowageException e) {
      damaged = snapshot;
      if (isLatestDamaged()) {
        LOGGER.log(System.Logger.Level.WARNING, "writing a new snapshot, because of " + e);
      }
    }
  }

  boolean isLatestDamaged() {
    return damaged != null && damaged.equals(latest);
  }

  private static List<Path> list(Path folder, Predicate<Path> wanted) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.filter(wanted).toList();
    }
  }

  private static String nameOf(Path path) {
    return String.valueOf(path.getFileName());
  }

  private synchronized @Nullable SingleFileSnapshotInfo scan() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      latest =
          files
              .map(file -> NAME.matcher(file.getFileName().toString()))
              .filter(Matcher::matches)
              .map(
                  name ->
                      describe(
                          TermIndex.valueOf(
                              Long.parseLong(name.group(1)), Long.parseLong(name.group(2)))))
              .max(Comparator.comparingLong(SingleFileSnapshotInfo::getIndex))
              .orElse(null);
    }
    return latest;
  }

  /** Stores an image as the snapshot that a new log will start from. */
  void seed(CatalogImage image, TermIndex upTo) throws IOException {
    Files.createDirectories(folder);
    CatalogImageFile.write(image, describe(upTo).getFile().getPath());
  }

  long latestBytes() {
    SingleFileSnapshotInfo snapshot = latest;
    return snapshot == null ? 0 : snapshot.getFile().getFileSize();
  }

  long latestIndex() {
    SingleFileSnapshotInfo snapshot = latest;
    return snapshot == null ? RaftLog.INVALID_LOG_INDEX : snapshot.getIndex();
  }

  boolean isDrafting() {
    return draft != null;
  }

  void startDraft(CatalogImage image, TermIndex upTo) {
    draft =
        new Draft(
            upTo,
            CompletableFuture.supplyAsync(
                () -> write(image),
                task -> Thread.ofPlatform().name("catalog-snapshot").daemon().start(task)));
  }

  /** Makes a finished draft the snapshot, and returns its index. */
  synchronized OptionalLong publishDraft() throws IOException {
    Draft finished = draft;
    if (finished == null || !finished.written().isDone()) {
      return OptionalLong.empty();
    }
    draft = null;
    if (finished.written().isCompletedExceptionally()) {
      throw new IOException(
          "cannot write a snapshot in " + scratch, finished.written().exceptionNow());
    }
    SingleFileSnapshotInfo old = latest;
    if (old != null && old.getIndex() > finished.upTo().getIndex()) {
      return OptionalLong.empty();
    }
    Path file = describe(finished.upTo()).getFile().getPath();
    Files.createDirectories(folder);
    DurableFileOperations.move(finished.written().resultNow(), file);
    latest = describe(finished.upTo());
    for (Path other : list(folder, each -> !each.equals(file))) {
      Files.delete(other);
    }
    return OptionalLong.of(finished.upTo().getIndex());
  }

  void awaitDraft() {
    if (draft != null) {
      draft.written().exceptionally(_ -> scratch).join();
    }
  }

  private Path write(CatalogImage image) {
    try {
      Path file = scratch.resolve("draft");
      CatalogImageFile.write(image, file);
      return file;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private SingleFileSnapshotInfo describe(TermIndex upTo) {
    return new SingleFileSnapshotInfo(
        new FileInfo(folder.resolve("snapshot." + upTo.getTerm() + "_" + upTo.getIndex()), null),
        upTo);
  }

  @Override
  public @Nullable SingleFileSnapshotInfo getLatestSnapshot() {
    return latest;
  }

  @Override
  public File getSnapshotDir() {
    return folder.toFile();
  }

  @Override
  public File getTmpDir() {
    return scratch.toFile();
  }

  // Publishing a snapshot removes the others, and a new folder needs no preparing.

  @Override
  public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) {}

  @Override
  public void format() {}
}
