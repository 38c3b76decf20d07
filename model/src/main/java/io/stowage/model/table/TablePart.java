package io.stowage.model.table;

import java.util.Optional;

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

  /** The files of the second layout that is named, or else the table's own. */
  static TablePart filesOf(Optional<String> secondLayout) {
    return secondLayout.<TablePart>map(InLayout::new).orElse(WHOLE);
  }
}
