package io.stowage.catalog.job;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What a job of a night read and wrote, as the catalog saw it.
 *
 * <p>A <em>state</em> is a text that changes whenever a name comes to mean another published
 * object, or that object gets other rows, columns or another definition. A new layout keeps it.
 *
 * @param readAt its place in the catalog's sequence, as is {@code publishedAt}
 * @param reads the state of each table, view and function, by name
 * @param extent how much of its targets the job has replaced
 * @param appendedTo the values of the subpartitions that an append has given rows, or else empty
 */
public record JobReceipt(
    long readAt,
    Map<String, String> reads,
    long publishedAt,
    String extent,
    List<Write> writes,
    List<String> appendedTo) {
  /** The state of a name that no object has. */
  public static final String ABSENT = "";

  /** The extent of a COMMIT. The jobs of its transaction have the real ones. */
  public static final String COMMIT = "commit";

  /** Followed by a value, the extent of one subpartition. */
  public static final String SUBPARTITION = "subpartition ";

  /** Followed by a value, what {@code system.job_receipts} calls an append to one subpartition. */
  public static final String APPEND_TO = "append to ";

  /** What stands before the name of an Iceberg table, whose states the catalog does not know. */
  public static final String OUTSIDE = "iceberg:";

  /** The state of an object that cannot be looked at. No write leaves it. */
  public static final String UNKNOWN = "unknown";

  /** What a COPY may have left where nobody has seen it. No later look finds this state. */
  public static final String UNSEEN = "unseen";

  /**
   * What stands before the URL of a COPY's target, whose states the coordinators take. No table's
   * name starts with a dot.
   */
  public static final String EXPORT = ".export:";

  /**
   * What stands before the name of a table or view of which a job has used only the columns, as
   * CREATE VIEW does. The state is that of the object, then {@code #} and a digest of its columns.
   */
  public static final String COLUMNS = ".columns:";

  /** The table or view behind a name that starts with {@link #COLUMNS}. */
  public static Optional<String> describedBy(String name) {
    return name.startsWith(COLUMNS)
        ? Optional.of(name.substring(COLUMNS.length()))
        : Optional.empty();
  }

  public static boolean isExport(String name) {
    return name.startsWith(EXPORT);
  }

  /** The name of a COPY's target. */
  public static String nameOfExport(String url, boolean isSingleFile) {
    return EXPORT + url + (isSingleFile ? "" : "/");
  }

  /** The states of a name just before and just after the job was published. */
  public record Write(String name, String before, String after) {}

  public JobReceipt {
    reads = Collections.unmodifiableMap(new TreeMap<>(reads));
    writes = List.copyOf(writes);
    appendedTo = List.copyOf(appendedTo);
  }

  public JobReceipt(
      long readAt, Map<String, String> reads, long publishedAt, String extent, List<Write> writes) {
    this(readAt, reads, publishedAt, extent, writes, List.of());
  }
}
