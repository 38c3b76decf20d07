package io.stowage.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.timeout.IdleStateEvent;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.version.SoftwareRelease;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A connection whose peer never answers, or whose answer is damaged. */
class RpcClientConnectionTest {
  private boolean surplus;
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final RpcClientConnection connection =
      new RpcClientConnection(
          channel, new VersionHandshake(SoftwareRelease.CURRENT), () -> surplus);

  @Test
  void staysOpenWhileItIsNotUsed() {
    staySilent(60);

    assertThat(channel.isOpen()).isTrue();
  }

  @Test
  void isClosedAfterFourIdleMinutesIfItsNodeHasTooMany() {
    surplus = true;
    staySilent(23);
    assertThat(channel.isOpen()).isTrue();

    staySilent(1);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void isClosedEvenIfItsOnlyCallWasCancelled() {
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    connection.ask("echo", new byte[0], Optional.empty(), Optional.empty(), answer);
    answer.cancel(false);
    channel.runPendingTasks();
    staySilent(2);

    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void aDeadlineRunsOutOnlyOnceTheCallAndThoseBeforeItStandStill() {
    var server = new EmbeddedChannel(new RpcFrameReader(_ -> {}));
    var writer = new RpcFrameWriter(server);
    channel.freezeTime();
    List<CompletableFuture<byte[]>> calls =
        Stream.generate(CompletableFuture<byte[]>::new).limit(3).toList();
    calls.forEach(
        call ->
            connection.ask(
                "echo", new byte[0], Optional.of(Duration.ofSeconds(2)), Optional.empty(), call));
    server.writeInbound(channel.outboundMessages().toArray());
    channel.outboundMessages().clear();
    List<RpcFrame> received = Stream.generate(server::<RpcFrame>readInbound).limit(4).toList();
    long second = received.get(2).call();
    writer.send(received.getFirst());
    for (int report = 0; report < 5; report++) {
      writer.send(RpcFrame.progress(second));
    }
    writer.send(new RpcFrame(RpcFrame.Kind.RESPONSE, second, "", new byte[1 << 20]));

    for (Object piece = server.readOutbound(); piece != null; piece = server.readOutbound()) {
      pass(Duration.ofMillis(700));
      channel.writeInbound(piece);
    }

    assertThat(calls)
        .map(RpcClientConnectionTest::outcomeOf)
        .containsExactly(SqlState.CONNECTION_FAILURE.code(), "answered", "waiting");
    pass(Duration.ofSeconds(2));
    assertThat(calls.getLast()).isCompletedExceptionally();
  }

  private void pass(Duration time) {
    channel.advanceTimeBy(time.toMillis(), TimeUnit.MILLISECONDS);
    channel.runPendingTasks();
  }

  /** A piece's own length is left out: a wrong one can only look like a silent peer. */
  @Test
  void aReplyWithADamagedHeaderFailsItsCallAndAnswersNoOther() {
    Set<String> outcomes = new TreeSet<>();
    for (int at = Integer.BYTES; at < 19; at++) {
      for (int flipped = 1; flipped < 256; flipped++) {
        outcomes.add(outcomesOfTwoCalls(at, flipped));
      }
    }

    assertThat(outcomesOfTwoCalls(0, 0)).isEqualTo("answered, waiting");
    String lost = SqlState.CONNECTION_FAILURE.code();
    assertThat(outcomes).containsOnly(lost + ", " + lost);
  }

  /** Answers the first of two calls, with some bits of one byte flipped. */
  private static String outcomesOfTwoCalls(int at, int flipped) {
    var handshake = new VersionHandshake(SoftwareRelease.CURRENT);
    var client = new EmbeddedChannel();
    var calls = new RpcClientConnection(client, handshake, () -> false);
    var first = new CompletableFuture<byte[]>();
    var second = new CompletableFuture<byte[]>();
    calls.ask("echo", new byte[3], Optional.empty(), Optional.empty(), first);
    calls.ask("echo", new byte[3], Optional.empty(), Optional.empty(), second);

    var server = new EmbeddedChannel(new RpcFrameReader(_ -> {}));
    var writer = new RpcFrameWriter(server);
    server.writeInbound(client.outboundMessages().toArray());
    client.outboundMessages().clear();
    writer.send(server.readInbound());
    RpcFrame request = server.readInbound();
    writer.send(new RpcFrame(RpcFrame.Kind.RESPONSE, request.call(), "", request.body()));
    ByteBuf hello = server.readOutbound();
    ByteBuf reply = server.readOutbound();
    client.writeInbound(hello, reply.setByte(at, reply.getByte(at) ^ flipped));

    String outcomes = outcomeOf(first) + ", " + outcomeOf(second);
    client.finishAndReleaseAll();
    server.finishAndReleaseAll();
    return outcomes;
  }

  private static String outcomeOf(CompletableFuture<byte[]> call) {
    if (call.isCompletedExceptionally()) {
      return ((StowageException) call.exceptionNow()).state().code();
    }
    return call.isDone() ? "answered" : "waiting";
  }

  private void staySilent(int periods) {
    for (int i = 0; i < periods; i++) {
      channel.pipeline().fireUserEventTriggered(IdleStateEvent.READER_IDLE_STATE_EVENT);
    }
  }
}
