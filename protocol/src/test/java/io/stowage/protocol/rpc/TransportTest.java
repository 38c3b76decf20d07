package io.stowage.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.security.Keyring;
import io.stowage.protocol.version.Release;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass(name = "with TLS: {0}")
@ValueSource(booleans = {false, true})
class TransportTest {
  private static final Form<String> TEXT =
      new Form<>(
          text -> text.getBytes(StandardCharsets.UTF_8),
          bytes -> new String(bytes, StandardCharsets.UTF_8));
  private static final Method<String, String> ECHO = new Method<>("echo", TEXT, TEXT);
  private static final Method<String, String> HANG = new Method<>("hang", TEXT, TEXT);
  private static final Duration LONG = Duration.ofSeconds(20);

  private final CompletableFuture<Void> started = new CompletableFuture<>();
  private final CompletableFuture<String> work = new CompletableFuture<>();
  private final Service service =
      new Service("the echo")
          .answers(ECHO, TransportTest::answer)
          .starts(
              HANG,
              _ -> {
                started.complete(null);
                return work;
              },
              text -> text);
  private final Secrets secrets;
  private final Transport server;
  private final Transport client;
  private final Address address;
  private final Peer peer;

  TransportTest(boolean tls) {
    Keyring keyring = Keyring.generate(tls);
    secrets = new Secrets(UUID.randomUUID(), "password", () -> keyring);
    server = new Transport(secrets);
    client = new Transport(secrets);
    address = server.serve(Address.loopback(0), service);
    peer = new Peer(client, address, "the echo");
  }

  @AfterEach
  void close() {
    client.close();
    server.close();
  }

  @Test
  void talksToTheNextReleaseButNotToOneThatSharesNoVersion() {
    int newest = Release.CURRENT.newestVersion();
    try (Transport next = new Transport(secrets, new Release("next", newest, newest + 1));
        Transport later = new Transport(secrets, new Release("later", newest + 1, newest + 2))) {
      assertThat(echo(new Peer(next, address, "the echo"), "hello")).isEqualTo(echo(peer, "hello"));
      assertThatThrownBy(() -> new Peer(later, address, "the echo").call(HANG, "", LONG))
          .hasMessageContaining("it runs " + Release.CURRENT)
          .hasMessageContaining("cannot work with this node's build later");
      assertThat(echo(peer, "hello")).isNotEmpty();
      assertThat(started).isNotDone();
    }
  }

  @Test
  void carriesFailuresWithTheirState() {
    assertThat(echo(peer, "fail")).isEqualTo("DIVISION_BY_ZERO: 1 ÷ 0");
  }

  @Test
  void keepsApartMessagesOfAllSizesThatTravelTogether() {
    int piece = FrameWriter.PIECE_BYTES;
    List<String> texts =
        IntStream.of(0, 1, 3_000_000, piece - 1, piece, piece + 1, 7, 2 * piece, 2 * piece + 1, 5)
            .mapToObj(
                size ->
                    new Random(size)
                        .ints(size, 'a', 'z')
                        .collect(
                            StringBuilder::new,
                            StringBuilder::appendCodePoint,
                            StringBuilder::append)
                        .toString())
            .toList();
    List<CompletableFuture<String>> echoes = texts.stream().map(text -> start(ECHO, text)).toList();

    assertThat(echoes.stream().map(CompletableFuture::join).toList().equals(texts)).isTrue();
  }

  @Test
  void aShortCallOvertakesALongOne() {
    CompletableFuture<String> lengthy = start(ECHO, "x".repeat(60 << 20));

    assertThat(echo(peer, "hello")).isEqualTo("hello");
    assertThat(lengthy).isNotDone();
  }

  @Test
  void refusesAnotherClustersNode() {
    try (Transport stranger = new Transport(Secrets.generate())) {
      assertThat(echo(new Peer(stranger, address, "the echo"), "hello"))
          .startsWith("CONNECTION_FAILURE")
          .contains("has not shown this cluster's credentials");
    }
  }

  @Test
  void aCallForAnotherServiceGetsNoAnswer() {
    assertThat(echo(new Peer(client, address, "another"), "hello"))
        .startsWith("CONNECTION_FAILURE");
  }

  @Test
  void aDeadlineCancelsTheWork() {
    assertThatThrownBy(() -> peer.call(HANG, "", Duration.ofSeconds(1)))
        .isInstanceOf(DeadlineException.class);
    assertCancelled();
  }

  @Test
  void aCallerThatGivesUpCancelsTheWork() {
    start(HANG, "x".repeat(1 << 20)).cancel(false);
    assertCancelled();
  }

  @Test
  void aCallerThatVanishesCancelsTheWork() {
    CompletableFuture<String> call = start(HANG, "");
    started.join();
    client.close();

    assertThatThrownBy(call::join).hasMessageContaining("no answer from the echo");
    assertCancelled();
    assertThat(echo(peer, "hello")).startsWith("CONNECTION_FAILURE");
  }

  @Test
  void outlivesGarbageAndOversizedMessages() throws IOException {
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.setSoTimeout(10_000);
      socket.getOutputStream().write(new byte[100]);
      socket.getInputStream().readAllBytes();
    }
    assertThat(echo(peer, "x".repeat(Transport.MAX_MESSAGE_BYTES + 1)))
        .startsWith("PROGRAM_LIMIT_EXCEEDED");
    assertThat(echo(peer, "hello")).isEqualTo("hello");
  }

  @Test
  void reachesARestartedPeerAtOnce() {
    assertThat(echo(peer, "hello")).isEqualTo("hello");
    server.close();
    assertThat(echo(peer, "hello")).startsWith("CONNECTION_FAILURE");
    try (Transport restarted = new Transport(secrets)) {
      restarted.serve(address, service);
      assertThat(echo(peer, "hello")).isEqualTo("hello");
    }
  }

  @Test
  void aHostWithoutAnAddressGivesNoAnswer() {
    Peer nowhere = new Peer(client, new Address("nowhere.invalid", 1), "the echo");
    assertThat(echo(nowhere, "hello")).startsWith("CONNECTION_FAILURE");
  }

  @Test
  void namesAPortInUse() {
    assertThatThrownBy(() -> client.serve(address, service))
        .hasMessageContaining("cannot listen on " + address);
  }

  private void assertCancelled() {
    assertThatThrownBy(() -> work.get(LONG.toSeconds(), TimeUnit.SECONDS))
        .isInstanceOf(CancellationException.class);
  }

  private CompletableFuture<String> start(Method<String, String> method, String text) {
    return peer.start(method, text, Optional.empty(), answer -> answer);
  }

  private static String answer(String text) {
    if (text.equals("fail")) {
      throw new StowageException(SqlState.DIVISION_BY_ZERO, "1 ÷ 0");
    }
    return text;
  }

  private static String echo(Peer peer, String text) {
    try {
      return peer.call(ECHO, text, LONG);
    } catch (StowageException failure) {
      return failure.state() + ": " + failure.getMessage();
    }
  }
}
