package io.stowage.protocol.rpc;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The client end of an RPC connection, with its unanswered calls. Only the channel's own thread may
 * use it.
 *
 * <p>A call's deadline starts again whenever that call makes progress, or an earlier one behind
 * which it may be waiting. So a slow link fails no call, and no caller repeats one that is on its
 * way.
 */
final class RpcClientConnection extends SimpleChannelInboundHandler<RpcFrame> {
  /**
   * After this long without a frame, a peer that owes responses is pinged. After twice as long the
   * connection is closed.
   */
  private static final long SILENCE_SECONDS = 10;

  /**
   * A connection that is not used for so many silences is closed. That is half an hour, because
   * connecting 600 workers to each other again costs each of them seconds of TLS handshakes.
   */
  private static final int IDLE_SILENCES = 180;

  /** The same for a connection of which its node has too many. It outlasts a large job's stage. */
  private static final int SURPLUS_SILENCES = 23;

  /**
   * Calls are numbered by the multiples of this, modulo 2^64. So damage to a number, on either way,
   * gives one that was never used, and not that of another call.
   */
  private static final long CALL_STEP = 0x9E3779B97F4A7C15L;

  private static final long INVERSE_OF_CALL_STEP = 0xF1DE83E19937733DL;

  /** Orders the numbers of one connection's calls as those were made. */
  static final Comparator<Long> CALL_ORDER =
      Comparator.comparingLong(call -> call * INVERSE_OF_CALL_STEP);

  private final Channel channel;
  private final RpcFrameWriter writer;
  private final BooleanSupplier isSurplus;
  private final Map<Long, OpenCall> unanswered = new HashMap<>();
  private long calls;
  private int silences;
  private boolean pinged;

  /**
   * Whether a call has been withdrawn since the peer was last heard. If the link is cut, TCP
   * retransmits that call at ever longer intervals, and later calls would wait behind it for up to
   * two minutes after the link is back. So such a connection is tested, although nobody waits on
   * it.
   */
  private boolean unconfirmed;

  private boolean retired;

  /** When its last call ended, by {@link System#nanoTime}. Any thread may read it. */
  private volatile OptionalLong idleSince = OptionalLong.empty();

  private final class OpenCall {
    final CompletableFuture<byte[]> answer;
    final Optional<WireStopwatch> stopwatch;
    private final Optional<Duration> deadline;
    private volatile Optional<Future<?>> timer = Optional.empty();

    OpenCall(
        CompletableFuture<byte[]> answer,
        Optional<Duration> deadline,
        Optional<WireStopwatch> stopwatch) {
      this.answer = answer;
      this.stopwatch = stopwatch;
      this.deadline = deadline;
    }

    void restartTimer() {
      stopTimer();
      timer =
          deadline.map(
              time ->
                  channel
                      .eventLoop()
                      .schedule(
                          () -> answer.completeExceptionally(new RpcDeadlineException(time)),
                          time.toNanos(),
                          TimeUnit.NANOSECONDS));
    }

    void stopTimer() {
      timer.ifPresent(it -> it.cancel(false));
    }
  }

