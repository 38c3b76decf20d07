package io.stowage.model.layout;

import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.List;

/** Maps a row's keys into the space of signed 64-bit numbers. */
public sealed interface HashFunction permits HashFunction.Native, IcebergBucketHash {
  HashFunction NATIVE = new Native(KeyHash.VERSION);

  long hash(List<Value> keys, List<DataType> keyTypes);

  /** The word for it in plans and in PARTITIONED BY. */
  String name();

  /** Our own {@link KeyHash}, which every new exchange uses. */
  record Native(int version) implements HashFunction {
    @Override
    public long hash(List<Value> keys, List<DataType> keyTypes) {
      return KeyHash.of(keys, keyTypes);
    }

    @Override
    public String name() {
      return "hash";
    }
  }
}
