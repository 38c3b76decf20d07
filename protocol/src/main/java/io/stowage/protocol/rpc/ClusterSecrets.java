package io.stowage.protocol.rpc;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.security.CredentialKey;
import io.stowage.protocol.security.TlsKeyring;
import java.io.IOException;
import java.io.Reader;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * A cluster's identity and credentials, kept in a file that only its owner may read.
 *
 * @param adminPassword what the user {@code admin} logs in with
 * @param keyring the certificates as they are now, the same object for as long as they do not
 *     change
 * @param credentialKey stays the same when the certificates change
 */
public record ClusterSecrets(
    UUID clusterId,
    String adminPassword,
    Supplier<TlsKeyring> keyring,
    CredentialKey credentialKey) {
  private static final String CREDENTIAL_KEY = "credential_key";
  private static final Set<PosixFilePermission> OWNER_ONLY =
      PosixFilePermissions.fromString("rw-------");
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Duration WATCH_INTERVAL = Duration.ofSeconds(1);

  public ClusterSecrets(UUID clusterId, String adminPassword, Supplier<TlsKeyring> keyring) {
    this(clusterId, adminPassword, keyring, CredentialKey.derivedFrom(keyring.get()));
  }

  /** The secrets of a new cluster. */
  public static ClusterSecrets generate() {
    TlsKeyring keyring = TlsKeyring.generate(false);
    return new ClusterSecrets(UUID.randomUUID(), randomHex(16), () -> keyring);
  }

  public static ClusterSecrets read(Path file) {
    try (Reader reader = Files.newBufferedReader(file)) {
      if (!OWNER_ONLY.containsAll(Files.getPosixFilePermissions(file))) {
        throw new StowageException(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "the secrets in %s are open to other users; run chmod 600 on the file".formatted(file));
      }
      Properties values = new Properties();
      values.load(reader);
      TlsKeyring keyring = TlsKeyring.decode(values);
      return new ClusterSecrets(
          UUID.fromString(required(values, "cluster_id")),
          required(values, "admin_password"),
          () -> keyring,
          values.containsKey(CREDENTIAL_KEY)
              ? new CredentialKey(values.getProperty(CREDENTIAL_KEY).strip())
              : CredentialKey.derivedFrom(keyring));
    } catch (IOException | IllegalArgumentException e) {
      throw new StowageException(
          SqlState.IO_ERROR,
          "cannot read secrets from %s (%s); copy the file that `stowage init` made"
              .formatted(file, e),
          e);
    }
  }

  /** Secrets whose keyring follows the file for as long as this process lives. */
  public static ClusterSecrets watch(Path file) {
    ClusterSecrets first = read(file);
    AtomicReference<TlsKeyring> keyring = new AtomicReference<>(first.keyring.get());
    Thread.ofVirtual().name("secrets-watcher").start(() -> first.follow(file, keyring));
    return new ClusterSecrets(
        first.clusterId, first.adminPassword, keyring::get, first.credentialKey);
  }

  private void follow(Path file, AtomicReference<TlsKeyring> keyring) {
    System.Logger logger = System.getLogger(ClusterSecrets.class.getName());
    boolean warned = false;
    while (true) {
      LockSupport.parkNanos(WATCH_INTERVAL.toNanos());
      try {
        ClusterSecrets now = read(file);
        if (!now.clusterId.equals(clusterId)) {
          throw new StowageException(
              SqlState.INVALID_PARAMETER_VALUE, file + " now belongs to another cluster");
        }
        if (!now.keyring.get().equals(keyring.get())) {
          keyring.set(now.keyring.get());
          logger.log(System.Logger.Level.INFO, "now using the changed certificates in " + file);
        }
        warned = false;
      } catch (StowageException e) {
        if (!warned) {
          logger.log(System.Logger.Level.WARNING, "keeping the certificates: " + e.getMessage());
        }
        warned = true;
      }
    }
  }

  /**
   * Changes the keyring in a file in one step, and keeps its other lines. A key for credentials
   * that was derived from the keyring is written down, so that it outlasts that.
   */
  public static TlsKeyring update(Path file, UnaryOperator<TlsKeyring> change) throws IOException {
    ClusterSecrets before = read(file);
    TlsKeyring changed = change.apply(before.keyring.get());
    String others =
        Files.readAllLines(file).stream()
            .filter(line -> !line.startsWith(TlsKeyring.PREFIX) && !line.startsWith(CREDENTIAL_KEY))
            .collect(Collectors.joining("\n", "", "\n"));
    Path draft = file.resolveSibling(file.getFileName() + ".part");
    Files.deleteIfExists(draft);
    create(draft, others + before.credentialKeyLine() + changed.encode());
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    syncFolderOf(file);
    return changed;
  }

  /**
   * Writes a new file and syncs it. An existing one is never replaced: it may be a cluster's only
   * key.
   */
  public void write(Path file) {
    String identity = "cluster_id=%s\nadmin_password=%s\n".formatted(clusterId, adminPassword);
    try {
      create(file, identity + credentialKeyLine() + keyring.get().encode());
      syncFolderOf(file);
    } catch (FileAlreadyExistsException e) {
      throw new StowageException(
          SqlState.IO_ERROR,
          "%s already exists; choose another file for a new cluster's secrets".formatted(file),
          e);
    } catch (IOException e) {
      throw new StowageException(
          SqlState.IO_ERROR, "cannot write secrets to %s: %s".formatted(file, e), e);
    }
  }

  /** Leaves the secrets out, so that they cannot reach a log. */
  @Override
  public String toString() {
    return "secrets of cluster " + clusterId;
  }

  private String credentialKeyLine() {
    return "%s=%s\n".formatted(CREDENTIAL_KEY, credentialKey.hex());
  }

  private static void create(Path file, String text) throws IOException {
    Files.createFile(file, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
    Files.writeString(file, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
  }

  private static void syncFolderOf(Path file) throws IOException {
    try (FileChannel folder =
        FileChannel.open(Objects.requireNonNull(file.toAbsolutePath().getParent()))) {
      folder.force(true);
    }
  }

  private static String required(Properties values, String name) {
    String value = values.getProperty(name, "");
    if (value.isBlank()) {
      throw new IllegalArgumentException("it has no " + name);
    }
    return value;
  }

  private static String randomHex(int bytes) {
    byte[] random = new byte[bytes];
    RANDOM.nextBytes(random);
    return HexFormat.of().formatHex(random);
  }
}
