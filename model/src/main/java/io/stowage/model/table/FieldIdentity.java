package io.stowage.model.table;

import io.stowage.model.type.Value;

/**
 * What connects a field with the columns of data files, once its table has gained or lost fields.
 * Files are never rewritten for that. For example:
 *
 * <pre>
 *                                  fields and their ids   columns of a file written then
 *   CREATE TABLE t (a, b)          a 0, b 1               0, 1
 *   DROP COLUMN a                  b 1                    1
 *   ADD COLUMN a DEFAULT 7         b 1, a 4097            1, 4097
 * </pre>
 *
 * The first two files have no column 4097, so the new {@code a} is 7 in their rows. Column 0 is
 * never read again, and disappears when its file is compacted.
 *
 * @param id never reused within a table
 * @param initialValue the field's value in files that lack it
 */
public record FieldIdentity(long id, Value initialValue) {
  /** More than a table may have fields, so that no added field gets the id of an original one. */
  private static final int IDS_PER_VERSION = 2048;

  /** The identity of a field that its table has had from the start, at this position. */
  public static FieldIdentity original(int position) {
    return new FieldIdentity(position, Value.NULL);
  }

  /**
   * The identity of a field that is added at this position to a table of this layout version.
   * Adding it ends that version, and versions are never reused, so the id is new.
   */
  public static FieldIdentity added(long layoutVersion, int position, Value initialValue) {
    return new FieldIdentity(layoutVersion * IDS_PER_VERSION + position, initialValue);
  }
}
