package io.stowage.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.security.TlsKeyring;
import io.stowage.protocol.version.SoftwareRelease;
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
class RpcTransportTest {
  private static final RpcMessageCodec<String> TEXT =
      new RpcMessageCodec<>(
          text -> text.getBytes(StandardCharsets.UTF_8),
          bytes -> new String(bytes, StandardCharsets.UTF_8));
  private static final RpcMethod<String, String> ECHO = new RpcMethod<>("echo", TEXT, TEXT);
  private static final RpcMethod<String, String> HANG = new RpcMethod<>("hang", TEXT, TEXT);
  private static final Duration LONG = Duration.ofSeconds(20);

  private final CompletableFuture<Void> started = new CompletableFuture<>();
  private final CompletableFuture<String> work = new CompletableFuture<>();
  private final RpcService service =
      new RpcService("the echo")
          .answers(ECHO, RpcTransportTest::answer)
          .starts(
              HANG,
              _ -> {
                started.complete(null);
                return work;
              },
              text -> text);
  private final ClusterSecrets secrets;
  private final RpcTransport server;
  private final RpcTransport client;
  private final NodeAddress address;
  private final RpcStub stub;

  RpcTransportTest(boolean tls) {
    TlsKeyring keyring = TlsKeyring.generate(tls);
    secrets = new ClusterSecrets(UUID.randomUUID(), "password", () -> keyring);
    server = new RpcTransport(secrets);
    client = new RpcTransport(secrets);
    address = server.serve(NodeAddress.loopback(0), service);
    stub = new RpcStub(client, address, "the echo");
  }

  @AfterEach
  void close() {
    client.close();
    server.close();
  }

  @Test
  void refusesAnotherRelease() {
    int newest = SoftwareRelease.CURRENT.newestVersion();
    try (RpcTransport later =
        new RpcTransport(secrets, new SoftwareRelease("later", newest + 1, newest + 1))) {

      assertThatThrownBy(() -> new RpcStub(later, address, "the echo").call(HANG, "", LONG))
          .hasMessageContaining("it runs " + SoftwareRelease.CURRENT)
          .hasMessageContaining("this node runs build later");
      assertThat(echo(stub, "hello")).isNotEmpty();
      assertThat(started).isNotDone();
    }
  }

  @Test
  void closesTheLongestIdleOfTooManyConnectionsForRows() {
    List<NodeAddress> peers =
        IntStream.range(0, 4)
            .mapToObj(_ -> server.serve(NodeAddress.loopback(0), service))
            .toList();
    try (RpcTransport frugal = new RpcTransport(secrets, SoftwareRelease.CURRENT, 3)) {
      CompletableFuture<String> waiting =
          new RpcStub(frugal, address, "the echo", TrafficClass.BULK)
              .start(HANG, "", Optional.of(LONG), text -> text);
      for (int peer : new int[] {0, 1, 0, 2, 0, 3}) {
        var rows = new RpcStub(frugal, peers.get(peer), "the echo", TrafficClass.BULK);
        assertThat(rows.call(ECHO, "rows", LONG)).isEqualTo("rows");
        frugal.caughtUp().join();
      }

      assertThat(frugal.bulkPeers()).containsExactlyInAnyOrder(address, peers.get(0), peers.get(3));
      work.complete("done");
      assertThat(waiting.join()).isEqualTo("done");
    }
  }

  @Test
  void carriesFailuresWithTheirState() {
    assertThat(echo(stub, "fail")).isEqualTo("DIVISION_BY_ZERO: 1 ÷ 0");
  }

