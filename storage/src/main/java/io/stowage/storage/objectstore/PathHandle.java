package io.stowage.storage.objectstore;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;

/**
 * Holds on to the file or folder that a path led to, whatever is later done to the names in it.
 *
 * <p>Checking that {@code /lake/in/day.csv} has no link in it, and then opening it, is not enough:
 * in between, {@code in} may become a link to any other folder. So each name is opened relative to
 * the folder before it, and no link is followed. {@link #path} then names what was opened. Java's
 * own {@code SecureDirectoryStream} cannot create folders or links, so this calls Linux directly.
 */
final class PathHandle implements AutoCloseable {
  private static final Path OPEN_FILES = Path.of("/proc/self/fd");
  private static final Charset NAMES = Charset.forName(System.getProperty("sun.jnu.encoding"));

  private static final int AT_FDCWD = -100;
  private static final int O_PATH = 0x200000;
  private static final int O_CLOEXEC = 0x80000;
  private static final int O_NOFOLLOW =
      System.getProperty("os.arch").matches("aarch64|ppc64.*") ? 0x8000 : 0x20000;
  private static final int ENOENT = 2;
  private static final int EACCES = 13;
  private static final int ENOTDIR = 20;
  private static final int RENAME_NOREPLACE = 1;
  private static final int RENAME_EXCHANGE = 2;

  private static final MemoryLayout CALL_STATE = Linker.Option.captureStateLayout();
  private static final long ERRNO =
      CALL_STATE.byteOffset(MemoryLayout.PathElement.groupElement("errno"));
  private static final MethodHandle OPENAT =
      function(
          "openat",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(3),
          Linker.Option.captureCallState("errno"));
  private static final MethodHandle CLOSE =
      function("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private static final Optional<MethodHandle> RENAMEAT2 =
      Linker.nativeLinker()
          .defaultLookup()
          .find("renameat2")
          .map(
              _ ->
                  function(
                      "renameat2",
                      FunctionDescriptor.of(
                          JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT, ADDRESS, JAVA_INT)));

  private final int descriptor;
  private boolean closed;

  private PathHandle(int descriptor) {
    this.descriptor = descriptor;
  }

  /** Opens an absolute path. One that has a link in it counts as missing. */
  static PathHandle open(Path path) throws IOException {
    return walk(path, PathHandle::child);
  }

  /** As {@link #open}, but creates the folders that are missing. */
  static PathHandle createFolders(Path path) throws IOException {
    return walk(path, PathHandle::childFolder);
  }

  /**
   * Stands for the opened file or folder until this is closed. A name that is resolved against it
   * may be a link, so use it only in calls that follow none.
   */
  Path path() {
    return OPEN_FILES.resolve(Integer.toString(descriptor));
  }

  BasicFileAttributes attributes() throws IOException {
    return Files.readAttributes(path(), BasicFileAttributes.class);
  }

  /** May be repeated, although by then the descriptor's number may be another file's. */
  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    try {
      int _ = (int) CLOSE.invokeExact(descriptor);
    } catch (Throwable e) {
      throw new IllegalStateException("could not call close", e);
    }
  }

  /**
   * Renames a file in one step, unless the name is taken. False for any failure, also where the
   * file system cannot do this, as NFS cannot.
   */
  static boolean renamesToFreeName(Path file, Path name) {
    return renames(file, name, RENAME_NOREPLACE);
  }

  /** As {@link #renamesToFreeName}, but swaps two names that both exist. */
  static boolean exchanges(Path file, Path name) {
    return renames(file, name, RENAME_EXCHANGE);
  }

  private static boolean renames(Path file, Path name, int flag) {
    if (RENAMEAT2.isEmpty()) {
      return false;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment from = text(arena, file.toString());
      MemorySegment to = text(arena, name.toString());
      return (int) RENAMEAT2.get().invokeExact(AT_FDCWD, from, AT_FDCWD, to, flag) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("could not call renameat2", e);
    }
  }

  private static MemorySegment text(Arena arena, String name) {
    return arena.allocateFrom(JAVA_BYTE, (name + '\0').getBytes(NAMES));
  }

  private interface Step {
    PathHandle take(PathHandle folder, String name) throws IOException;
  }

  private static PathHandle walk(Path path, Step step) throws IOException {
    if (!Files.isDirectory(OPEN_FILES)) {
      throw new IOException("a location in a file system needs Linux, with /proc mounted");
    }
    PathHandle reached = openAt(AT_FDCWD, "/");
    for (Path name : path) {
      try (PathHandle folder = reached) {
        reached = step.take(folder, name.toString());
      }
    }
    return reached;
  }

  private PathHandle child(String name) throws IOException {
    PathHandle child = openAt(descriptor, name);
    try {
      if (child.attributes().isSymbolicLink()) {
        throw new NoSuchFileException(name);
      }
      return child;
    } catch (IOException e) {
      child.close();
      throw e;
    }
  }

  private PathHandle childFolder(String name) throws IOException {
    try {
      return child(name);
    } catch (NoSuchFileException _) {
      try {
        Files.createDirectory(path().resolve(name));
      } catch (FileAlreadyExistsException _) {
        // Another task of the same job was first.
      }
      DurableFolders.sync(path());
      return child(name);
    }
  }

  private static PathHandle openAt(int folder, String name) throws IOException {
    int opened;
    int errno;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(CALL_STATE);
      MemorySegment text = text(arena, name);
      opened = (int) OPENAT.invokeExact(state, folder, text, O_PATH | O_NOFOLLOW | O_CLOEXEC);
      errno = state.get(JAVA_INT, ERRNO);
    } catch (Throwable e) {
      throw new IllegalStateException("could not call openat", e);
    }
    if (opened >= 0) {
      return new PathHandle(opened);
    }
    throw switch (errno) {
      case ENOENT, ENOTDIR -> new NoSuchFileException(name);
      case EACCES -> new AccessDeniedException(name);
      default -> new FileSystemException(name, null, "error number " + errno);
    };
  }

  @SuppressWarnings("restricted")
  private static MethodHandle function(
      String name, FunctionDescriptor signature, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
  }
}
