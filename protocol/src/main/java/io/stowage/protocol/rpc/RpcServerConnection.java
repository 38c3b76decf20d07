package io.stowage.protocol.rpc;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.metric.WorkCounter;
import io.stowage.protocol.security.NodeAuthenticator;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The server end of an RPC connection, with the calls that it is serving. Only the channel's own
 * thread may use it.
 */
final class RpcServerConnection extends SimpleChannelInboundHandler<RpcFrame> {
  private static final int MAX_OPEN_CALLS = 16_384;

  /** Longer than a caller keeps an idle connection, so that only one that is gone is cut off. */
  private static final long SILENCE_SECONDS = 300;

  /** A {@link WireStopwatch} is not told of less. */
  private static final long NOTABLE_HOLD_NANOS = 5_000_000;

  private final Channel channel;
  private final NodeAuthenticator authenticator;
  private final RpcDispatcher services;
  private final RpcFrameWriter writer;
  private final Map<Long, CompletableFuture<byte[]>> open = new HashMap<>();

  /** Those of the open calls and of the answers that are still queued, the earliest call first. */
  private final Map<Long, RpcDelivery> deliveries = new TreeMap<>(RpcClientConnection.CALL_ORDER);

  private boolean reportIsDue;

  RpcServerConnection(Channel channel, NodeAuthenticator authenticator, RpcDispatcher services) {
    this.channel = channel;
    this.authenticator = authenticator;
    this.services = services;
    writer = new RpcFrameWriter(channel);
  }

  void install(VersionHandshake handshake) {
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(SILENCE_SECONDS, 0, 0, TimeUnit.SECONDS),
            new RpcFrameReader(call -> writer.send(RpcFrame.progress(call))),
            writer,
            // The caller hangs up. Closing here could reset the connection, and lose the greeting.
            handshake.gate(_ -> {}),
            this);
    authenticator.guardIncoming(channel);
    writer.send(handshake.hello());
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, RpcFrame frame) {
    switch (frame.kind()) {
      case REQUEST -> start(frame);
      case CANCEL ->
          Optional.ofNullable(open.remove(frame.call())).ifPresent(it -> it.cancel(false));
      case PING -> writer.send(frame);
      case HELLO, RESPONSE, FAILURE, PROGRESS, HELD -> {
        var _ = channel.close();
      }
    }
  }

  private void start(RpcFrame request) {
    if (!authenticator.isStillTrusted(channel)) {
      var _ = channel.close();
      return;
    }
    WorkCounter.CALLS.increment();
    long call = request.call();
    long arrivedAt = System.nanoTime();
    var delivery = new RpcDelivery();
    CompletableFuture<byte[]> answer =
        open.size() < MAX_OPEN_CALLS
            ? services.answer(
                request.subject(), request.body(), delivery, Thread::startVirtualThread)
            : CompletableFuture.failedFuture(
                new StowageException(SqlState.CONNECTION_FAILURE, "it has too many calls open"));
    open.put(call, answer);
    deliveries.put(call, delivery);
    scheduleReport();
    var _ =
        answer
            .handle((body, failure) -> new Outcome(body, failure, System.nanoTime()))
            .thenAcceptAsync(
                outcome -> finish(call, outcome, arrivedAt, delivery), channel.eventLoop());
  }

  @SuppressWarnings("ArrayRecordComponent") // Outcomes are never compared.
  private record Outcome(byte[] body, @Nullable Throwable failure, long readyAt) {}

  private void finish(long call, Outcome outcome, long arrivedAt, RpcDelivery delivery) {
    Runnable end =
        () -> {
          deliveries.remove(call);
          delivery.end();
        };
    if (open.remove(call) == null) {
      delivery.abandon();
      end.run();
      return;
    }
    // The answer may have to wait behind others. The report arrives only if those are moving.
    delivery.progressesWhile(() -> true);
    long now = System.nanoTime();
    // The request has waited for this thread too, about as long as the answer has.
    long held = now - arrivedAt + now - outcome.readyAt();
    if (held >= NOTABLE_HOLD_NANOS) {
      writer.sendWithNext(RpcFrame.held(call, held));
    }
    writer.send(
        outcome.failure() instanceof StowageException known
            ? RpcFrame.failure(call, known)
            : new RpcFrame(RpcFrame.Kind.RESPONSE, call, "", outcome.body()),
        end);
    hangUpOnceStalled(delivery);
  }

  private void hangUpOnceStalled(RpcDelivery delivery) {
    if (!delivery.isAwaited()) {
      return;
    }
    long sent = writer.longPiecesSent();
    Runnable check =
        () -> {
          if (writer.longPiecesSent() == sent) {
            hangUp();
          } else {
            hangUpOnceStalled(delivery);
          }
        };
    var timer = after(RpcDelivery.LONGEST_STALL, check);
    delivery.whenEnded(() -> timer.cancel(false));
  }

  private void scheduleReport() {
    if (!reportIsDue && !deliveries.isEmpty()) {
      reportIsDue = true;
      var _ = after(RpcFrame.PROGRESS_INTERVAL, this::reportProgress);
    }
  }

  /** A report about one call counts for all later ones. */
  private void reportProgress() {
    reportIsDue = false;
    deliveries.entrySet().stream()
        .filter(each -> each.getValue().progresses())
        .findFirst()
        .ifPresent(earliest -> writer.send(RpcFrame.progress(earliest.getKey())));
    scheduleReport();
  }

  private Future<?> after(Duration delay, Runnable action) {
    return channel.eventLoop().schedule(action, delay.toMillis(), TimeUnit.MILLISECONDS);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    List<CompletableFuture<byte[]>> abandoned = List.copyOf(open.values());
    open.clear();
    abandoned.forEach(answer -> answer.cancel(false));
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent) {
      var _ = channel.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = channel.close();
  }

  private void hangUp() {
    var _ = channel.close();
  }
}
