package io.stowage.cli.node;

import io.stowage.protocol.rpc.ClusterSecrets;
import java.io.IOException;
import java.io.Reader;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.Properties;

/**
 * The permission to bootstrap a new cluster. Without it, a new cluster could not be told from one
 * that has lost every disk. A new secrets file carries the permission for a day, and it is used up
 * once a catalog has started with that file. A marker file records this. It is stored beside the
 * secrets file, so that emptying a node's folder does not remove it.
 */
public record ClusterBootstrapPermit(Path secrets) {
  private static final Duration VALIDITY = Duration.ofDays(1);
  private static final String DEADLINE = "may_found_until";

  /** Writes the secrets of a new cluster. */
  public void grant(Instant now) throws IOException {
    ClusterSecrets.generate().write(secrets);
    renew(now);
  }

  /**
   * Grants the permission again, for a catalog that is being restored. The last such line in the
   * file counts. The file may have lost its last line end on its way to this machine.
   */
  public void renew(Instant now) throws IOException {
    Files.writeString(
        secrets,
        "\n" + DEADLINE + "=" + now.plus(VALIDITY) + "\n",
        StandardOpenOption.APPEND,
        StandardOpenOption.SYNC);
  }

  boolean isValid(Instant now) throws IOException {
    Instant deadline = deadline();
    return now.isBefore(deadline) && !Files.exists(usedMarkerFile(deadline));
  }

  void markUsed() throws IOException {
    Path note = usedMarkerFile(deadline()).toAbsolutePath();
    Files.writeString(note, "The cluster with these secrets has been founded. Keep this file.\n");
    try (FileChannel folder = FileChannel.open(note.resolveSibling(""))) {
      folder.force(true);
    }
  }

  private Instant deadline() throws IOException {
    Properties values = new Properties();
    try (Reader reader = Files.newBufferedReader(secrets)) {
      values.load(reader);
    }
    return Instant.parse(values.getProperty(DEADLINE, Instant.EPOCH.toString()));
  }

  private Path usedMarkerFile(Instant deadline) {
    return secrets.resolveSibling(secrets.getFileName() + ".founded-" + deadline.toEpochMilli());
  }
}
