package io.stowage.catalog.codec;

import com.google.protobuf.ByteString;
import io.stowage.model.error.SqlState;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.FileId;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.Value;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.wire.LayoutMessageCodec;
import io.stowage.protocol.wire.ModelProto;
import io.stowage.protocol.wire.TableMessageCodec;
import io.stowage.protocol.wire.ValueMessageCodec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;

/** The types that are not bound by reflection: scalars, names, and the model's values. */
final class BuiltInProtoBindings {
  /** The bindings, keyed by the Java class and by the class of the protobuf field's value. */
  private static final Map<List<Class<?>>, ProtoValueBinding> ALL = new HashMap<>();

  static {
    List.of(Boolean.class, Integer.class, Long.class, Double.class, String.class, ByteString.class)
        .forEach(scalar -> ALL.put(List.of(scalar, scalar), ProtoValueBinding.IDENTITY));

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

  static Optional<ProtoValueBinding> between(Class<?> java, Class<?> proto) {
    return Optional.ofNullable(ALL.get(List.of(java, proto)));
  }

  private static <J, P> void add(
      Class<J> java, Class<P> proto, Function<J, P> toProto, Function<P, J> fromProto) {
    ALL.put(List.of(java, proto), ProtoValueBinding.of(java, proto, toProto, fromProto));
  }
}
