package io.stowage.protocol.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcMessageCodec;
import io.stowage.protocol.rpc.RpcMethod;
import io.stowage.protocol.rpc.RpcService;
import io.stowage.protocol.rpc.RpcStub;
import io.stowage.protocol.rpc.RpcTransport;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class NodeAuthenticatorTest {
  private static final RpcMessageCodec<String> TEXT =
      new RpcMessageCodec<>(
          text -> text.getBytes(ISO_8859_1), bytes -> new String(bytes, ISO_8859_1));
  private static final RpcMethod<String, String> ECHO = new RpcMethod<>("echo", TEXT, TEXT);
  private static final RpcMethod<String, String> SLOW = new RpcMethod<>("slow", TEXT, TEXT);
  private static final String MESSAGE = "a private message";

  private final CompletableFuture<String> slowAnswer = new CompletableFuture<>();
  private final ConcurrentLinkedQueue<String> asked = new ConcurrentLinkedQueue<>();
  private final List<AutoCloseable> opened = new ArrayList<>();

  /** A node whose keyring can be changed. */
  private final class Node {
    final AtomicReference<TlsKeyring> keyring;
    final RpcTransport transport;
    final NodeAddress address;

    Node(TlsKeyring first) {
      keyring = new AtomicReference<>(first);
      transport = new RpcTransport(new ClusterSecrets(UUID.randomUUID(), "password", keyring::get));
      opened.add(transport);
      RpcService service =
          new RpcService("echo")
              .answers(ECHO, text -> asked.add(text) ? text : "")
              .starts(SLOW, _ -> slowAnswer, text -> text);
      address = transport.serve(NodeAddress.loopback(0), service);
    }

    String call(NodeAddress other) {
      return new RpcStub(transport, other, "echo").call(ECHO, MESSAGE, Duration.ofSeconds(30));
    }
  }

  @AfterEach
  void close() throws Exception {
    for (AutoCloseable each : opened) {
      each.close();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRotationBreaksNoCallAndShutsTheOldKeysOut(boolean tls) {
    TlsKeyring keyring = TlsKeyring.generate(tls);
    Node early = new Node(keyring);
    Node late = new Node(keyring);
    Node thief = new Node(keyring);
    CompletableFuture<String> throughout =
        new RpcStub(late.transport, early.address, "echo")
            .start(SLOW, "", Optional.empty(), text -> text);
    assertThat(thief.call(early.address)).isEqualTo(MESSAGE);

    do {
      keyring = keyring.advanced();
      for (Node node : List.of(early, late)) {
        node.keyring.set(keyring);
        assertThat(early.call(late.address)).isEqualTo(MESSAGE);
        assertThat(late.call(early.address)).isEqualTo(MESSAGE);
      }
    } while (keyring.isRotating());

    slowAnswer.complete("done");
    assertThat(throughout.join()).isEqualTo("done");
    asked.clear();
    assertThatThrownBy(() -> thief.call(early.address)).as("on its open connection").isNotNull();
    assertThatThrownBy(() -> thief.call(early.address)).hasMessageContaining("credentials");
    assertThatThrownBy(() -> early.call(thief.address)).hasMessageContaining("credentials");
    assertThat(asked).isEmpty();
  }

  /** The stranger accepts the node, so it is the node that must refuse. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherClustersNodeIsNeitherAskedNorAnswered(boolean tls) {
    TlsKeyring ours = TlsKeyring.generate(tls);
    ClusterCertificateAuthority rootWithoutKeys =
        new ClusterCertificateAuthority(
            new KeyAndCertificate(ours.current().root().encodedCertificate(), ""),
            ClusterCertificateAuthority.generate().node());
    Node node = new Node(ours);
    Node stranger =
        new Node(
            new TlsKeyring(
                ClusterCertificateAuthority.generate(),
                Optional.of(rootWithoutKeys),
                Optional.empty(),
                tls));

    assertThatThrownBy(() -> stranger.call(node.address)).hasMessageContaining("no answer");
    assertThatThrownBy(() -> node.call(stranger.address)).hasMessageContaining("credentials");
    assertThat(asked).isEmpty();
  }

  @Test
  void aRelayOnLoopbackSeesOnlyTls() throws IOException {
    TlsKeyring keyring = TlsKeyring.generate(false);
    Node listener = new Node(keyring);
    ByteArrayOutputStream seen = new ByteArrayOutputStream();
    ServerSocket port = listen();
    Thread.startVirtualThread(
        () -> {
          try (Socket from = port.accept();
              Socket to = new Socket(listener.address.host(), listener.address.port())) {
            Thread.startVirtualThread(() -> copy(to, from, seen));
            copy(from, to, seen);
          } catch (IOException _) {
            // The call fails.
          }
        });

    assertThat(new Node(keyring).call(NodeAddress.loopback(port.getLocalPort())))
        .isEqualTo(MESSAGE);
    assertThat(seen.toString(ISO_8859_1)).isNotEmpty().doesNotContain(MESSAGE, "echo");
  }

  @Test
  void aListenerThatClaimsToAcceptIsSentNothingMore() throws IOException {
    ServerSocket port = listen();
    Node node = new Node(TlsKeyring.generate(false));
    var call =
        CompletableFuture.supplyAsync(() -> node.call(NodeAddress.loopback(port.getLocalPort())));

    try (Socket socket = port.accept()) {
      socket
          .getOutputStream()
          .write(socket.getInputStream().readNBytes(LoopbackHmacProof.OPENING_BYTES));
      assertThat(socket.getInputStream().readAllBytes()).isEmpty();
    }
    assertThatThrownBy(call::join).hasMessageContaining("credentials");
  }

  @Test
  void aRecordedOfferDoesNotOpenAConnection() throws IOException, GeneralSecurityException {
    TlsKeyring keyring = TlsKeyring.generate(false);
    NodeAddress node = new Node(keyring).address;
    try (Socket socket = new Socket(node.host(), node.port())) {
      byte[] nonce = LoopbackHmacProof.nonce();
      byte[] offer =
          new LoopbackHmacProof(
                  keyring.current(),
                  socket.getLocalSocketAddress(),
                  socket.getRemoteSocketAddress())
              .of(LoopbackHmacProof.Step.OFFER, nonce);
      socket.getOutputStream().write(LoopbackHmacProof.PLAIN);
      socket.getOutputStream().write(nonce);
      socket.getOutputStream().write(offer);
      byte[] acceptance = socket.getInputStream().readNBytes(LoopbackHmacProof.OPENING_BYTES);
      assertThat(acceptance[0]).isEqualTo(LoopbackHmacProof.PLAIN);

      socket
          .getOutputStream()
          .write(acceptance, 1 + LoopbackHmacProof.BYTES, LoopbackHmacProof.BYTES);
      socket.setSoTimeout(10_000);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void certificatesAreValidWhateverAClockSays() throws GeneralSecurityException {
    ClusterCertificateAuthority authority = ClusterCertificateAuthority.generate();
    for (KeyAndCertificate key :
        List.of(authority.root(), authority.node(), authority.issueForServer(List.of("host")))) {
      for (long days : new long[] {-3650, -1, 1, 36_500}) {
        key.certificate().checkValidity(Date.from(Instant.now().plus(Duration.ofDays(days))));
      }
    }
  }

  private ServerSocket listen() throws IOException {
    ServerSocket port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    opened.add(port);
    return port;
  }

  private static void copy(Socket from, Socket to, ByteArrayOutputStream seen) {
    byte[] buffer = new byte[4096];
    try {
      for (int length; (length = from.getInputStream().read(buffer)) > 0; ) {
        seen.write(buffer, 0, length);
        to.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException _) {
      // One end has closed.
    }
  }
}
