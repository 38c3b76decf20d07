package io.stowage.cli.node;

import io.stowage.protocol.rpc.Secrets;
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
 * The right to start a new cluster, which is all that tells one from a cluster that has lost every
 * disk. New secrets carry it for a day, and it is spent once a catalog has come up with them. The
 * note that says so lies beside the secrets, where emptying a node's folder does not reach it.
 */
public record Founding(Path secrets) {
  private static final Duration LASTS = Duration.ofDays(1);
  private static final String DEADLINE = "may_found_until";

  /** Writes the secrets of a new cluster. */
  public void grant(Instant now) throws IOException {
    Secrets.generate().write(secrets);
    renew(now);
  }

  /** Grants the right again, for a catalog that is being restored. The last such line counts. */
  public void renew(Instant now) throws IOException {
    Files.writeString(
        secrets,
        DEADLINE + "=" + now.plus(LASTS) + "\n",
        StandardOpenOption.APPEND,
        StandardOpenOption.SYNC);
  }

  boolean isOpen(Instant now) throws IOException {
    Instant deadline = deadline();
    return now.isBefore(deadline) && !Files.exists(note(deadline));
  }

  void spend() throws IOException {
    Path note = note(deadline()).toAbsolutePath();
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

  private Path note(Instant deadline) {
    return secrets.resolveSibling(secrets.getFileName() + ".founded-" + deadline.toEpochMilli());
  }
}
