package io.stowage.catalog.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.stowage.model.error.SqlState;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.FileId;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableConstraint;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.Value;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.version.VersionedMessageCodec;
import io.stowage.protocol.wire.LayoutMessageCodec;
import io.stowage.protocol.wire.ModelProto;
import io.stowage.protocol.wire.TableMessageCodec;
import io.stowage.protocol.wire.ValueMessageCodec;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;

/** The types that are not bound by reflection: scalars, names, and the model's values. */
final class BuiltInProtoBindings {
  private record Conversion(Function<Object, Object> toProto, Function<Object, Object> fromProto) {}

  /** The conversions, keyed by the Java class and by the class of the protobuf field's value. */
  private static final Map<List<Class<?>>, Conversion> ALL = new HashMap<>();

  static {
    add(String.class, String.class, text -> text, text -> text);
    add(WorkerId.class, String.class, WorkerId::name, WorkerId::new);
    add(NodeAddress.class, String.class, NodeAddress::toString, NodeAddress::parse);
    add(UUID.class, String.class, UUID::toString, UUID::fromString);
    add(SqlState.class, String.class, SqlState::code, SqlState::ofCode);

    add(
        TableManifest.class,
        ModelProto.TableManifest.class,
        TableMessageCodec::encode,
        TableMessageCodec::decode);
    add(Table.class, ModelProto.Table.class, TableMessageCodec::encode, TableMessageCodec::decode);
    add(
        DataFile.class,
        ModelProto.DataFile.class,
        TableMessageCodec::encode,
        TableMessageCodec::decode);
    add(
        FileId.class,
        ModelProto.FileId.class,
        TableMessageCodec::encode,
        TableMessageCodec::decode);
    add(Field.class, ModelProto.Field.class, TableMessageCodec::encode, TableMessageCodec::decode);
    add(
        TableConstraint.class,
        ModelProto.TableConstraint.class,
        TableMessageCodec::encode,
        TableMessageCodec::decode);
    add(
        FieldStatistics.class,
        ModelProto.FieldStatistics.class,
        TableMessageCodec::encode,
        TableMessageCodec::decode);
    add(
        SecondLayout.class,
        ModelProto.SecondLayout.class,
        TableMessageCodec::encode,
        TableMessageCodec::decode);
    add(
        RoutingPoint.class,
        ModelProto.RoutingPoint.class,
        LayoutMessageCodec::encode,
        LayoutMessageCodec::decode);
    add(Value.class, ModelProto.Value.class, ValueMessageCodec::encode, ValueMessageCodec::decode);
    add(
        Layout.class,
        ModelProto.Layout.class,
        LayoutMessageCodec::encode,
        LayoutMessageCodec::decode);
  }

  private BuiltInProtoBindings() {}

  static Optional<ProtoValueBinding> ofMessage(Class<?> java, Message prototype) {
    return Optional.ofNullable(ALL.get(List.of(java, prototype.getClass())))
        .map(
            convert ->
                ProtoValueBinding.delimited(
                    value -> ((Message) convert.toProto().apply(value)).toByteArray(),
                    value ->
                        CodedOutputStream.computeMessageSizeNoTag(
                            (Message) convert.toProto().apply(value)),
                    in ->
                        convert
                            .fromProto()
                            .apply(VersionedMessageCodec.parseExactly(in.readBytes(), prototype)),
                    () -> convert.fromProto().apply(prototype)));
  }

  static Optional<ProtoValueBinding> ofScalar(Class<?> java, FieldDescriptor.Type proto) {
    return switch (proto) {
      case BOOL ->
          only(
              java == Boolean.class,
              ProtoValueBinding.varint(value -> (Boolean) value ? 1 : 0, number -> number != 0));
      case INT32 ->
          only(
              java == Integer.class,
              ProtoValueBinding.varint(value -> (Integer) value, number -> (int) number));
      case INT64 ->
          only(
              java == Long.class,
              ProtoValueBinding.varint(value -> (Long) value, number -> number));
      case SINT64 ->
          only(
              java == Long.class,
              ProtoValueBinding.varint(
                  value -> CodedOutputStream.encodeZigZag64((Long) value),
                  CodedInputStream::decodeZigZag64));
      case FIXED64, SFIXED64 ->
          only(
              java == Long.class,
              ProtoValueBinding.fixed(Long.BYTES, value -> (Long) value, bits -> bits));
      case FIXED32, SFIXED32 ->
          only(
              java == Integer.class,
              ProtoValueBinding.fixed(Integer.BYTES, value -> (Integer) value, bits -> (int) bits));
      case DOUBLE ->
          only(
              java == Double.class,
              ProtoValueBinding.fixed(
                  Long.BYTES,
                  value -> Double.doubleToRawLongBits((Double) value),
                  Double::longBitsToDouble));
      case BYTES ->
          only(
              java == ByteString.class,
              ProtoValueBinding.delimited(
                  value -> ((ByteString) value).toByteArray(),
                  value -> CodedOutputStream.computeBytesSizeNoTag((ByteString) value),
                  CodedInputStream::readBytes,
                  () -> ByteString.EMPTY));
      case STRING ->
          Optional.ofNullable(ALL.get(List.of(java, String.class)))
              .map(
                  convert ->
                      ProtoValueBinding.delimited(
                          value ->
                                  ((String) convert.toProto().apply(value))
                                      .getBytes(StandardCharsets.UTF_8),
                              value ->
                                  CodedOutputStream.computeStringSizeNoTag(
                                      (String) convert.toProto().apply(value)),
                          in -> convert.fromProto().apply(in.readStringRequireUtf8()),
                              () -> convert.fromProto().apply("")));
      default -> Optional.empty();
    };
  }

  private static Optional<ProtoValueBinding> only(boolean fits, ProtoValueBinding binding) {
    return fits ? Optional.of(binding) : Optional.empty();
  }

  private static <J, P> void add(
      Class<J> java, Class<P> proto, Function<J, P> toProto, Function<P, J> fromProto) {
    ALL.put(
        List.of(java, proto),
        new Conversion(
            value -> toProto.apply(java.cast(value)), value -> fromProto.apply(proto.cast(value))));
  }
}
