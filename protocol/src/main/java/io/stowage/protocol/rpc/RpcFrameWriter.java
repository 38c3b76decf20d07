package io.stowage.protocol.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Sends frames in pieces, as fast as the socket takes them. Short frames go between the pieces of
 * long ones, so that a ping or a stage does not wait behind megabytes of rows, and the memory
 * outside the heap stays at a piece or two for each connection. For the channel's own thread.
 */
final class RpcFrameWriter extends ChannelInboundHandlerAdapter {
  static final int PIECE_BYTES = 64 << 10;

  /** Stands in place of a kind, in every piece of a frame but its first. */
  static final byte CONTINUED = -1;

  private static final int HEADER_BYTES = 19;
  private static final long MAX_BACKLOG_BYTES = 4L * RpcTransport.MAX_MESSAGE_BYTES;

  private record Queued(RpcFrame frame, Runnable whenGone) {}

  private final Channel channel;
  private final Deque<Queued> shortFrames = new ArrayDeque<>();
  private final Deque<Queued> longFrames = new ArrayDeque<>();
  private int sentOfLong;
  private long longPiecesSent;
  private long backlog;
  private boolean draining;
  private boolean closed;

  RpcFrameWriter(Channel channel) {
    this.channel = channel;
  }

  /**
   * Queues a frame. If the peer reads so slowly that the queue exceeds its limit, the connection is
   * closed.
   */
  void send(RpcFrame frame) {
    send(frame, () -> {});
  }

  /** Likewise, and runs {@code whenGone} once the frame has been sent or dropped. */
  void send(RpcFrame frame, Runnable whenGone) {
    if (closed) {
      whenGone.run();
      return;
    }
    // A cancellation must not overtake its request.
    boolean waits = frame.body().length > PIECE_BYTES || frame.kind() == RpcFrame.Kind.CANCEL;
    (waits ? longFrames : shortFrames).addLast(new Queued(frame, whenGone));
    backlog += HEADER_BYTES + frame.body().length;
    if (backlog > MAX_BACKLOG_BYTES) {
      var _ = channel.close();
    }
    drain();
  }

  /** Queues a short frame, which leaves in one packet with the frame that must be sent next. */
  void sendWithNext(RpcFrame frame) {
    if (!closed) {
      shortFrames.addLast(new Queued(frame, () -> {}));
      backlog += HEADER_BYTES + frame.body().length;
    }
  }

  /** It stands still while the peer does not read. */
  long longPiecesSent() {
    return longPiecesSent;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    drain();
    context.fireChannelActive();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closed = true;
    for (Deque<Queued> frames : List.of(shortFrames, longFrames)) {
      frames.forEach(dropped -> dropped.whenGone().run());
      frames.clear();
    }
    context.fireChannelInactive();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    drain();
  }

  /** Writing and flushing change the writability, and so call this again from within. */
  private void drain() {
    if (draining) {
      return;
    }
    draining = true;
    try {
      while (channel.isActive() && channel.isWritable() && backlog > 0) {
        var _ = channel.write(nextPiece(), channel.voidPromise());
        if (backlog == 0 || !channel.isWritable()) {
          channel.flush();
        }
      }
    } finally {
      draining = false;
    }
  }

  private ByteBuf nextPiece() {
    if (!shortFrames.isEmpty()) {
      ByteBuf whole = piece(shortFrames.getFirst().frame(), 0);
      shortFrames.removeFirst().whenGone().run();
      return whole;
    }
    RpcFrame frame = longFrames.getFirst().frame();
    ByteBuf piece = piece(frame, sentOfLong);
    sentOfLong += PIECE_BYTES;
    longPiecesSent++;
    if (sentOfLong >= frame.body().length) {
      longFrames.removeFirst().whenGone().run();
      sentOfLong = 0;
    }
    return piece;
  }

  private ByteBuf piece(RpcFrame frame, int from) {
    int bytes = Math.min(PIECE_BYTES, frame.body().length - from);
    ByteBuf piece = channel.alloc().ioBuffer(HEADER_BYTES + frame.subject().length() + bytes);
    piece.writeInt(0);
    if (from == 0) {
      byte[] subject = frame.subject().getBytes(StandardCharsets.UTF_8);
      piece
          .writeByte(RpcFrame.Kind.ALL.indexOf(frame.kind()))
          .writeLong(frame.call())
          .writeInt(frame.body().length);
      piece.writeShort(subject.length).writeBytes(subject);
      backlog -= HEADER_BYTES;
    } else {
      piece.writeByte(CONTINUED);
    }
    piece.writeBytes(frame.body(), from, bytes);
    backlog -= bytes;
    SentBytesCounter.add(piece.readableBytes());
    return piece.setInt(0, piece.readableBytes() - Integer.BYTES);
  }
}
