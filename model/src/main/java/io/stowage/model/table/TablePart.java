package io.stowage.model.table;

/**
 * Which of a table's stored rows a scan reads. A {@link SecondLayout} divides the table into three
 * parts that together hold each row once: the rows in the layout, the rows that were inserted since
 * it was built, and the older rows whose keys it omits.
 */
public sealed interface TablePart {
  TablePart WHOLE = new Whole();

  /** All of the table's own files. */
  record Whole() implements TablePart {}

  /** One of the three parts that a second layout defines. */
  sealed interface OfLayout extends TablePart {
    /** The name of the second layout. */
    String layout();
  }

  /** The files of the second layout. */
  record InLayout(String layout) implements OfLayout {}

  /** The table's own files that the second layout does not cover. */
  record Remainder(String layout) implements OfLayout {}

  /**
   * The table's own files that the second layout covers. The scan's filter must keep only the rows
   * that the layout {@linkplain SecondLayout#omits omits}.
   */
  record OmittedKeys(String layout) implements OfLayout {}
}
