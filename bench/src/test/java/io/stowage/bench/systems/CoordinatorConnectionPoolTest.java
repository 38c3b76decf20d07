package io.stowage.bench.systems;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

final class CoordinatorConnectionPoolTest {
  @Test
  void aFirstLoginThatTimesOutIsTriedAgain() throws IOException {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor();
        ServerSocket coordinator = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      var _ =
          threads.submit(
              () -> {
                try (Socket _ = coordinator.accept()) {
                  while (true) {
                    try (Socket later = coordinator.accept()) {
                      refuse(later);
                    }
                  }
                }
              });
      URI url =
          URI.create(
              "postgresql://ann:secret@127.0.0.1:%d/stowage?sslmode=disable"
                  .formatted(coordinator.getLocalPort()));

      assertThatThrownBy(() -> new CoordinatorConnectionPool(List.of(url), "").close())
          .hasMessageContaining("a later answer");
    }
  }

  private static void refuse(Socket client) throws IOException {
    DataInputStream in = new DataInputStream(client.getInputStream());
    in.skipNBytes(in.readInt() - Integer.BYTES);
    byte[] error = "SFATAL\0C28P01\0Ma later answer\0\0".getBytes(US_ASCII);
    DataOutputStream out = new DataOutputStream(client.getOutputStream());
    out.writeByte('E');
    out.writeInt(Integer.BYTES + error.length);
    out.write(error);
  }
}
