package io.stowage.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.acceptance.cluster.ExternalProcessRun;
import io.stowage.cli.night.JobFile;
import io.stowage.model.error.StowageException;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.sql.SQLException;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;

/**
 * What happens to the nights of a fuzzer beside their stories: commands that are killed,
 * connections that break, compactions, and the end of a table's history. It draws from a generator
 * of its own.
 */
final class NightFaults {
  private static final int MOST_MESSAGES = 90;
  private static final Pattern STALE = Pattern.compile("] stale .*");
  private static final Pattern CAUSES =
      Pattern.compile("somebody else has edited|has expired|an input is gone|cannot be undone");

  private final CommandTestbed cluster;
  private final StringBuilder story;
  private final Random random = new Random(0);

  NightFaults(CommandTestbed cluster, StringBuilder story) {
    this.cluster = cluster;
    this.story = story;
  }

  void setSeed(long seed) {
    random.setSeed(seed * 0xD1B54A32D192ED03L);
  }

  /** Compacts some tables whose names start so, or ends their history. */
  void disturbTables(String prefix) throws SQLException {
    int kind = random.nextInt(6);
    for (String table :
        kind > 1
            ? List.<String>of()
            : cluster.column(
                "SELECT name FROM system.tables WHERE name LIKE '%s%%' AND name NOT LIKE '%%.m'"
                    .formatted(prefix))) {
      if (random.nextInt(3) == 0) {
        String change =
            (kind == 0
                    ? "ALTER TABLE %s COMPACT MINOR"
                    : "ALTER TABLE %1$s SET RETENTION '0'; COMMIT; ALTER TABLE %1$s SET RETENTION '1 day'")
                .formatted(table);
        story.append('\n').append(change);
        cluster.execute(change);
      }
    }
  }

  /** Runs a night that may be killed after some messages, as is its coordinator's connection. */
  void maybeKill(String night, List<JobFile> jobs) throws IOException {
    if (random.nextInt(3) == 0) {
      try (var proxy = new CuttingProxy(true)) {
        var _ =
            CommandTestbed.runNight(
                proxy.url(), night, jobs, line -> story.append("\n  killed: ").append(line));
      } catch (SQLException | StowageException e) {
        story.append("\n  killed: ").append(e.getMessage());
      }
    }
  }

  /**
   * Runs a command whose connections may all break once. Every stale job must name one of the four
   * causes.
   */
  ExternalProcessRun stowage(Object... words) throws IOException {
    ExternalProcessRun run;
    try (var proxy = new CuttingProxy(false)) {
      run = cluster.stowageAt(random.nextInt(4) == 0 ? proxy.url() : cluster.url(), words);
    }
    STALE
        .matcher(run.out())
        .results()
        .forEach(line -> assertThat(line.group()).containsPattern(CAUSES));
    return run;
  }

  /** Passes a number of messages on to the cluster, and then breaks all connections. */
  private final class CuttingProxy implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final Queue<Closeable> open = new ConcurrentLinkedQueue<>();
    private final AtomicInteger messagesLeft =
        new AtomicInteger(10 + random.nextInt(MOST_MESSAGES));
    private final int port = URI.create(cluster.url()).getPort();

    CuttingProxy(boolean isForGood) throws IOException {
      if (isForGood) {
        open.add(listener);
      }
      Thread.startVirtualThread(this::accept);
    }

    String url() {
      return cluster.url().replace(":" + port + "/", ":" + listener.getLocalPort() + "/");
    }

    private void accept() {
      try {
        while (true) {
          Socket client = listener.accept();
          Socket server = new Socket(InetAddress.getLoopbackAddress(), port);
          open.addAll(List.of(client, server));
          Thread.startVirtualThread(() -> pass(client, server, true));
          Thread.startVirtualThread(() -> pass(server, client, false));
        }
      } catch (IOException _) {
        // It has been closed.
      }
    }

    private void pass(Socket from, Socket to, boolean counts) {
      byte[] buffer = new byte[1 << 16];
      try (from;
          to) {
        to.setTcpNoDelay(true);
        for (int length = 0; length >= 0; length = from.getInputStream().read(buffer)) {
          to.getOutputStream().write(buffer, 0, length);
          if (counts && length > 0 && messagesLeft.decrementAndGet() == 0) {
            cut();
          }
        }
      } catch (IOException _) {
        // The other side learns of it as its own socket closes.
      }
    }

    private void cut() throws IOException {
      for (Closeable each = open.poll(); each != null; each = open.poll()) {
        each.close();
      }
    }

    @Override
    public void close() throws IOException {
      listener.close();
      cut();
    }
  }
}
