package io.stowage.catalog.raft;

import com.google.common.io.MoreFiles;
import io.stowage.catalog.disk.CatalogImageFile;
import io.stowage.catalog.disk.DurableFileOperations;
import io.stowage.catalog.state.CatalogImage;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.server.protocol.TermIndex;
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

  private record Draft(TermIndex upTo, CompletableFuture<Path> written) {}

  private final Path folder;
  private final Path scratch;
  private volatile @Nullable SingleFileSnapshotInfo latest;
  private @Nullable Draft draft;

  /** In the folder that Ratis keeps for one group. */
  RaftSnapshotStorage(Path groupFolder) {
    folder = groupFolder.resolve("sm");
    scratch = groupFolder.resolve("tmp");
  }

  @Override
  public void init(RaftStorage storage) throws IOException {
    if (Files.exists(scratch)) {
      MoreFiles.deleteRecursively(scratch);
    }
    Files.createDirectories(folder);
    Files.createDirectories(scratch);
  }

  /** Reads the snapshot that is on disk, which Ratis may just have put there. */
  CatalogImage load() throws IOException {
    SingleFileSnapshotInfo found = scan();
    return found == null ? CatalogImage.EMPTY : CatalogImageFile.read(found.getFile().getPath());
  }

  /**
   * Completes Ratis's handling of a received snapshot chunk. It deletes transfers that broke off,
   * and after the last chunk it syncs the rename.
   */
  void received(SnapshotChunkProto chunk) throws IOException {
    if (chunk.getRequestIndex() == 0) {
      try (Stream<Path> entries = Files.list(scratch)) {
        for (Path abandoned :
            entries
                .filter(
                    entry ->
                        Files.isDirectory(entry)
                            && !entry.toString().endsWith(chunk.getRequestId()))
                .toList()) {
          MoreFiles.deleteRecursively(abandoned);
        }
      }
    }
    if (chunk.getDone()) {
      DurableFileOperations.sync(Objects.requireNonNull(folder.getParent()));
      scan();
    }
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

  /** The term of the snapshot's last entry, or 0 if there is no snapshot. */
  long termOnDisk() throws IOException {
    SingleFileSnapshotInfo found = Files.exists(folder) ? scan() : null;
    return found == null ? 0 : found.getTerm();
  }

  long latestBytes() {
    SingleFileSnapshotInfo snapshot = latest;
    return snapshot == null ? 0 : snapshot.getFile().getFileSize();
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
    if (old != null && old.getIndex() >= finished.upTo().getIndex()) {
      return OptionalLong.empty();
    }
    Path file = describe(finished.upTo()).getFile().getPath();
    DurableFileOperations.move(finished.written().resultNow(), file);
    latest = describe(finished.upTo());
    try (Stream<Path> files = Files.list(folder)) {
      for (Path other : files.filter(each -> !each.equals(file)).toList()) {
        Files.delete(other);
      }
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
