package io.stowage.storage.objectstore;

import static io.stowage.model.external.ExternalUrls.folderOf;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.Location;
import io.stowage.model.external.StoredObject;
import io.stowage.storage.disk.DiskErrors;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.FileSystemLoopException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A location in a file system that all nodes have mounted at the same path. A symbolic link is
 * followed only if its target is under the location too. A file's version is its time of
 * modification.
 *
 * <p>Others may change the folders at any moment. So a URL is first resolved to a path without
 * links, that path is checked, and whatever is then done goes through a {@link PathHandle} of it.
 */
final class FileSystemObjectStore implements ObjectStore, FolderRenamer {
  static final String PENDING = ".pending";
  private static final String DELETED = "deleted";
  private static final int MOST_LINKS = 40;
  private static final int FIRST_FILES = 1000;

  private final Location location;

  FileSystemObjectStore(Location location) {
    this.location = location;
  }

  @Override
  public Optional<StoredObject> find(String url) {
    return perform(
        "read",
        url,
        path ->
            attributesOf(path)
                .filter(BasicFileAttributes::isRegularFile)
                .map(attributes -> describe(url, attributes)));
  }

  @Override
  public boolean isFolder(String url) {
    return perform(
        "list",
        url,
        path -> attributesOf(path).filter(BasicFileAttributes::isDirectory).isPresent());
  }

  @Override
  public List<String> firstFilesIn(String folder) {
    if (!isFolder(folder)) {
      return List.of();
    }
    return inFolderOf(
        "list",
        folder + "/.",
        opened -> {
          try (Stream<Path> entries = Files.list(opened)) {
            return entries.limit(FIRST_FILES).map(it -> folder + "/" + it.getFileName()).toList();
          }
        });
  }

  @Override
  public void list(String prefix, Consumer<StoredObject> found) {
    list(prefix, found, ListingObserver.NONE);
  }

  @Override
  public void list(String prefix, Consumer<StoredObject> found, ListingObserver observer) {
    String start = ExternalUrls.nameOf(prefix);
    new FileSystemListing(this, found, observer).listFolder(folderOf(prefix), start, List.of());
  }

  Path realPathOf(String folder) {
    return perform("list", folder, path -> path);
  }

  @Override
  public String realUrlOf(String url) {
    return perform(
        "read", url, real -> "file://" + pathOf(location.url()).resolve(root().relativize(real)));
  }

  @Override
  public ObjectReader open(StoredObject object) {
    return perform(
        "read",
        object.url(),
        path -> {
          try (PathHandle file = PathHandle.open(path)) {
            return new FileReader(object, file);
          }
        });
  }

  @Override
  public PendingObject create(String url) {
    requireOrdinaryFolders(url);
    String token = newToken(url);
    return inCreatedFolderOf(url, folder -> new FileWriter(url, folder.resolve(token)));
  }

  /**
   * No file can replace a folder, and a pending file must be deleted in one step. So a folder with
   * such a name would keep a COPY into the one above it from ever ending, or from starting.
   */
  private void requireOrdinaryFolders(String url) {
    for (String folder = folderOf(url);
        folder.length() > location.url().length();
        folder = folderOf(folder)) {
      String name = ExternalUrls.nameOf(folder);
      if (isReserved(name)) {
        throw new StowageException(
            SqlState.INVALID_PARAMETER_VALUE,
            "cannot write %s, since COPY keeps the name %s for its own files; choose another"
                .formatted(url, name));
      }
    }
  }

  private static boolean isReserved(String name) {
    return name.equals(ExternalUrls.SUCCESS_MARKER)
        || name.equals(ExternalUrls.INCOMPLETE_MARKER)
        || (name.startsWith(".") && name.endsWith(PENDING));
  }

  @Override
  public void publish(String url, String token) {
    publish(url, token, "");
  }

  /**
   * The folder is synced after a failure too, since a process that died may have moved the file.
   */
  @Override
  public void publish(String url, String token, String witness) {
    inFolderOf(
        "write",
        url,
        folder -> {
          try {
            Files.move(
                folder.resolve(token),
                folder.resolve(ExternalUrls.nameOf(url)),
                StandardCopyOption.ATOMIC_MOVE);
            if (!witness.isEmpty()) {
              mark(folder, witness);
            }
          } finally {
            DurableFolders.sync(folder);
          }
          return folder;
        });
  }

  @Override
  public void mark(String url, String witness) {
    if (!witness.isEmpty()) {
      inFolderOf(
          "write",
          url,
          folder -> {
            mark(folder, witness);
            return folder;
          });
    }
  }

