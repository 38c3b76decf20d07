package io.stowage.storage.objectstore;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalUrls;
import io.stowage.model.external.Location;
import io.stowage.model.external.StoredObject;
import io.stowage.storage.store.DiskErrors;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A location in a file system that all nodes have mounted at the same path. A symbolic link is
 * followed only if its target is under the location too. A file's version is its time of
 * modification.
 */
final class FileSystemObjectStore implements ObjectStore {
  private static final String PENDING = ".pending";

  private final Location location;

  FileSystemObjectStore(Location location) {
    this.location = location;
  }

  @Override
  public Optional<StoredObject> find(String url) {
    return perform(
        "read",
        url,
        path -> Files.isRegularFile(path) ? Optional.of(describe(url, path)) : Optional.empty());
  }

  @Override
  public void list(String prefix, Consumer<StoredObject> found) {
    String start = ExternalUrls.nameOf(prefix);
    listFolder(folderOf(prefix), start, List.of(), found);
  }

  /** {@code ancestors} are the real paths of the folders above, to which a link might lead back. */
  private void listFolder(
      String folder, String start, List<Path> ancestors, Consumer<StoredObject> found) {
    Path real = perform("list", folder, path -> path);
    if (!Files.isDirectory(real) || ancestors.contains(real)) {
      return;
    }
    List<Path> chain = Stream.concat(ancestors.stream(), Stream.of(real)).toList();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(real)) {
      for (Path entry : entries) {
        String name = entry.getFileName().toString();
        String url = folder + "/" + name;
        if (!name.startsWith(start)) {
          continue;
        }
        if (ExternalUrls.isHidden(name)) {
          found.accept(new StoredObject(url, 0, ""));
        } else if (Files.isSymbolicLink(entry) && !leadsInside(entry)) {
          // Nothing is told of its target. A job fails only if it goes on to open the link.
          found.accept(new StoredObject(url, 1, ""));
        } else if (Files.isDirectory(entry)) {
          listFolder(url, "", chain, found);
        } else {
          found.accept(describe(url, entry));
        }
      }
    } catch (IOException e) {
      throw DiskErrors.of("list " + folder, e);
    }
  }

  @Override
  public ObjectReader open(StoredObject object) {
    return perform("read", object.url(), path -> new FileReader(object, path));
  }

  @Override
  public PendingObject create(String url) {
    String token = "." + ExternalUrls.nameOf(url) + "." + UUID.randomUUID() + PENDING;
    return perform(
        "write",
        folderOf(url),
        folder -> new FileWriter(url, Files.createDirectories(folder).resolve(token)));
  }

  @Override
  public void publish(String url, String token) {
    perform(
        "write",
        folderOf(url),
        folder -> {
          Files.move(
              folder.resolve(token),
              folder.resolve(ExternalUrls.nameOf(url)),
              StandardCopyOption.ATOMIC_MOVE);
          return sync(folder);
        });
  }

  @Override
  public void discardPending(String prefix) {
    List<String> pending = new ArrayList<>();
    list(folderOf(prefix) + "/." + ExternalUrls.nameOf(prefix), file -> pending.add(file.url()));
    pending.stream().filter(url -> url.endsWith(PENDING)).forEach(this::delete);
  }

  @Override
  public boolean putIfAbsent(String url, byte[] contents) {
    return perform(
        "write",
        folderOf(url),
        folder -> {
          Path file = Files.createDirectories(folder).resolve(ExternalUrls.nameOf(url));
          try {
            Files.write(file, contents, StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
          } catch (FileAlreadyExistsException _) {
            return false;
          }
          sync(folder);
          return true;
        });
  }

  @Override
  public void delete(String url) {
    perform(
        "delete from",
        folderOf(url),
        folder -> Files.deleteIfExists(folder.resolve(ExternalUrls.nameOf(url))));
  }

  private interface PathAction<T> {
    T apply(Path path) throws IOException;
  }

  /** Performs an action on the real path of a URL, if that lies under the location. */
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

  private boolean leadsInside(Path link) throws IOException {
    return Files.exists(link) && link.toRealPath().startsWith(root());
  }

  private Path root() throws IOException {
    return realPath(pathOf(location.url()));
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
    } catch (java.nio.file.InvalidPathException e) {
      throw new StowageException(
          SqlState.INVALID_PARAMETER_VALUE,
          url + " cannot be named in this node's locale; start the nodes with LANG=C.UTF-8",
          e);
    }
  }

  private static String folderOf(String url) {
    return url.substring(0, url.lastIndexOf('/'));
  }

  private static StoredObject describe(String url, Path path) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
    return new StoredObject(url, attributes.size(), attributes.lastModifiedTime().toString());
  }

  private static Path sync(Path folder) throws IOException {
    try (FileChannel channel = FileChannel.open(folder)) {
      channel.force(true);
    }
    return folder;
  }

  private final class FileReader implements ObjectReader {
    private final StoredObject object;
    private final FileChannel channel;

    FileReader(StoredObject object, Path path) throws IOException {
      this.object = object;
      requireUnchanged();
      this.channel = FileChannel.open(path, StandardOpenOption.READ, LinkOption.NOFOLLOW_LINKS);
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
      StoredObject now =
          find(object.url()).orElseThrow(() -> ObjectStoreErrors.missing(object.url()));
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
  private static final class FileWriter implements PendingObject {
    private final String url;
    private final Path hidden;
    private final FileChannel channel;
    private boolean finished;

    FileWriter(String url, Path hidden) throws IOException {
      this.url = url;
      this.hidden = hidden;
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
      return hidden.getFileName().toString();
    }

    @Override
    public void close() {
      try (channel) {
        if (!finished) {
          Files.deleteIfExists(hidden);
        }
      } catch (IOException e) {
        throw DiskErrors.of("write " + url, e);
      }
    }
  }
}
