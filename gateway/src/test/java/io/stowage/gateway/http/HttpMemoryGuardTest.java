package io.stowage.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import org.junit.jupiter.api.Test;

final class HttpMemoryGuardTest {
  @Test
  void anUnfinishedBodyKeepsNoneOfTheBuffersInWhichItArrived() {
    var channel =
        new EmbeddedChannel(
            new HttpServerCodec(), new HttpMemoryGuard(), new HttpObjectAggregator(1000));
    channel.writeInbound(bytes("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"));
    for (String letter : new String[] {"a", "b"}) {
      ByteBuf arrived = bytes("1;" + "x".repeat(4000) + "\r\n" + letter + "\r\n");
      channel.writeInbound(arrived);
      assertThat(arrived.refCnt()).isZero();
    }
    channel.writeInbound(bytes("0\r\n\r\n"));
    FullHttpRequest request = channel.readInbound();
    assertThat(request.content().toString(US_ASCII)).isEqualTo("ab");
    request.release();
  }

  private static ByteBuf bytes(String text) {
    return Unpooled.copiedBuffer(text, US_ASCII);
  }
}
