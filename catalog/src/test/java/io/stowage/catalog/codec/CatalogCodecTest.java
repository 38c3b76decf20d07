package io.stowage.catalog.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.TypeToken;
import com.google.protobuf.UnknownFieldSet;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.catalog.request.SessionQuery;
import io.stowage.catalog.request.SnapshotQuery;
import io.stowage.protocol.wire.ModelProto;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CatalogCodecTest {
  private static final UnknownFieldSet LATER_FIELD =
      UnknownFieldSet.newBuilder()
          .addField(999, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
          .build();

  @Test
  @SuppressWarnings("unchecked") // Each reply is made from its request's own type argument.
  void everyRequestAndEveryReplySurvivesAndHasTheBytesThatProtobufWrites() throws IOException {
    SampleRecordGenerator samples = new SampleRecordGenerator();
    Set<List<Class<?>>> answered = new HashSet<>();
    for (Object sample : samples.of(TypeToken.of(CatalogRequest.class))) {
      var request = (CatalogRequest<Object>) sample;
      byte[] bytes = CatalogRequestCodec.encode(request);
      assertThat(CatalogRequestCodec.decode(bytes)).isEqualTo(request);
      assertThat(RequestsProto.CatalogRequest.parseFrom(bytes).toByteArray()).isEqualTo(bytes);
      assertThatThrownBy(() -> CatalogRequestCodec.decode(Arrays.copyOf(bytes, bytes.length - 1)))
          .hasMessageContaining("cannot be parsed");
      assertThat(new String(bytes, StandardCharsets.ISO_8859_1))
          .doesNotContain(request.getClass().getSimpleName());
      CatalogRequest<?> asked =
          switch (request) {
            case SessionQuery<?> scoped -> scoped.query();
            case SnapshotQuery<?> earlier -> earlier.query();
            default -> request;
          };
      // Only a request's kind decides how its replies are encoded.
      if (!answered.add(List.of(request.getClass(), asked.getClass()))) {
        continue;
      }
      var replyType =
          TypeToken.of(asked.getClass()).resolveType(CatalogRequest.class.getTypeParameters()[0]);
      for (Object reply : samples.of(replyType)) {
        byte[] answer = CatalogRequestCodec.encodeReply(request, reply);
        assertThat(RepliesProto.Reply.parseFrom(answer).toByteArray()).isEqualTo(answer);
        assertThat(
                CatalogRequestCodec.decodeReply(
                    request, CatalogRequestCodec.encodeReply(request, reply)))
            .isEqualTo(reply);
      }
    }
  }

  @Test
  void aRequestOfALaterReleaseIsRefusedHoweverDeepTheNewField() {
    var deep = RequestsProto.CatalogRequest.newBuilder();
    deep.getCatalogQueryBuilder()
        .getFindLayoutsWithSameRoutingBuilder()
        .setLayout(ModelProto.Layout.newBuilder().setUnknownFields(LATER_FIELD));
    var newCommand = RequestsProto.CatalogRequest.newBuilder();
    newCommand.getCatalogCommandBuilder().setUnknownFields(LATER_FIELD);
    for (var request : List.of(deep, newCommand)) {
      assertThatThrownBy(() -> CatalogRequestCodec.decode(request.build().toByteArray()))
          .hasMessageContaining("this release does not know");
    }
  }

  @Test
  void aRecordThatDiffersFromItsMessageCannotBeBound() {
    record More(String name, long incarnation, int rackNumber) {}
    record Less(String name) {}
    record Other(String name, int incarnation) {}
    var message = RecordsProto.CoordinatorId.getDefaultInstance();
    assertThatThrownBy(() -> new ProtoCodec<>(More.class, message))
        .hasMessageContaining("records.proto needs a field rack_number");
    assertThatThrownBy(() -> new ProtoCodec<>(Less.class, message))
        .hasMessageContaining("has no place");
    assertThatThrownBy(() -> new ProtoCodec<>(Other.class, message))
        .hasMessageContaining("cannot hold");
  }
}
