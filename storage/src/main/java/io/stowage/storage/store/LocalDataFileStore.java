package io.stowage.storage.store;

import io.stowage.model.error.StowageException;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Stores a worker's immutable data files in one folder. Safe for many threads.
 *
 * <p>A file can be read as soon as it is complete, so that it can be replicated while it is being
 * synced. Only {@link #sync} gives it its final name and makes it survive a restart.
 */
public final class LocalDataFileStore {
  private static final String SUFFIX = ".parquet";
  private static final Pattern NAME = Pattern.compile("(-?\\d+)-(-?\\d+)-(\\d+)\\" + SUFFIX);
  private static final int VERIFY_BYTES = 1 << 18;

  /** Files are synced in parallel, so that they share the file system's journal commits. */
  private static final int SYNC_THREADS = 8;

  private final Path folder;
  private final Map<FileId, UnsyncedFile> unsynced = new ConcurrentHashMap<>();
  private final AtomicLong draftNumbers = new AtomicLong();
  private final FsyncBatcher folderSync;
  private final Executor syncThreads =
      new ThreadPoolExecutor(
          0,
          SYNC_THREADS,
          10,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("file-sync-", 0).daemon().factory(),
          new ThreadPoolExecutor.CallerRunsPolicy());

  private LocalDataFileStore(Path folder) {
    this.folder = folder;
    this.folderSync = new FsyncBatcher(() -> syncFolder(folder));
  }

  /** Opens or creates the store in a folder of its own, and deletes whatever was never synced. */
  public static LocalDataFileStore in(Path folder) {
    Path absolute = folder.toAbsolutePath();
    try {
      createDurably(absolute);
      try (DirectoryStream<Path> drafts =
          Files.newDirectoryStream(absolute, "*" + UnsyncedFile.SUFFIX)) {
        for (Path draft : drafts) {
          deleteLeftover(draft);
        }
      }
    } catch (IOException e) {
      throw DiskErrors.of("open the file store in " + folder, e);
    }
    // The last process may have died between a rename and the folder's sync.
    syncFolder(absolute);
    return new LocalDataFileStore(absolute);
  }

  private static void deleteLeftover(Path draft) {
    try {
      Files.deleteIfExists(draft);
    } catch (IOException e) {
      System.getLogger(LocalDataFileStore.class.getName())
          .log(System.Logger.Level.WARNING, "could not delete %s: %s".formatted(draft, e));
    }
  }

  public LocalFileWriter create(FileId id) {
    UnsyncedFile draft =
        new UnsyncedFile(
            id, folder.resolve(id + "." + draftNumbers.incrementAndGet() + UnsyncedFile.SUFFIX));
    try {
      FileChannel channel =
          FileChannel.open(draft.path(), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
      return new LocalFileWriter(draft, channel, this::add);
    } catch (IOException e) {
      throw DiskErrors.of("create file " + id, e);
    }
  }

  /** Starts to receive a replica, which replaces a damaged one if there is one. */
  public ReplicaFileWriter receive(DataFile file) {
    return new ReplicaFileWriter(file, create(file.id()));
  }

  /** Two unsynced replicas of one file have the same bytes, so the first is kept. */
  private void add(UnsyncedFile draft) {
    if (unsynced.putIfAbsent(draft.id(), draft) != null) {
      draft.discard();
    }
  }

  /** Returns once these complete files and their names would survive a power cut. */
  public void sync(Collection<FileId> ids) {
    List<UnsyncedFile> drafts = new ArrayList<>();
    for (FileId id : ids) {
      UnsyncedFile draft = unsynced.get(id);
      if (draft != null) {
        drafts.add(draft);
      } else if (!Files.exists(pathOf(id))) {
        throw DamagedFileException.missing(id);
      }
    }
    if (!drafts.isEmpty()) {
      syncAndRenameAll(drafts);
      folderSync.await();
      drafts.forEach(draft -> unsynced.remove(draft.id(), draft));
    }
  }

  private void syncAndRenameAll(List<UnsyncedFile> drafts) {
    CompletableFuture<?>[] others =
        drafts.stream()
            .skip(1)
            .map(draft -> CompletableFuture.runAsync(() -> syncAndRename(draft), syncThreads))
            .toArray(CompletableFuture<?>[]::new);
    syncAndRename(drafts.getFirst());
    try {
      CompletableFuture.allOf(others).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof StowageException cause ? cause : e;
    }
  }

  private void syncAndRename(UnsyncedFile draft) {
    try {
      draft.forceAndRename(pathOf(draft.id()));
    } catch (StowageException e) {
      unsynced.remove(draft.id(), draft);
      throw e;
    }
  }

  /**
   * Opens a file for reading; a {@link DamagedFileException} if it is absent or of another size.
   */
  public LocalFileReader open(DataFile file) {
    LocalFileReader opened = new LocalFileReader(file, channelOf(file.id()));
    try {
      opened.checkSize();
      return opened;
    } catch (StowageException e) {
      opened.close();
      throw e;
    }
  }

  /** Tries the temporary name first, since a sync may rename the file at any moment. */
  private FileChannel channelOf(FileId id) {
    UnsyncedFile draft = unsynced.get(id);
    return Stream.concat(Stream.ofNullable(draft).map(UnsyncedFile::path), Stream.of(pathOf(id)))
        .flatMap(path -> openIfPresent(id, path).stream())
        .findFirst()
        .orElseThrow(() -> DamagedFileException.missing(id));
  }

  private static Optional<FileChannel> openIfPresent(FileId id, Path path) {
    try {
      return Optional.of(FileChannel.open(path));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException e) {
      throw DiskErrors.isLackOfResources(e)
          ? DiskErrors.of("open " + path, e)
          : DamagedFileException.unreadable(id, e);
    }
  }

  public ReplicaFileReader send(DataFile file) {
    return new ReplicaFileReader(open(file));
  }

  /** Reads a whole file; a {@link DamagedFileException} unless its size and checksum are right. */
  public void verify(DataFile file) {
    try (ReplicaFileReader copy = send(file)) {
      while (copy.hasNext()) {
        copy.next(VERIFY_BYTES);
      }
    }
  }

  /** Every complete file, in no order. One that is added or deleted meanwhile may be left out. */
  public List<FileInventoryEntry> inventory() {
    Map<FileId, FileInventoryEntry> found = new HashMap<>();
    unsynced.keySet().forEach(id -> found.put(id, new FileInventoryEntry(id, false)));
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(folder)) {
      for (Path path : paths) {
        idOf(path)
            .ifPresent(id -> found.put(id, new FileInventoryEntry(id, !unsynced.containsKey(id))));
      }
    } catch (IOException e) {
      throw DiskErrors.of("list the files in " + folder, e);
    }
    return List.copyOf(found.values());
  }

  /** Deletes a file if it is there. A power cut may bring it back, whole. */
  public void delete(FileId id) {
    UnsyncedFile draft = unsynced.get(id);
    if (draft != null) {
      draft.discard();
    }
    try {
      Files.deleteIfExists(pathOf(id));
    } catch (IOException e) {
      throw DiskErrors.of("delete file " + id, e);
    }
    if (draft != null) {
      unsynced.remove(id, draft);
    }
  }

  /** Where a synced file lies, for tools that read Parquet themselves. */
  public Path pathOf(FileId id) {
    return folder.resolve(id + SUFFIX);
  }

  private static Optional<FileId> idOf(Path path) {
    Matcher name = NAME.matcher(path.getFileName().toString());
    return name.matches()
        ? Optional.of(
            new FileId(
                Long.parseLong(name.group(1)),
                Integer.parseInt(name.group(2)),
                Integer.parseInt(name.group(3))))
        : Optional.empty();
  }

  private static void createDurably(Path folder) throws IOException {
    Path parent = folder.getParent();
    if (parent != null && !Files.isDirectory(folder)) {
      createDurably(parent);
      Files.createDirectories(folder);
      syncFolder(parent);
    }
  }

  private static void syncFolder(Path folder) {
    try (FileChannel channel = FileChannel.open(folder)) {
      channel.force(true);
    } catch (IOException e) {
      throw DiskErrors.of("sync the folder " + folder, e);
    }
  }
}
