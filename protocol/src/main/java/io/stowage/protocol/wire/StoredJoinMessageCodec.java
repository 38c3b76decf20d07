package io.stowage.protocol.wire;

import io.stowage.model.table.StoredJoin;
import io.stowage.model.table.TableJoin;

/** The definitions of stored joins, to and from messages. */
final class StoredJoinMessageCodec {
  private StoredJoinMessageCodec() {}

  static ModelProto.StoredJoin encode(StoredJoin stored) {
    var join = ModelProto.TableJoin.newBuilder().setPartner(stored.join().partner());
    for (TableJoin.FieldPair key : stored.join().keys()) {
      join.addKeysBuilder().setOwn(key.own()).setPartner(key.partner());
    }
    return ModelProto.StoredJoin.newBuilder()
        .setJoin(join)
        .addAllFields(stored.fields().stream().map(TableMessageCodec::encode).toList())
        .setOwn(encode(stored.own()))
        .setPartner(encode(stored.partner()))
        .build();
  }

  static StoredJoin decode(ModelProto.StoredJoin message) {
    return new StoredJoin(
        new TableJoin(
            message.getJoin().getPartner(),
            message.getJoin().getKeysList().stream()
                .map(key -> new TableJoin.FieldPair(key.getOwn(), key.getPartner()))
                .toList()),
        message.getFieldsList().stream().map(TableMessageCodec::decode).toList(),
        decode(message.getOwn()),
        decode(message.getPartner()));
  }

  private static ModelProto.StoredJoin.SourceVersion encode(StoredJoin.SourceVersion version) {
    return ModelProto.StoredJoin.SourceVersion.newBuilder()
        .setLayoutVersion(version.layoutVersion())
        .setDataVersion(version.dataVersion())
        .build();
  }

  private static StoredJoin.SourceVersion decode(ModelProto.StoredJoin.SourceVersion message) {
    return new StoredJoin.SourceVersion(message.getLayoutVersion(), message.getDataVersion());
  }
}
