package io.stowage.gateway.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.stowage.protocol.security.ClusterCertificateAuthority;
import io.stowage.protocol.security.KeyAndCertificate;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ClientSocketTest {
  @AutoClose private ClientSocket server;
  @AutoClose private SSLSocket client;

  @BeforeEach
  void connectOverTls() throws Exception {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    Socket plain;
    try (var port = ServerSocketChannel.open().bind(new InetSocketAddress(loopback, 0))) {
      plain = new Socket(loopback, port.socket().getLocalPort());
      server = new ClientSocket(port.accept());
    }
    KeyAndCertificate key =
        ClusterCertificateAuthority.generate().issueForServer(List.of("127.0.0.1"));
    Future<?> handshake =
        inBackground(
            () -> {
              server.startTls(SslContextBuilder.forServer(key.key(), key.certificate()).build());
              return true;
            });
    assertThat(plain.getInputStream().read()).isEqualTo('S');
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
    client = (SSLSocket) context.getSocketFactory().createSocket(plain, "127.0.0.1", 0, true);
    client.startHandshake();
    handshake.get();
  }

  @Test
  void aWriteAfterCloseNotifyFailsAsOnAnyClosedSocket() throws IOException {
    client.shutdownOutput();
    assertThatThrownBy(server.in()::nextHeader).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> server.out().ready(false, false)).isInstanceOf(IOException.class);
  }

  @Test
  void aClientThatReadsLateAndUpdatesItsKeysGetsEverything() throws Exception {
    byte[] data = new byte[16 << 20];
    Future<?> readAhead = inBackground(server.in()::nextHeader);
    Future<?> written =
        inBackground(
            () -> {
              server.out().flush();
              server.out().copyData(data, 0, data.length);
              server.out().ready(false, false);
              return true;
            });
    Thread.sleep(200);
    client.startHandshake();
    client.getInputStream().skipNBytes(5 + data.length);
    assertThat(client.getInputStream().read()).isEqualTo('Z');
    written.get();
    assertThat(readAhead).isNotDone();
  }

  private static Future<?> inBackground(Callable<?> work) {
    FutureTask<?> task = new FutureTask<>(work);
    Thread.startVirtualThread(task);
    return task;
  }
}
