package io.stowage.catalog.disk;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.stowage.catalog.codec.CatalogFileSignature;
import io.stowage.catalog.codec.MembersProto;
import io.stowage.catalog.codec.ProtoCodec;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.disk.OwnerOnlyFiles;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.version.SoftwareRelease;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * The data folder of one catalog member, locked for one process. It holds a small metadata file,
 * named {@code metadata}, that identifies the member, and Ratis's log and snapshots under {@code
 * raft}.
 */
public final class CatalogMemberFolder implements AutoCloseable {
  /**
   * Identifies the member that the folder belongs to. Members are numbered in the order of their
   * addresses, so those must never change.
   */
  public record MemberIdentity(UUID cluster, List<NodeAddress> members, NodeAddress self) {}

  /**
   * What a member stores outside its Raft log.
   *
   * @param promised the highest epoch that may be in use
   * @param blank whether the folder was found empty, and the member has not caught up since
   * @param version the cluster version of the release that wrote it, or 0 before version 6. Earlier
   *     releases refuse the folder because of it.
   */
  record MemberMetadata(MemberIdentity owner, long promised, boolean blank, int version) {
    MemberMetadata(MemberIdentity owner, long promised, boolean blank) {
      this(owner, promised, blank, SoftwareRelease.CURRENT.newestVersion());
    }
  }

  static final ProtoCodec<MemberMetadata, MembersProto.MemberMetadata> METADATA =
      new ProtoCodec<>(MemberMetadata.class, MembersProto.MemberMetadata.getDefaultInstance());

  private static final int PROBE_BYTES = 4 << 20;

  private final Path root;
  private FileChannel lock;
  private MemberMetadata metadata;

  private CatalogMemberFolder(Path root, FileChannel lock, MemberMetadata metadata) {
    this.root = root;
    this.lock = lock;
    this.metadata = metadata;
  }

  public static CatalogMemberFolder open(Path root, MemberIdentity owner) throws IOException {
    FileChannel lock =
        FileChannel.open(
            OwnerOnlyFiles.folder(root).resolve("lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    try {
      if (!tryLock(lock)) {
        throw new StowageException(
            SqlState.IO_ERROR,
            "another catalog node is using %s; stop it, or choose another folder".formatted(root));
      }
      MemberMetadata metadata =
          readMetadata(root.resolve("card")).orElse(new MemberMetadata(owner, 0, true));
      if (!metadata.owner().equals(owner)) {
        throw new StowageException(
            SqlState.INVALID_PARAMETER_VALUE,
            "%s belongs to member %s of %s in cluster %s; start it with those addresses and that cluster's secrets"
                .formatted(
                    root,
                    metadata.owner().self(),
                    metadata.owner().members(),
                    metadata.owner().cluster()));
      }
      SoftwareRelease.CURRENT.requireAbleToOpen(metadata.version());
      // Ratis cannot send a snapshot from a folder that is named by a relative path.
      var folder = new CatalogMemberFolder(root.toRealPath(), lock, metadata);
      folder.backUpIfOfEarlierRelease();
      return folder;
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  /**
   * Locks and reads the folder again, since its disk may have been replaced while this process ran.
   */
  public synchronized void reopen() throws IOException {
    lock.close();
    CatalogMemberFolder found = open(root, metadata.owner());
    lock = found.lock;
    write(
        new MemberMetadata(
            metadata.owner(), Math.max(promised(), found.promised()), found.isBlank()));
  }

  /** The card changes last, so a start that is killed here begins again with the same files. */
  private synchronized void backUpIfOfEarlierRelease() throws IOException {
    if (metadata.version() < SoftwareRelease.CURRENT.newestVersion()) {
      upgradeBackup().save(List.of(root.resolve("card"), raft()));
      write(new MemberMetadata(metadata.owner(), metadata.promised(), metadata.blank()));
    }
  }

  public UpgradeBackupFolder upgradeBackup() {
    return new UpgradeBackupFolder(root);
  }

  public Path raft() {
    return root.resolve("raft");
  }

  public synchronized long promised() {
    return metadata.promised();
  }

  public synchronized boolean isBlank() {
    return metadata.blank();
  }

  public synchronized void promise(long epoch) throws IOException {
    if (epoch > metadata.promised()) {
      write(new MemberMetadata(metadata.owner(), epoch, metadata.blank()));
    }
  }

  public synchronized void markCaughtUp() throws IOException {
    if (metadata.blank()) {
      write(new MemberMetadata(metadata.owner(), metadata.promised(), false));
    }
  }

  public synchronized void markBlank() throws IOException {
    if (!metadata.blank()) {
      write(new MemberMetadata(metadata.owner(), metadata.promised(), true));
    }
  }

  /**
   * Moves an unreadable log to the folder {@code damaged}, replacing any earlier one, and marks the
   * member as blank.
   */
  public synchronized void moveDamagedLogAside() throws IOException {
    markBlank();
    Path aside = root.resolve("damaged");
    if (Files.exists(aside)) {
      MoreFiles.deleteRecursively(aside);
    }
    DurableFileOperations.move(raft(), aside);
  }

  /** Throws unless the disk can take a new segment of the log, and a snapshot of this size. */
  public void requireWritable(long snapshotBytes) throws IOException {
    Path probe = Files.createDirectories(root).resolve("probe");
    if (snapshotBytes > Files.getFileStore(root).getUsableSpace()) {
      throw new IOException("no room for a snapshot of %d bytes".formatted(snapshotBytes));
    }
    try (OutputStream out = Files.newOutputStream(probe)) {
      byte[] zeros = new byte[PROBE_BYTES];
      for (long left = PROBE_BYTES + snapshotBytes; left > 0; left -= zeros.length) {
        out.write(zeros, 0, (int) Math.min(left, zeros.length));
      }
      DurableFileOperations.sync(probe);
    } finally {
      Files.deleteIfExists(probe);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    lock.close();
  }

  private void write(MemberMetadata next) throws IOException {
    var signed = new ByteArrayOutputStream();
    CatalogFileSignature.write(signed);
    signed.write(METADATA.encode(next));
    byte[] bytes = signed.toByteArray();
    byte[] checked =
        ByteBuffer.allocate(Integer.BYTES + bytes.length)
            .putInt(checksum(bytes))
            .put(bytes)
            .array();
    DurableFileOperations.move(
        Files.write(root.resolve("card.new"), checked), root.resolve("card"));
    metadata = next;
  }

  /** Returns empty if the metadata file is missing or damaged. */
  private static Optional<MemberMetadata> readMetadata(Path file) throws IOException {
    byte[] checked = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    if (checked.length <= Integer.BYTES) {
      return Optional.empty();
    }
    byte[] bytes = Arrays.copyOfRange(checked, Integer.BYTES, checked.length);
    if (ByteBuffer.wrap(checked).getInt() != checksum(bytes)) {
      return Optional.empty();
    }
    var signed = new ByteArrayInputStream(bytes);
    CatalogFileSignature.require(signed, "the catalog in " + file.getParent());
    return Optional.of(METADATA.decode(signed.readAllBytes()));
  }

  private static int checksum(byte[] bytes) {
    return Hashing.crc32c().hashBytes(bytes).asInt();
  }

  private static boolean tryLock(FileChannel file) throws IOException {
    try {
      return file.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }
}
