package io.stowage.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RpcFrameWriterTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final RpcFrameWriter writer = new RpcFrameWriter(channel);
  private final List<Long> gone = new ArrayList<>();

  @Test
  void tellsWhenAFrameHasBeenSentOrDropped() {
    channel.pipeline().addLast(writer);
    send(1, 1 << 20);
    channel.unsafe().outboundBuffer().setUserDefinedWritability(1, false);
    send(2, 1 << 20);
    send(3, 10);
    assertThat(gone).containsExactly(1L);

    channel.finishAndReleaseAll();
    send(4, 10);

    assertThat(gone).containsExactlyInAnyOrder(1L, 2L, 3L, 4L);
  }

  private void send(long call, int bytes) {
    writer.send(
        new RpcFrame(RpcFrame.Kind.RESPONSE, call, "", new byte[bytes]), () -> gone.add(call));
  }
}
