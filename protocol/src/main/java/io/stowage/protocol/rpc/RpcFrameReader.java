package io.stowage.protocol.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reassembles the frames that a {@link RpcFrameWriter} has split into pieces. Any other input
 * closes the connection.
 */
final class RpcFrameReader extends LengthFieldBasedFrameDecoder {
  private final LongConsumer onProgress;
  private @Nullable RpcFrame unfinished;
  private int filled;
  private long reportedAt;

  /** While a long frame is arriving, {@code onProgress} gets its call's number now and then. */
  RpcFrameReader(LongConsumer onProgress) {
    super(2 * RpcFrameWriter.PIECE_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
    this.onProgress = onProgress;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    reportedAt = context.executor().ticker().nanoTime();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
    super.channelRead(context, bytes);
    long now = context.executor().ticker().nanoTime();
    if (unfinished != null && now - reportedAt >= RpcFrame.PROGRESS_INTERVAL.toNanos()) {
      reportedAt = now;
      onProgress.accept(unfinished.call());
    }
  }

  @Override
  protected @Nullable Object decode(ChannelHandlerContext context, ByteBuf in) throws Exception {
    if (!(super.decode(context, in) instanceof ByteBuf piece)) {
      return null;
    }
    try {
      byte kind = piece.readByte();
      return kind == RpcFrameWriter.CONTINUED
          ? fill(piece)
          : start(RpcFrame.Kind.ALL.get(kind), piece);
    } finally {
      piece.release();
    }
  }

  private @Nullable RpcFrame start(RpcFrame.Kind kind, ByteBuf piece) {
    long call = piece.readLong();
    int length = piece.readInt();
    String subject = piece.readString(piece.readUnsignedShort(), StandardCharsets.UTF_8);
    if (subject.isEmpty() == (kind == RpcFrame.Kind.REQUEST || kind == RpcFrame.Kind.FAILURE)) {
      throw new CorruptedFrameException("a frame's subject does not fit its kind");
    }
    if (length == piece.readableBytes()) {
      RpcFrame frame = new RpcFrame(kind, call, subject, new byte[length]);
      piece.readBytes(frame.body());
      return frame;
    }
    if (unfinished != null || length > RpcTransport.MAX_MESSAGE_BYTES) {
      throw new CorruptedFrameException("a frame of " + length + " bytes is out of place");
    }
    unfinished = new RpcFrame(kind, call, subject, new byte[length]);
    filled = 0;
    return fill(piece);
  }

  private @Nullable RpcFrame fill(ByteBuf piece) {
    RpcFrame frame = Objects.requireNonNull(unfinished, "a piece continues no frame");
    int bytes = piece.readableBytes();
    piece.readBytes(frame.body(), filled, bytes);
    filled += bytes;
    if (filled < frame.body().length) {
      if (bytes != RpcFrameWriter.PIECE_BYTES) {
        throw new CorruptedFrameException("a frame is shorter than it says");
      }
      return null;
    }
    unfinished = null;
    return frame;
  }
}
