package io.stowage.catalog.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.TypeToken;
import com.google.protobuf.UnknownFieldSet;
import io.stowage.catalog.request.Query;
import io.stowage.catalog.request.Request;
import io.stowage.protocol.wire.ModelProto;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class CodecTest {
  private static final UnknownFieldSet LATER_FIELD =
      UnknownFieldSet.newBuilder()
          .addField(999, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
          .build();

  @Test
  @SuppressWarnings("unchecked") // Each reply is made from its request's own type argument.
  void everyRequestAndEveryReplySurvives() {
    Samples samples = new Samples();
    for (Object sample : samples.of(TypeToken.of(Request.class))) {
      var request = (Request<Object>) sample;
      byte[] bytes = RequestCodec.encode(request);
      assertThat(RequestCodec.decode(bytes)).isEqualTo(request);
      assertThat(new String(bytes, StandardCharsets.ISO_8859_1))
          .doesNotContain(request.getClass().getSimpleName());
      var replyType =
          TypeToken.of(request.getClass()).resolveType(Request.class.getTypeParameters()[0]);
      for (Object reply : samples.of(replyType)) {
        assertThat(RequestCodec.decodeReply(request, RequestCodec.encodeReply(request, reply)))
            .isEqualTo(reply);
      }
    }
  }

  @Test
  void aRequestOfALaterReleaseIsRefusedHoweverDeepTheNewField() {
    var deep = RequestsProto.Request.newBuilder();
    deep.getQueryBuilder()
        .getFindAlikeBuilder()
        .setLayout(ModelProto.Layout.newBuilder().setUnknownFields(LATER_FIELD));
    var newCommand = RequestsProto.Request.newBuilder();
    newCommand.getCommandBuilder().setUnknownFields(LATER_FIELD);
    for (var request : List.of(deep, newCommand)) {
      assertThatThrownBy(() -> RequestCodec.decode(request.build().toByteArray()))
          .hasMessageContaining("this release does not know");
    }
  }

  @Test
  void aReplyOfALaterReleaseIsReadWithoutTheNewField() {
    var reply = RepliesProto.Reply.newBuilder();
    reply.getListLiveAttemptsBuilder().setAsOf(7).setUnknownFields(LATER_FIELD);
    assertThat(
            RequestCodec.decodeReply(new Query.ListLiveAttempts(), reply.build().toByteArray())
                .asOf())
        .isEqualTo(7);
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
