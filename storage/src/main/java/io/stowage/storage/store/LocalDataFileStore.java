package io.stowage.storage.store;

import io.stowage.model.error.StowageException;
import io.stowage.model.metric.WorkCounter;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.storage.disk.Disk;
import io.stowage.storage.disk.DiskErrors;
import io.stowage.storage.disk.DiskSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Stores a worker's immutable data files, each on one of its disks. Safe for many threads.
 *
 * <p>A file can be read as soon as it is complete, so that it can be replicated while it is being
 * synced. Only {@link #sync} gives it its final name and makes it survive a restart.
 */
public final class LocalDataFileStore implements DataFileSink {
  private static final String SUFFIX = ".parquet";
  private static final Pattern NAME = Pattern.compile("(-?\\d+)-(-?\\d+)-(\\d+)\\" + SUFFIX);
  private static final int VERIFY_BYTES = 1 << 18;

  /** Files are synced in parallel, so that they share the file system's journal commits. */
  private static final int SYNC_THREADS = 8;

  private final DiskSet disks;
  private final String folderName;

  /** The disk of each synced file. It stays empty on a worker that has only one. */
  private final Map<FileId, Disk> locations = new ConcurrentHashMap<>();

  /**
   * All disks of a file that was found on several, because it was restored while one of them was
   * out of use. Only its checksum, which its first reader brings, tells which is intact.
   */
  private final Map<FileId, List<Disk>> duplicates = new ConcurrentHashMap<>();

  /** The files of batches whose sync has failed, perhaps for only one of them. */
  private final Set<UnsyncedFile> leftByFailedSyncs = ConcurrentHashMap.newKeySet();

  private final Map<FileId, UnsyncedFile> unsynced = new ConcurrentHashMap<>();
  private final AtomicLong draftNumbers = new AtomicLong();
  private final Map<Disk, FsyncBatcher> folderSyncs;
  private final Executor syncThreads =
      new ThreadPoolExecutor(
          0,
          SYNC_THREADS,
          10,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("file-sync-", 0).daemon().factory(),
          new ThreadPoolExecutor.CallerRunsPolicy());

  private volatile ObjLongConsumer<Path> attemptRecorder = (_, _) -> {};

  private LocalDataFileStore(DiskSet disks, String folderName) {
    this.disks = disks;
    this.folderName = folderName;
    this.folderSyncs =
        disks.working().stream()
            .collect(
                Collectors.toMap(disk -> disk, disk -> new FsyncBatcher(() -> syncNames(disk))));
  }

  /** Opens or creates the store in a folder of its own, and deletes whatever was never synced. */
  public static LocalDataFileStore in(Path folder) {
    return on(DiskSet.of(List.of(folder)), "");
  }

  /** As {@link #in}, with a folder of this name on each disk. */
  public static LocalDataFileStore on(DiskSet disks, String folderName) {
    LocalDataFileStore store = new LocalDataFileStore(disks, folderName);
    try {
      var _ = disks.onEach(store::recover);
    } catch (IOException e) {
      throw DiskErrors.of("open the file store in " + store.folderOn(store.firstDisk()), e);
    }
    return store;
  }

  private Path recover(Disk disk) throws IOException {
    Path folder = folderOn(disk);
    createDurably(folder);
    // The last process may have died between a rename and the folder's sync.
    syncFolder(folder);
    for (Path path : list(folder)) {
      if (path.toString().endsWith(UnsyncedFile.SUFFIX)) {
        deleteLeftover(path);
      } else if (hasSeveralDisks()) {
        idOf(path).ifPresent(id -> noteFound(id, disk));
      }
    }
    return folder;
  }

  private void noteFound(FileId id, Disk disk) {
    Disk first = locations.putIfAbsent(id, disk);
    if (first != null) {
      duplicates.computeIfAbsent(id, _ -> new CopyOnWriteArrayList<>(List.of(first))).add(disk);
    }
  }

  private void keepOneIntactReplica(DataFile file) {
    duplicates.getOrDefault(file.id(), List.of()).stream()
        .filter(disk -> works(disk) && isIntactOn(disk, file))
        .findFirst()
        .ifPresent(
            intact ->
                // A replica that arrives meanwhile settles it instead.
                unsynced.computeIfAbsent(
                    file.id(),
                    id -> {
                      if (duplicates.containsKey(id)) {
                        locations.put(id, intact);
                        deleteDuplicatesBeside(intact, id);
                      }
                      return null;
                    }));
  }

  private boolean isIntactOn(Disk disk, DataFile file) {
    try (LocalFileReader reader =
        openIfPresent(file, disk, pathOn(disk, file.id()))
            .orElseThrow(() -> DamagedFileException.missing(file.id()))) {
      reader.checkSize();
      readWhole(new ReplicaFileReader(reader, 0), _ -> {});
      return true;
    } catch (DamagedFileException _) {
      return false;
    }
  }

  private void deleteDuplicatesBeside(Disk kept, FileId id) {
    Objects.requireNonNullElse(duplicates.remove(id), List.<Disk>of()).stream()
        .filter(disk -> !disk.equals(kept) && works(disk))
        .forEach(disk -> deleteLeftover(pathOn(disk, id)));
  }

  private static void deleteLeftover(Path draft) {
    try {
      Files.deleteIfExists(draft);
    } catch (IOException e) {
      System.getLogger(LocalDataFileStore.class.getName())
          .log(System.Logger.Level.WARNING, "could not delete %s: %s".formatted(draft, e));
    }
  }

  @Override
  public LocalFileWriter create(FileId id) {
    return create(id, () -> {});
  }

  /** Creates a file that calls {@code onGrowth} on its writer's thread after each write. */
  public LocalFileWriter create(FileId id, Runnable onGrowth) {
    return create(id, _ -> onGrowth.run(), this::add);
  }

  LocalFileWriter create(
      FileId id, Consumer<ByteBuffer> onWritten, Consumer<UnsyncedFile> onComplete) {
    WorkCounter.FILES.increment();
    String name = id + "." + draftNumbers.incrementAndGet() + UnsyncedFile.SUFFIX;
    try {
      return disks.createOnAny(
          disk -> {
            UnsyncedFile draft = new UnsyncedFile(id, disk, folderOn(disk).resolve(name));
            FileChannel channel =
                FileChannel.open(
                    draft.path(), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
            return new LocalFileWriter(draft, channel, onWritten, onComplete);
          });
    } catch (IOException e) {
      throw DiskErrors.of("create file " + id, e);
    }
  }

  /** Starts to receive a replica, which replaces a damaged one if there is one. */
  public ReplicaFileWriter receive(FileId id) {
    return new ReplicaFileWriter(id, create(id));
  }

  /** Two unsynced replicas of one file have the same bytes, so the first is kept. */
  void add(UnsyncedFile draft) {
    unsynced.computeIfPresent(draft.id(), (_, first) -> works(first.disk()) ? first : null);
    if (unsynced.putIfAbsent(draft.id(), draft) != null) {
      draft.discard();
    }
  }

  /**
   * Tells the recorder of each file's disk folder and attempt, before the file's name is synced.
   */
  public void beforeSyncingNames(ObjLongConsumer<Path> recorder) {
    attemptRecorder = recorder;
  }

  /** Returns once these complete files and their names would survive a power cut. */
  public void sync(Collection<FileId> ids) {
    List<UnsyncedFile> drafts = new ArrayList<>();
    for (FileId id : ids) {
      UnsyncedFile draft = unsynced.get(id);
      if (draft != null) {
        drafts.add(draft);
      } else if (!hasSynced(id)) {
        throw DamagedFileException.missing(id);
      }
    }
    if (!drafts.isEmpty()) {
      try {
        List<Disk> used = drafts.stream().map(UnsyncedFile::disk).distinct().toList();
        untilGivenUp(used, drafts.getFirst().id(), () -> syncOn(used, drafts));
        drafts.forEach(this::noteSynced);
      } catch (StowageException e) {
        leftByFailedSyncs.addAll(drafts);
        throw e;
      }
    }
  }

  private boolean syncOn(List<Disk> used, List<UnsyncedFile> drafts) {
    drafts.forEach(draft -> attemptRecorder.accept(draft.disk().folder(), draft.id().attempt()));
    syncAndRenameAll(drafts);
    used.forEach(disk -> Objects.requireNonNull(folderSyncs.get(disk)).await());
    return true;
  }

  /** Does some work with a synced file, but waits no longer once its disk has been given up. */
  public <T> T untilDiskIsGivenUp(FileId id, Supplier<T> work) {
    return untilGivenUp(diskOf(id).stream().toList(), id, work);
  }

  private <T> T untilGivenUp(List<Disk> used, FileId id, Supplier<T> work) {
    try {
      return disks.untilGivenUp(used, work::get);
    } catch (IOException e) {
      throw DamagedFileException.unreadable(id, e);
    }
  }

  /** Nobody asks for these again, and only synced files are ever collected as garbage. */
  private void finishFailedSyncs() {
    for (UnsyncedFile draft : List.copyOf(leftByFailedSyncs)) {
      try {
        if (draft.equals(unsynced.get(draft.id())) && works(draft.disk())) {
          sync(List.of(draft.id()));
        }
        if (!works(draft.disk())) {
          unsynced.remove(draft.id(), draft);
        }
        leftByFailedSyncs.remove(draft);
      } catch (StowageException _) {
        // The next inventory tries again.
      }
    }
  }

  /** A replica on another disk is replaced, as the rename replaces one on the same disk. */
  private void noteSynced(UnsyncedFile draft) {
    unsynced.computeIfPresent(
        draft.id(),
        (id, current) -> {
          if (!current.equals(draft)) {
            return current;
          }
          Disk before =
              hasSeveralDisks() && works(draft.disk()) ? locations.put(id, draft.disk()) : null;
          if (before != null && !before.equals(draft.disk()) && works(before)) {
            deleteLeftover(pathOn(before, id));
          }
          if (works(draft.disk())) {
            deleteDuplicatesBeside(draft.disk(), id);
          }
          return null;
        });
    if (!works(draft.disk())) {
      throw DamagedFileException.missing(draft.id());
    }
  }

  private void syncAndRenameAll(List<UnsyncedFile> drafts) {
    CompletableFuture<?>[] others =
        drafts.stream()
            .skip(1)
            .map(draft -> CompletableFuture.runAsync(() -> syncAndRename(draft), syncThreads))
            .toArray(CompletableFuture<?>[]::new);
    var first = CompletableFuture.runAsync(() -> syncAndRename(drafts.getFirst()), Runnable::run);
    try {
      CompletableFuture.allOf(first, CompletableFuture.allOf(others)).join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof StowageException cause ? cause : e;
    }
  }

  private void syncAndRename(UnsyncedFile draft) {
    try {
      draft.forceAndRename(pathOn(draft.disk(), draft.id()));
    } catch (StowageException e) {
      unsynced.remove(draft.id(), draft);
      throw e;
    }
  }

  /**
   * Opens a file for reading; a {@link DamagedFileException} if it is absent or of another size.
   */
  public LocalFileReader open(DataFile file) {
    if (duplicates.containsKey(file.id())) {
      keepOneIntactReplica(file);
    }
    LocalFileReader opened = readerOf(file);
    try {
      opened.checkSize();
      return opened;
    } catch (StowageException e) {
      opened.close();
      throw e;
    }
  }

  /** Tries the temporary name first, since a sync may rename the file at any moment. */
  private LocalFileReader readerOf(DataFile file) {
    FileId id = file.id();
    return Optional.ofNullable(unsynced.get(id))
        .flatMap(
            draft ->
                openIfPresent(file, draft.disk(), draft.path())
                    .or(() -> openIfPresent(file, draft.disk(), pathOn(draft.disk(), id))))
        .or(() -> diskOf(id).flatMap(disk -> openIfPresent(file, disk, pathOn(disk, id))))
        .orElseThrow(() -> DamagedFileException.missing(id));
  }

  private static Optional<LocalFileReader> openIfPresent(DataFile file, Disk disk, Path path) {
    try {
      return Optional.of(new LocalFileReader(file, FileChannel.open(path), disk));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IOException e) {
      disk.suspect();
      throw DiskErrors.isLackOfResources(e)
          ? DiskErrors.of("open " + path, e)
          : DamagedFileException.unreadable(file.id(), e);
    }
  }

  public ReplicaFileReader send(DataFile file) {
    return send(file, 0);
  }

  /** Reads a file whose bytes before {@code start} have been sent already. */
  public ReplicaFileReader send(DataFile file, long start) {
    return new ReplicaFileReader(open(file), start);
  }

  /** Reads a whole file; a {@link DamagedFileException} unless its size and checksum are right. */
  public void verify(DataFile file) {
    readWhole(file, _ -> {});
  }

  void readWhole(DataFile file, Consumer<ByteBuffer> onChunk) {
    try (ReplicaFileReader copy = send(file)) {
      readWhole(copy, onChunk);
    }
  }

  private static void readWhole(ReplicaFileReader copy, Consumer<ByteBuffer> onChunk) {
    while (copy.hasNext()) {
      onChunk.accept(copy.next(VERIFY_BYTES));
    }
  }

  /** Every complete file, in no order. One that is added or deleted meanwhile may be left out. */
  public List<FileInventoryEntry> inventory() {
    finishFailedSyncs();
    Map<FileId, FileInventoryEntry> found = new HashMap<>();
    unsynced.keySet().forEach(id -> found.put(id, new FileInventoryEntry(id, false)));
    try {
      for (List<Path> paths : disks.onEach(disk -> list(folderOn(disk)))) {
        paths.stream()
            .flatMap(path -> idOf(path).stream())
            .forEach(id -> found.put(id, new FileInventoryEntry(id, !unsynced.containsKey(id))));
      }
    } catch (IOException e) {
      throw DiskErrors.of("list the files in " + folderOn(firstDisk()), e);
    }
    return List.copyOf(found.values());
  }

  private static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> paths = Files.list(folder)) {
      return paths.toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Whether a file is here under its final name. */
  public boolean hasSynced(FileId id) {
    return diskOf(id).filter(disk -> Files.exists(pathOn(disk, id))).isPresent();
  }

  public DiskSet disks() {
    return disks;
  }

  /** Deletes a file if it is there. A power cut may bring it back, whole. */
  @Override
  public void delete(FileId id) {
    UnsyncedFile draft = unsynced.get(id);
    if (draft != null) {
      draft.discard();
    }
    try {
      for (Disk each : duplicates.getOrDefault(id, List.of())) {
        if (works(each)) {
          Files.deleteIfExists(pathOn(each, id));
        }
      }
      duplicates.remove(id);
      Optional<Disk> disk = diskOf(id);
      if (disk.isPresent()) {
        Files.deleteIfExists(pathOn(disk.get(), id));
        locations.remove(id, disk.get());
      }
      if (draft != null && hasSeveralDisks()) {
        Files.deleteIfExists(pathOn(draft.disk(), id));
      }
    } catch (IOException e) {
      throw DiskErrors.of("delete file " + id, e);
    }
    if (draft != null) {
      unsynced.remove(id, draft);
    }
  }

  /** Where a synced file lies, for tools that read Parquet themselves. */
  public Path pathOf(FileId id) {
    return pathOn(diskOf(id).orElseGet(this::firstDisk), id);
  }

  private Optional<Disk> diskOf(FileId id) {
    return hasSeveralDisks()
        ? Optional.ofNullable(locations.get(id)).filter(this::works)
        : Optional.of(firstDisk());
  }

  private boolean hasSeveralDisks() {
    return folderSyncs.size() > 1;
  }

  private boolean works(Disk disk) {
    return disks.working().contains(disk);
  }

  private Disk firstDisk() {
    return disks.working().getFirst();
  }

  private Path folderOn(Disk disk) {
    return folderIn(disk.folder());
  }

  /** Where the files are on the disk that has this folder. */
  public Path folderIn(Path diskFolder) {
    return diskFolder.resolve(folderName);
  }

  private Path pathOn(Disk disk, FileId id) {
    return folderOn(disk).resolve(id + SUFFIX);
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

  private void syncNames(Disk disk) {
    try {
      disk.pace().syncs().time(() -> syncFolder(folderOn(disk)));
    } catch (IOException e) {
      disk.suspect();
      throw DiskErrors.of("sync the folder " + folderOn(disk), e);
    }
  }

  private static void syncFolder(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder)) {
      WorkCounter.SYNCS.increment();
      channel.force(true);
    }
  }
}
