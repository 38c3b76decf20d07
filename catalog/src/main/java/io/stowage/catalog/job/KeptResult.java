package io.stowage.catalog.job;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.stowage.model.stage.ImmutableBytes;
import io.stowage.model.table.Field;
import io.stowage.protocol.engine.EncodedResultRows;
import java.util.List;

/**
 * The rows of a keyed query, as they were sent to its client.
 *
 * @param statement a digest of the query's text
 * @param request a digest of all that was sent for it, with its parameters and settings
 * @param sources empty if a release before cluster version 7 kept it
 * @param outsideSources the URLs of the files that it read, and the locations of its Iceberg tables
 */
public record KeptResult(
    String statement,
    String request,
    List<Field> fields,
    List<Page> pages,
    List<SourceObject> sources,
    List<String> outsideSources) {
  /** The most that the results of one key may take, by {@link #bytes}. */
  public static final int MOST_BYTES_PER_KEY = 1 << 20;

  private static final int RESULT_OVERHEAD_BYTES = 400;
  private static final int FIELD_OVERHEAD_BYTES = 200;
  private static final int PAGE_OVERHEAD_BYTES = 64;
  private static final int SOURCE_BYTES = 128;

  /** For a query that has read nothing outside the cluster. */
  public KeptResult(
      String statement,
      String request,
      List<Field> fields,
      List<Page> pages,
      List<SourceObject> sources) {
    this(statement, request, fields, pages, sources, List.of());
  }

  /** Some encoded rows, compressed. */
  public record Page(int rows, ByteString compressed) {
    public static Page of(EncodedResultRows page) {
      return new Page(
          page.rows(), UnsafeByteOperations.unsafeWrap(Zstd.compress(page.values().shared())));
    }

    public EncodedResultRows decompress() {
      return new EncodedResultRows(
          rows, ImmutableBytes.adopt(Zstd.decompress(compressed.toByteArray())));
    }

    public long plainBytes() {
      return Zstd.getFrameContentSize(compressed.toByteArray());
    }

    public long bytes() {
      return PAGE_OVERHEAD_BYTES + (long) compressed.size();
    }
  }

  /** About the heap that it takes. */
  public long bytes() {
    return RESULT_OVERHEAD_BYTES
        + (long) SOURCE_BYTES * sources.size()
        + outsideSources.stream().mapToLong(place -> SOURCE_BYTES + (long) place.length()).sum()
        + fields.stream().mapToLong(field -> FIELD_OVERHEAD_BYTES + field.name().length()).sum()
        + pages.stream().mapToLong(Page::bytes).sum();
  }
}