  private static void mark(Path folder, String witness) {
    try {
      Files.move(
          folder.resolve(witness), folder.resolve(marked(witness)), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException _) {
      // The file has appeared all the same.
    }
  }

  /** It is no longer than the witness's own name, which may be as long as a name can be. */
  private static String marked(String witness) {
    return witness.substring(0, witness.length() - PENDING.length() - 1) + "+" + PENDING;
  }

  @Override
  public boolean isMarked(String url, String witness) {
    return isPending(url, marked(witness));
  }

  @Override
  public void discardWitness(String url, String witness) {
    if (!deleteIfExists(folderOf(url) + "/" + witness)) {
      discard(url, marked(witness));
    }
  }

  @Override
  public boolean publishUnlessGone(String url, String token, String witness) {
    try {
      publish(url, token, witness);
      return true;
    } catch (StowageException e) {
      if (e.state() != SqlState.UNDEFINED_FILE) {
        throw isPending(url, token) ? new PublishingRefusedException(e) : e;
      }
      return false;
    }
  }

  private static String newToken(String url) {
    return "." + ExternalUrls.nameOf(url) + "." + UUID.randomUUID() + PENDING;
  }

  @Override
  public boolean publishIfAbsent(String url, String token) {
    return inFolderOf(
        "write",
        url,
        folder -> {
          try {
            moveToFreeName(folder.resolve(token), folder.resolve(ExternalUrls.nameOf(url)));
          } catch (FileAlreadyExistsException _) {
            return false;
          }
          discard(url, token);
          return true;
        });
  }

  @Override
  public boolean publishInPlaceOf(StoredObject found, String token) {
    new FileExchange(this, found.url(), token).replace(found.sizeAndVersion());
    return true;
  }

  @Override
  public void recoverReplacement(String url, String token, String replaced, String own) {
    new FileExchange(this, url, token).recover(replaced, own);
  }

  /** Swaps a file with a hidden one beside it. False if either is missing, or for any failure. */
  boolean exchanges(String url, String hidden) {
    return inFolderOf(
        "write",
        url,
        folder ->
            PathHandle.exchanges(folder.resolve(hidden), folder.resolve(ExternalUrls.nameOf(url))));
  }

  /**
   * A link is atomic too in refusing a name that is taken, but leaves the file pending. Some file
   * systems can do neither.
   */
  private static void moveToFreeName(Path file, Path name) throws IOException {
    if (PathHandle.renamesToFreeName(file, name)) {
      return;
    }
    try {
      Files.createLink(name, file);
    } catch (FileSystemException _) {
      Files.move(file, name);
    }
  }

  @Override
  public Optional<FolderRenamer> renamerFor(String url) {
    return (folderOf(url).length() >= location.url().length()
            && !isReserved(ExternalUrls.nameOf(url)))
        ? Optional.of(this)
        : Optional.empty();
  }

  @Override
  public void createFolder(String url) {
    inCreatedFolderOf(url + "/.", folder -> folder);
  }

  @Override
  public void move(String from, String to) {
    moveUnsynced(from, to);
    sync(to);
  }

  private void moveUnsynced(String from, String to) {
    inFolderOf(
        "move from",
        from,
        source ->
            inFolderOf(
                "move to",
                to,
                target ->
                    Files.move(
                        source.resolve(ExternalUrls.nameOf(from)),
                        target.resolve(ExternalUrls.nameOf(to)),
                        StandardCopyOption.ATOMIC_MOVE)));
  }

  @Override
  public boolean renameIfFree(String url, String name) {
    return changeFolderOf(
        "write",
        url,
        folder ->
            PathHandle.renamesToFreeName(
                folder.resolve(ExternalUrls.nameOf(url)), folder.resolve(name)));
  }

  @Override
  public Optional<StoredObject> findPending(String url, String token) {
    return find(folderOf(url) + "/" + token);
  }

  @Override
  public boolean isPending(String url, String token) {
    return findPending(url, token).isPresent();
  }

  @Override
  public void discard(String url, String token) {
    delete(folderOf(url) + "/" + token);
  }

  @Override
  public void discardPendingAtAnyDepth(String prefix, List<String> known) {
    Set<String> prefixes = new TreeSet<>(Set.of(prefix));
    String name = ExternalUrls.nameOf(prefix);
    known.forEach(url -> prefixes.add(folderOf(url) + "/" + name));
    list(
        folderOf(prefix) + "/",
        file -> {
          if (ExternalUrls.nameOf(file.url()).startsWith("." + name)) {
            prefixes.add(folderOf(file.url()) + "/" + name);
          }
        });
    prefixes.forEach(this::discardPending);
  }

  @Override
  public void discardPending(String prefix) {
    List<String> pending = new ArrayList<>();
    list(folderOf(prefix) + "/." + ExternalUrls.nameOf(prefix), file -> pending.add(file.url()));
    pending.stream().filter(url -> url.endsWith(PENDING)).forEach(this::deletePending);
    // Whoever takes over from a process that died relies on all that it did.
    sync(prefix);
  }

  @Override
  public void sync(String url) {
    var _ = changeFolderOf("sync", url, _ -> false);
  }

  private void deletePending(String url) {
    if (isFolder(url)) {
      delete(url + "/" + DELETED);
    }
    delete(url);
  }

  /**
   * No call deletes a name only on a condition. So the file is moved into a hidden folder, which
   * fails once that folder has been discarded.
   */
  @Override
  public Runnable prepareDeletion(StoredObject version) {
    String url = version.url();
    String token = newToken(url);
    String bin = folderOf(url) + "/" + token;
    inFolderOf(
        "delete from",
        url,
        folder -> {
          Path made = Files.createDirectory(folder.resolve(token));
          DurableFolders.sync(folder);
          return made;
        });
    return () -> {
      if (find(url).equals(Optional.of(version))) {
        moveUnsynced(url, bin + "/" + DELETED);
      }
      deletePending(bin);
    };
  }

  @Override
  public void delete(String url) {
    var _ = deleteIfExists(url);
  }

  private boolean deleteIfExists(String url) {
    return changeFolderOf(
        "delete from",
        url,
        folder -> Files.deleteIfExists(folder.resolve(ExternalUrls.nameOf(url))));
  }

  /** Changes a folder and syncs it, if it exists. */
  private boolean changeFolderOf(String verb, String url, PathAction<Boolean> change) {
    return perform(
        verb,
        folderOf(url),
        path -> {
          try (PathHandle folder = PathHandle.open(path)) {
            boolean changed = change.apply(folder.path());
            DurableFolders.sync(folder.path());
            return changed;
          } catch (NoSuchFileException _) {
            return false;
          }
        });
  }

  private interface PathAction<T> {
    T apply(Path path) throws IOException;
  }

  /** The action gets a path that stands for the open folder, and must follow no link in it. */
  private <T> T inFolderOf(String verb, String url, PathAction<T> action) {
    return perform(
        verb,
        folderOf(url),
        path -> {
          try (PathHandle folder = PathHandle.open(path)) {
            return action.apply(folder.path());
          }
        });
  }

  /** As {@link #inFolderOf}, but creates the folders that are missing. */
  private <T> T inCreatedFolderOf(String url, PathAction<T> action) {
    return perform(
        "write",
        folderOf(url),
        path -> {
          try (PathHandle folder = PathHandle.createFolders(path)) {
            return action.apply(folder.path());
          }
        });
  }

  /**
   * Gives an action the real path of a URL, if that lies under the location. The action may only
   * open it as a {@link PathHandle}.
   */
  private <T> T perform(String verb, String url, PathAction<T> action) {
    ObjectStoreErrors.requireUnder(location, url.equals("file://") ? "/" : url);
    try {
      Path real = realPath(pathOf(url));
      if (!real.startsWith(root())) {
        throw ObjectStoreErrors.outside(url, location);
      }
      return action.apply(real);
    } catch (NoSuchFileException _) {
      throw ObjectStoreErrors.missing(url);
    } catch (IOException e) {
      throw DiskErrors.of(verb + " " + url, e);
    }
  }

  /** What a symbolic link leads to, if that exists under the location. */
  Optional<BasicFileAttributes> targetInside(String url) throws IOException {
    Path link = pathOf(url);
    if (!Files.exists(link)) {
      return Optional.empty();
    }
    Path target = link.toRealPath();
    return target.startsWith(root()) ? attributesOf(target) : Optional.empty();
  }

  private static Optional<BasicFileAttributes> attributesOf(Path real) throws IOException {
    try (PathHandle file = PathHandle.open(real)) {
      return Optional.of(file.attributes());
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /**
   * The real path of the location. Whoever can write to a folder above it could put a link in its
   * place, so only the links of root and of this node's account are followed.
   */
  private Path root() throws IOException {
    Path root = pathOf(location.url());
    for (int followed = 0; followed <= MOST_LINKS; followed++) {
      Path link = root.getRoot();
      int names = 0;
      while (names < root.getNameCount() && !Files.isSymbolicLink(link)) {
        link = link.resolve(root.getName(names++));
      }
      if (!Files.isSymbolicLink(link)) {
        return root.normalize();
      }
      Object owner = Files.getAttribute(link, "unix:uid", LinkOption.NOFOLLOW_LINKS);
      if (!owner.equals(0)
          && !owner.equals(Files.getAttribute(Path.of("/proc/self"), "unix:uid"))) {
        throw ObjectStoreErrors.foreignLink(link, location);
      }
      root = link.resolveSibling(Files.readSymbolicLink(link)).resolve(rest(root, names));
    }
    throw new FileSystemLoopException(location.url());
  }

  private static Path rest(Path path, int skipped) {
    return skipped == path.getNameCount()
        ? Path.of("")
        : path.subpath(skipped, path.getNameCount());
  }

  /** Resolves the links in as much of a path as exists. A link to nothing is an error. */
  private static Path realPath(Path path) throws IOException {
    Path parent = path.getParent();
    return parent == null || Files.exists(path, LinkOption.NOFOLLOW_LINKS)
        ? path.toRealPath()
        : realPath(parent).resolve(path.getFileName());
  }

  private static Path pathOf(String url) {
    try {
      return Path.of(ExternalUrls.withoutScheme(url));
    } catch (InvalidPathException e) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE,
          url + " cannot be named in this node's locale; start the nodes with LANG=C.UTF-8",
          e);
    }
  }

  static StoredObject describe(String url, BasicFileAttributes attributes) {
    return new StoredObject(url, attributes.size(), attributes.lastModifiedTime().toString());
  }

  private final class FileReader implements ObjectReader {
    private final StoredObject object;
    private final FileChannel channel;

    FileReader(StoredObject object, PathHandle file) throws IOException {
      this.object = object;
      BasicFileAttributes attributes = file.attributes();
      if (!attributes.isRegularFile()) {
        throw ObjectStoreErrors.missing(object.url());
      }
      requireSame(describe(object.url(), attributes));
      this.channel = FileChannel.open(file.path(), StandardOpenOption.READ);
    }

    @Override
    public StoredObject object() {
      return object;
    }

    /** The version is checked after the read, so no bytes of another version are ever returned. */
    @Override
    public byte[] read(long offset, int length) {
      ByteBuffer bytes = ByteBuffer.allocate(length);
      try {
        while (bytes.hasRemaining()) {
          if (channel.read(bytes, offset + bytes.position()) < 0) {
            throw ObjectStoreErrors.changed(object.url());
          }
        }
      } catch (IOException e) {
        throw DiskErrors.of("read " + object.url(), e);
      }
      requireUnchanged();
      return bytes.array();
    }

    private void requireUnchanged() {
      requireSame(find(object.url()).orElseThrow(() -> ObjectStoreErrors.missing(object.url())));
    }

    private void requireSame(StoredObject now) {
      if (now.size() != object.size()
          || !(object.version().isEmpty() || object.version().equals(now.version()))) {
        throw ObjectStoreErrors.changed(object.url());
      }
    }

    @Override
    public void close() {
      try {
        channel.close();
      } catch (IOException e) {
        throw DiskErrors.of("close " + object.url(), e);
      }
    }
  }

  /** Writes a hidden file, which publishing renames. */
  private final class FileWriter implements PendingObject {
    private final String url;
    private final String token;
    private final FileChannel channel;
    private boolean finished;

    FileWriter(String url, Path hidden) throws IOException {
      this.url = url;
      this.token = hidden.getFileName().toString();
      this.channel =
          FileChannel.open(hidden, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    }

    @Override
    public void write(ByteBuffer bytes) {
      try {
        while (bytes.hasRemaining()) {
          channel.write(bytes);
        }
      } catch (IOException e) {
        throw DiskErrors.of("write " + url, e);
      }
    }

    @Override
    public String finish() {
      try {
        channel.force(true);
      } catch (IOException e) {
        throw DiskErrors.of("write " + url, e);
      }
      finished = true;
      return token;
    }

    @Override
    public void close() {
      try (channel) {
        if (!finished) {
          discard(url, token);
        }
      } catch (IOException e) {
        throw DiskErrors.of("write " + url, e);
      }
    }
  }
}
