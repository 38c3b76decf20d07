package io.stowage.catalog.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.stowage.catalog.codec.EncodedMessage;
import io.stowage.protocol.rpc.RpcDelivery;
import io.stowage.protocol.wire.CatalogProto.CatalogReply;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class AnswerEncoderTest {
  private final AnswerEncoder encoder = new AnswerEncoder(400 << 20, Duration.ZERO);

  @Test
  void aLargeAnswerKeepsItsRoomUntilItHasBeenSentButLetsOrdinaryOnesPass() {
    var first = new RpcDelivery();
    assertThat(isEncoded(20 << 20, first)).isTrue();
    assertThat(isEncoded(20 << 20, new RpcDelivery())).isFalse();
    assertThat(isEncoded(1 << 20, new RpcDelivery())).isTrue();

    first.end();

    assertThat(isEncoded(20 << 20, new RpcDelivery())).isTrue();
  }

  private boolean isEncoded(int bytes, RpcDelivery delivery) {
    var answer = CatalogReply.newBuilder().setAnswer(ByteString.copyFrom(new byte[bytes])).build();
    return encoder.encode(() -> EncodedMessage.of(answer), delivery).isPresent();
  }
}