  @Test
  void keepsApartMessagesOfAllSizesThatTravelTogether() {
    int piece = RpcFrameWriter.PIECE_BYTES;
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
  void theTimeForWhichTheServerHoldsACallIsNotTimeOnTheWire() throws InterruptedException {
    Duration held = Duration.ofMillis(200);
    WireStopwatch wire = new WireStopwatch();
    long start = System.nanoTime();
    CompletableFuture<String> answer = wire.time(() -> start(HANG, ""));
    started.join();
    Thread.sleep(held);
    assertThat(wire.nanos()).isEmpty();
    work.complete("x".repeat(1 << 20));

    assertThat(answer.join()).hasSize(1 << 20);
    assertThat(wire.nanos().orElseThrow()).isLessThan(System.nanoTime() - start - held.toNanos());
  }

  @Test
  void aShortCallOvertakesALongOne() {
    CompletableFuture<String> lengthy = start(ECHO, "x".repeat(60 << 20));

    assertThat(echo(stub, "hello")).isEqualTo("hello");
    assertThat(lengthy).isNotDone();
  }

  @Test
  void refusesAnotherClustersNode() {
    try (RpcTransport stranger = new RpcTransport(ClusterSecrets.generate())) {
      assertThat(echo(new RpcStub(stranger, address, "the echo"), "hello"))
          .startsWith("CONNECTION_FAILURE")
          .contains("has not shown this cluster's credentials");
    }
  }

  @Test
  void aCallForAnotherServiceGetsNoAnswer() {
    assertThat(echo(new RpcStub(client, address, "another"), "hello"))
        .startsWith("CONNECTION_FAILURE");
  }

  @Test
  void aDeadlineCancelsTheWork() {
    assertThatThrownBy(() -> stub.call(HANG, "", Duration.ofSeconds(1)))
        .isInstanceOf(RpcDeadlineException.class);
    assertCancelled();
  }

  @Test
  void workThatRunsToCompletionLearnsThatItsCallerHasLeft() throws Exception {
    var delivered = new CompletableFuture<RpcDelivery>();
    var ended = new CompletableFuture<Void>();
    RpcService tracking =
        new RpcService("the echo")
            .answersAndTracks(
                HANG,
                (_, delivery) -> {
                  delivery.whenEnded(() -> ended.complete(null));
                  delivered.complete(delivery);
                  return work.join();
                });
    try (RpcTransport other = new RpcTransport(secrets)) {
      var call =
          new RpcStub(client, other.serve(NodeAddress.loopback(0), tracking), "the echo")
              .start(HANG, "", Optional.empty(), answer -> answer);
      assertThat(delivered.get().isAbandoned()).isFalse();

      call.cancel(false);
      ended.get(LONG.toSeconds(), TimeUnit.SECONDS);

      assertThat(delivered.get().isAbandoned()).isTrue();
      work.complete("late");
    }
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
    assertThat(echo(stub, "hello")).startsWith("CONNECTION_FAILURE");
  }

  @Test
  void outlivesGarbageAndOversizedMessages() throws IOException {
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.setSoTimeout(10_000);
      socket.getOutputStream().write(new byte[100]);
      socket.getInputStream().readAllBytes();
    }
    assertThat(echo(stub, "x".repeat(RpcTransport.MAX_MESSAGE_BYTES + 1)))
        .startsWith("PROGRAM_LIMIT_EXCEEDED");
    assertThat(echo(stub, "hello")).isEqualTo("hello");
  }

  @Test
  void reachesARestartedPeerAtOnce() {
    assertThat(echo(stub, "hello")).isEqualTo("hello");
    server.close();
    assertThat(echo(stub, "hello")).startsWith("CONNECTION_FAILURE");
    try (RpcTransport restarted = new RpcTransport(secrets)) {
      restarted.serve(address, service);
      assertThat(echo(stub, "hello")).isEqualTo("hello");
    }
  }

  @Test
  void aHostWithoutAnAddressGivesNoAnswer() {
    RpcStub nowhere = new RpcStub(client, new NodeAddress("nowhere.invalid", 1), "the echo");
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

  private CompletableFuture<String> start(RpcMethod<String, String> method, String text) {
    return stub.start(method, text, Optional.empty(), answer -> answer);
  }

  private static String answer(String text) {
    if (text.equals("fail")) {
      throw new StowageException(SqlState.DIVISION_BY_ZERO, "1 ÷ 0");
    }
    return text;
  }

  private static String echo(RpcStub stub, String text) {
    try {
      return stub.call(ECHO, text, LONG);
    } catch (StowageException failure) {
      return failure.state() + ": " + failure.getMessage();
    }
  }
}
