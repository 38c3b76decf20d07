package io.stowage.protocol.rpc;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.io.IOException;
import java.io.Reader;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.UUID;

/**
 * A cluster's identity and credentials, kept in a file that only its owner may read.
 *
 * @param nodeCredential what nodes show each other
 * @param adminPassword what the user {@code admin} logs in with
 */
public record Secrets(UUID clusterId, String nodeCredential, String adminPassword) {
  private static final Set<PosixFilePermission> OWNER_ONLY =
      PosixFilePermissions.fromString("rw-------");
  private static final SecureRandom RANDOM = new SecureRandom();

  /** The secrets of a new cluster. */
  public static Secrets generate() {
    return new Secrets(UUID.randomUUID(), randomHex(32), randomHex(16));
  }

  public static Secrets read(Path file) {
    try (Reader reader = Files.newBufferedReader(file)) {
      if (!OWNER_ONLY.containsAll(Files.getPosixFilePermissions(file))) {
        throw new StowageException(
            SqlState.INSUFFICIENT_PRIVILEGE,
            "the secrets in %s are open to other users; run chmod 600 on the file".formatted(file));
      }
      Properties values = new Properties();
      values.load(reader);
      return new Secrets(
          UUID.fromString(required(values, "cluster_id")),
          required(values, "node_credential"),
          required(values, "admin_password"));
    } catch (IOException | IllegalArgumentException e) {
      throw new StowageException(
          SqlState.IO_ERROR,
          "cannot read secrets from %s (%s); copy the file that `stowage init` made"
              .formatted(file, e),
          e);
    }
  }

  /**
   * Writes a new file and syncs it. An existing one is never replaced: it may be a cluster's only
   * key.
   */
  public void write(Path file) {
    String text =
        "cluster_id=%s\nnode_credential=%s\nadmin_password=%s\n"
            .formatted(clusterId, nodeCredential, adminPassword);
    var options =
        Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
    try (FileChannel out =
            FileChannel.open(file, options, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
        FileChannel folder =
            FileChannel.open(Objects.requireNonNull(file.toAbsolutePath().getParent()))) {
      out.write(StandardCharsets.UTF_8.encode(text));
      folder.force(true);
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