  RpcClientConnection(Channel channel, VersionHandshake handshake, BooleanSupplier isSurplus) {
    this.isSurplus = isSurplus;
    this.channel = channel;
    writer = new RpcFrameWriter(channel);
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(SILENCE_SECONDS, 0, 0, TimeUnit.SECONDS),
            new RpcFrameReader(this::noteProgress),
            writer,
            handshake.gate(this::giveUp),
            this);
    writer.send(handshake.hello());
    var _ = channel.closeFuture().addListener(_ -> giveUp("the connection has closed"));
  }

  Channel channel() {
    return channel;
  }

  /**
   * Sends a request. If {@code answer} is completed by anything but the peer's response, such as a
   * deadline or a cancellation, the peer is told to cancel the call.
   */
  void ask(
      String subject,
      byte[] request,
      Optional<Duration> deadline,
      Optional<WireStopwatch> stopwatch,
      CompletableFuture<byte[]> answer) {
    long call = ++calls * CALL_STEP;
    silences = 0;
    idleSince = OptionalLong.empty();
    var open = new OpenCall(answer, deadline, stopwatch);
    unanswered.put(call, open);
    open.restartTimer();
    writer.send(new RpcFrame(RpcFrame.Kind.REQUEST, call, subject, request));
    var _ =
        answer.whenComplete(
            (_, failure) -> {
              open.stopTimer();
              if (failure != null) {
                channel.eventLoop().execute(() -> withdraw(call));
              }
            });
  }

  /** Closes the connection once the calls on it have ended. It must be given no new ones. */
  void retire() {
    retired = true;
    closeIfFinished();
  }

  /** Empty while it has calls. */
  OptionalLong idleSince() {
    return idleSince;
  }

  private void closeIfFinished() {
    if (!unanswered.isEmpty()) {
      return;
    }
    idleSince = OptionalLong.of(System.nanoTime());
    if (retired) {
      var _ = channel.close();
    }
  }

  private void withdraw(long call) {
    if (unanswered.remove(call) != null) {
      unconfirmed = true;
      writer.send(RpcFrame.of(RpcFrame.Kind.CANCEL, call));
      closeIfFinished();
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, RpcFrame frame) {
    unconfirmed = false;
    if (!hasKnownNumber(frame)) {
      giveUp("a message was damaged on its way");
      return;
    }
    switch (frame.kind()) {
      case RESPONSE -> {
        stopwatchOf(frame.call()).ifPresent(WireStopwatch::stop);
        take(frame).ifPresent(answer -> answer.complete(frame.body()));
      }
      case HELD -> {
        ByteBuffer body = ByteBuffer.wrap(frame.body());
        stopwatchOf(body.getLong()).ifPresent(it -> it.discount(body.getLong()));
      }
      case FAILURE -> {
        StowageException failure = frame.asFailure();
        take(frame).ifPresent(answer -> answer.completeExceptionally(failure));
      }
      case PING -> {}
      case PROGRESS -> noteProgress(ByteBuffer.wrap(frame.body()).getLong());
      case HELLO, REQUEST, CANCEL -> giveUp("it does not keep to the protocol");
    }
    closeIfFinished();
  }

  private boolean hasKnownNumber(RpcFrame frame) {
    long position = frame.call() * INVERSE_OF_CALL_STEP;
    return switch (frame.kind()) {
      case PING, PROGRESS, HELD -> position == 0;
      case HELLO, REQUEST, RESPONSE, FAILURE, CANCEL -> position > 0 && position <= calls;
    };
  }

  private Optional<WireStopwatch> stopwatchOf(long call) {
    return Optional.ofNullable(unanswered.get(call)).flatMap(open -> open.stopwatch);
  }

  /** Later calls do not count for earlier ones, or a busy connection would have no deadlines. */
  private void noteProgress(long moving) {
    unanswered.forEach(
        (call, open) -> {
          if (CALL_ORDER.compare(call, moving) >= 0) {
            open.restartTimer();
          }
        });
  }

  private Optional<CompletableFuture<byte[]>> take(RpcFrame frame) {
    return Optional.ofNullable(unanswered.remove(frame.call())).map(open -> open.answer);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof IdleStateEvent silence)) {
      return;
    }
    pinged &= !silence.isFirst();
    if (pinged || ++silences > IDLE_SILENCES) {
      close(new StalledConnectionException(true));
    } else if (unconfirmed || !unanswered.isEmpty()) {
      pinged = true;
      silences = 0;
      writer.send(RpcFrame.of(RpcFrame.Kind.PING, 0));
    } else if (silences > SURPLUS_SILENCES && isSurplus.getAsBoolean()) {
      retire();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    giveUp(String.valueOf(cause.getMessage()));
  }

  /** Fails every call, and closes the connection. */
  void giveUp(String reason) {
    close(new StowageException(SqlState.CONNECTION_FAILURE, reason));
  }

  void close(StowageException failure) {
    List<OpenCall> waiting = List.copyOf(unanswered.values());
    unanswered.clear();
    var _ = channel.close();
    waiting.forEach(open -> open.answer.completeExceptionally(failure));
  }
}
