package io.stowage.catalog.codec;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.stowage.model.layout.Layout;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Manifest;
import io.stowage.model.table.Table;
import io.stowage.protocol.wire.LayoutWire;
import io.stowage.protocol.wire.ModelProto;
import io.stowage.protocol.wire.TableWire;
import java.io.IOException;
import java.util.function.Function;

/** Has Jackson embed the model's values in the form that the protocol gives them. */
final class ModelAsProtobuf extends SimpleModule {
  ModelAsProtobuf() {
    embed(Manifest.class, ModelProto.Manifest.parser(), TableWire::encode, TableWire::decode);
    embed(Table.class, ModelProto.Table.parser(), TableWire::encode, TableWire::decode);
    embed(DataFile.class, ModelProto.DataFile.parser(), TableWire::encode, TableWire::decode);
    embed(FileId.class, ModelProto.FileId.parser(), TableWire::encode, TableWire::decode);
    embed(Field.class, ModelProto.Field.parser(), TableWire::encode, TableWire::decode);
    embed(
        FieldStatistics.class,
        ModelProto.FieldStatistics.parser(),
        TableWire::encode,
        TableWire::decode);
    embed(Layout.class, ModelProto.Layout.parser(), LayoutWire::encode, LayoutWire::decode);
  }

  private <T, M extends MessageLite> void embed(
      Class<T> type, Parser<M> parser, Function<T, M> encode, Function<M, T> decode) {
    addSerializer(
        type,
        new JsonSerializer<>() {
          @Override
          public void serialize(T value, JsonGenerator out, SerializerProvider provider)
              throws IOException {
            out.writeBinary(encode.apply(value).toByteArray());
          }
        });
    addDeserializer(
        type,
        new JsonDeserializer<>() {
          @Override
          public T deserialize(JsonParser in, DeserializationContext context) throws IOException {
            return decode.apply(parser.parseFrom(in.getBinaryValue()));
          }
        });
  }
}
