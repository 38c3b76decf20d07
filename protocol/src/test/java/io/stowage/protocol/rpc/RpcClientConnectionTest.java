package io.stowage.protocol.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.timeout.IdleStateEvent;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A connection whose peer never answers. */
class RpcClientConnectionTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final RpcClientConnection connection =
      new RpcClientConnection(channel, new VersionHandshake(SoftwareRelease.CURRENT));

  @Test
  void staysOpenWhileItIsNotUsed() {
    staySilent(60);

    assertThat(channel.isOpen()).isTrue();
  }

  @Test
  void isClosedEvenIfItsOnlyCallWasCancelled() {
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    connection.ask("echo", new byte[0], Optional.empty(), answer);
    answer.cancel(false);
    channel.runPendingTasks();
    staySilent(2);

    assertThat(channel.isOpen()).isFalse();
  }

  private void staySilent(int periods) {
    for (int i = 0; i < periods; i++) {
      channel.pipeline().fireUserEventTriggered(IdleStateEvent.READER_IDLE_STATE_EVENT);
    }
  }
}
