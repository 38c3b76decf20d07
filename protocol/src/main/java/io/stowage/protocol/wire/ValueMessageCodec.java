package io.stowage.protocol.wire;

import com.google.protobuf.ByteString;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.CharacterType;
import io.stowage.model.type.DataSize;
import io.stowage.model.type.DataType;
import io.stowage.model.type.RoundedTimeType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Function;

/** Values and their types, to and from messages. */
public final class ValueMessageCodec {
  private ValueMessageCodec() {}

  /** Maps each element: the usual step between a repeated field and a list of values. */
  public static <A, B> List<B> each(List<A> items, Function<A, B> mapping) {
    List<B> mapped = new ArrayList<>(items.size());
    for (A item : items) {
      mapped.add(mapping.apply(item));
    }
    return List.copyOf(mapped);
  }

  /** The failure for a message that leaves out a choice it must make. */
  public static StowageException missing(String what) {
    return new StowageException(
        SqlState.PROTOCOL_VIOLATION,
        "a message names no known " + what + "; check that all nodes run the same version");
  }

  public static ModelProto.Value encode(Value value) {
    var message = ModelProto.Value.newBuilder();
    return (switch (value) {
          case Value.Null _ -> message;
          case Value.Whole(long whole) -> message.setWhole(whole);
          case Value.Real(double real) -> message.setReal(real);
          case Value.Exact(BigDecimal exact) ->
              message.setExact(
                  ModelProto.Decimal.newBuilder()
                      .setUnscaled(ByteString.copyFrom(exact.unscaledValue().toByteArray()))
                      .setScale(exact.scale()));
          case Value.Text(String text) -> message.setText(text);
          case Value.Binary binary -> message.setBinary(ByteString.copyFrom(binary.bytes()));
        })
        .build();
  }

  public static Value decode(ModelProto.Value message) {
    return switch (message.getKindCase()) {
      case KIND_NOT_SET -> Value.NULL;
      case WHOLE -> new Value.Whole(message.getWhole());
      case REAL -> new Value.Real(message.getReal());
      case EXACT ->
          new Value.Exact(
              new BigDecimal(
                  new BigInteger(message.getExact().getUnscaled().toByteArray()),
                  message.getExact().getScale()));
      case BINARY -> Value.Binary.of(message.getBinary().toByteArray());
      case TEXT -> new Value.Text(message.getText());
    };
  }

  public static ModelProto.DataType encode(DataType type) {
    var message = ModelProto.DataType.newBuilder();
    if (type instanceof CharacterType(boolean padded, OptionalInt length)) {
      length.ifPresent(message.getCharacterBuilder().setPadded(padded)::setLength);
    } else if (type instanceof RoundedTimeType time) {
      message.setPlacesOfSeconds(time.places());
    } else if (type instanceof ArrayType(DataType element)) {
      message.setElement(encode(element));
    }
    return message
        .setKind(ModelProto.DataType.Kind.valueOf(type.kind().name()))
        .setPrecision(type.precision())
        .setScale(type.scale())
        .build();
  }

  public static DataType decode(ModelProto.DataType message) {
    if (message.hasElement()) {
      return new ArrayType(decode(message.getElement()));
    }
    if (message.hasCharacter()) {
      var character = message.getCharacter();
      return new CharacterType(
          character.getPadded(),
          character.hasLength() ? OptionalInt.of(character.getLength()) : OptionalInt.empty());
    }
    DataType.Kind kind = DataType.Kind.valueOf(message.getKind().name());
    return message.hasPlacesOfSeconds()
        ? new RoundedTimeType(kind, message.getPlacesOfSeconds())
        : DataType.of(kind, message.getPrecision(), message.getScale());
  }

  public static ModelProto.SortDirection encode(SortDirection direction) {
    return ModelProto.SortDirection.newBuilder()
        .setDescending(direction.descending())
        .setNullsFirst(direction.nullsFirst())
        .build();
  }

  public static SortDirection decode(ModelProto.SortDirection message) {
    return new SortDirection(message.getDescending(), message.getNullsFirst());
  }

  public static ModelProto.DataSize encode(DataSize measure) {
    return ModelProto.DataSize.newBuilder()
        .setRows(measure.rows())
        .setBytes(measure.bytes())
        .build();
  }

  public static DataSize decode(ModelProto.DataSize message) {
    return new DataSize(message.getRows(), message.getBytes());
  }
}
