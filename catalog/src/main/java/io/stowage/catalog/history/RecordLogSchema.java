package io.stowage.catalog.history;

import io.stowage.catalog.codec.ProtoCodec;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;

/**
 * How a {@link CompressedRecordLog} stores one type of record. The rank and the tags are kept
 * beside the compressed bytes, so that a search decodes only what it finds. They are part of the
 * stored format.
 *
 * @param rank the number by which records are listed or removed
 * @param tags hashes or small values to select by. The first is the one that has an index.
 */
record RecordLogSchema<T>(
    ProtoCodec<T, ?> codec, ToLongFunction<T> rank, List<ToIntFunction<T>> tags) {}
