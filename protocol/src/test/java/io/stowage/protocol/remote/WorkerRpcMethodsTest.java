package io.stowage.protocol.remote;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.DataSize;
import io.stowage.protocol.link.ShufflePartitionData;
import io.stowage.protocol.rpc.RpcMessageCodec;
import io.stowage.protocol.wire.ShuffleMessageCodec;
import io.stowage.protocol.wire.WorkerProto;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class WorkerRpcMethodsTest {
  private static final List<ShufflePartitionData> PARTITIONS =
      List.of(
          new ShufflePartitionData(
              new DataSize(7, 63), List.of(3), List.of(ByteBuffer.allocate(3))),
          new ShufflePartitionData(new DataSize(9, 81), List.of(40, 50), List.of()));

  @Test
  void aDamagedReplyNeverAnnouncesOtherRows() {
    assertDamageIsNoticed(
        WorkerRpcMethods.OPEN.response(), ShuffleMessageCodec.encodePartitions(PARTITIONS));
  }

  @Test
  void aDamagedRequestNeverAsksForAnotherPartition() {
    var partition = WorkerProto.ShufflePartitionId.newBuilder().setTask(4).setPartition(5);
    assertDamageIsNoticed(
        WorkerRpcMethods.OPEN.request(),
        WorkerProto.OpenShuffleRequest.newBuilder().addPartitions(partition).build());
    assertDamageIsNoticed(
        WorkerRpcMethods.FETCH.request(),
        WorkerProto.ShuffleBlockRange.newBuilder().setPartition(partition).setTo(2).build());
  }

  /** Tries every value of every byte. A failed connection is what makes a job try again. */
  private static <M> void assertDamageIsNoticed(RpcMessageCodec<M> codec, M message) {
    byte[] sent = codec.encoder().apply(message);
    assertThat(codec.decoder().apply(sent)).isEqualTo(message);
    Set<String> outcomes = new TreeSet<>();
    for (int at = 0; at < sent.length; at++) {
      for (int value = 0; value < 256; value++) {
        byte[] received = sent.clone();
        received[at] = (byte) value;
        try {
          outcomes.add(codec.decoder().apply(received).equals(message) ? "intact" : "changed");
        } catch (StowageException e) {
          outcomes.add(e.state().code());
        }
      }
    }
    assertThat(outcomes).containsOnly("intact", SqlState.CONNECTION_FAILURE.code());
  }
}
