package io.stowage.acceptance.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.cli.client.CoordinatorConnector;
import io.stowage.cli.night.AbsentJobs;
import io.stowage.cli.night.FileOrder;
import io.stowage.cli.night.JobFile;
import io.stowage.cli.night.JobGraphRunner.JobEndState;
import io.stowage.cli.night.NightFiles;
import io.stowage.cli.night.NightRun;
import io.stowage.cli.night.RerunRequest;
import io.stowage.cli.night.RetryingJobSubmitter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A relay stands for the coordinator that freezes: it keeps its sockets, and says no more. */
final class FrozenCoordinatorNightTest {
  private static final String FREEZING = "INSERT INTO t VALUES (4711)";

  @AutoClose private final CommandTestbed cluster = new CommandTestbed();

  @AutoClose
  private final ServerSocket relay = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

  private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();
  private volatile boolean isFrozen;

  FrozenCoordinatorNightTest() throws IOException {}

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aNightGoesOnThroughAnotherCoordinator() throws Exception {
    cluster.execute("CREATE TABLE t (k int)");
    URI healthy = URI.create(cluster.url());
    URI freezing =
        URI.create(cluster.url().replace(":" + healthy.getPort(), ":" + relay.getLocalPort()));
    Thread.startVirtualThread(() -> accept(healthy.getPort()));
    var night =
        JobFile.of(Path.of("night.sql"), FREEZING + "; CREATE TABLE r AS TABLE t", Map.of());

    try (var submitter =
        new RetryingJobSubmitter(
            new CoordinatorConnector(List.of(freezing, healthy)),
            Duration.ofMinutes(1),
            Duration.ofSeconds(2))) {
      assertThat(
              new NightRun(
                      "monday",
                      new NightFiles(List.of(night), AbsentJobs.UNSTATED),
                      new RerunRequest(FileOrder.GIVEN, List.of(), true),
                      1,
                      submitter,
                      _ -> false,
                      CommandTestbed.outputTo(_ -> {}))
                  .run())
          .containsExactly(JobEndState.DONE, JobEndState.DONE);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
    assertThat(isFrozen).isTrue();
    assertThat(cluster.column("TABLE r")).containsExactly("4711");
  }

  private void accept(int port) {
    try {
      while (true) {
        Socket client = relay.accept();
        var server = new Socket(InetAddress.getLoopbackAddress(), port);
        sockets.addAll(List.of(client, server));
        Thread.startVirtualThread(() -> pass(client, server));
        Thread.startVirtualThread(() -> pass(server, client));
      }
    } catch (IOException _) {
      // The test has ended.
    }
  }

  /** The job itself gets through, so it must not be applied a second time. */
  private void pass(Socket from, Socket to) {
    byte[] bytes = new byte[1 << 16];
    try {
      for (int count; (count = from.getInputStream().read(bytes)) > 0 && !isFrozen; ) {
        String text = new String(bytes, 0, count, StandardCharsets.ISO_8859_1);
        if (text.contains(FREEZING + "\0")) {
          isFrozen = true;
        }
        to.getOutputStream().write(bytes, 0, count);
      }
    } catch (IOException _) {
      // One side has left.
    }
  }
}
