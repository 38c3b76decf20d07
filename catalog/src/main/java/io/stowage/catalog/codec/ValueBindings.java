package io.stowage.catalog.codec;

import com.google.protobuf.ByteString;
import io.stowage.model.error.SqlState;
import io.stowage.model.layout.Layout;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Manifest;
import io.stowage.model.table.Table;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.rpc.Address;
import io.stowage.protocol.wire.LayoutWire;
import io.stowage.protocol.wire.ModelProto;
import io.stowage.protocol.wire.TableWire;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;

/** The types that are not bound by reflection: scalars, names, and the model's values. */
final class ValueBindings {
  /** The bindings, keyed by the Java class and by the class of the protobuf field's value. */
  private static final Map<List<Class<?>>, Binding> ALL = new HashMap<>();

  static {
    List.of(Boolean.class, Integer.class, Long.class, Double.class, String.class, ByteString.class)
        .forEach(scalar -> ALL.put(List.of(scalar, scalar), Binding.IDENTITY));

    add(WorkerId.class, String.class, WorkerId::name, WorkerId::new);
    add(Address.class, String.class, Address::toString, Address::parse);
    add(UUID.class, String.class, UUID::toString, UUID::fromString);
    add(SqlState.class, String.class, SqlState::code, SqlState::ofCode);

    add(Manifest.class, ModelProto.Manifest.class, TableWire::encode, TableWire::decode);
    add(Table.class, ModelProto.Table.class, TableWire::encode, TableWire::decode);
    add(DataFile.class, ModelProto.DataFile.class, TableWire::encode, TableWire::decode);
    add(FileId.class, ModelProto.FileId.class, TableWire::encode, TableWire::decode);
    add(Field.class, ModelProto.Field.class, TableWire::encode, TableWire::decode);
    add(
        FieldStatistics.class,
        ModelProto.FieldStatistics.class,
        TableWire::encode,
        TableWire::decode);
    add(Layout.class, ModelProto.Layout.class, LayoutWire::encode, LayoutWire::decode);
  }

  private ValueBindings() {}

  static Optional<Binding> between(Class<?> java, Class<?> proto) {
    return Optional.ofNullable(ALL.get(List.of(java, proto)));
  }

  private static <J, P> void add(
      Class<J> java, Class<P> proto, Function<J, P> toProto, Function<P, J> fromProto) {
    ALL.put(List.of(java, proto), Binding.of(java, proto, toProto, fromProto));
  }
}
