package io.stowage.catalog.access;

import io.stowage.model.access.Privilege;
import java.util.Comparator;

/** A row of {@code system.grants}. A table's grants sort together. */
public record Grant(String table, String grantee, Privilege privilege)
    implements Comparable<Grant> {
  /** In place of a table: all of them, other than {@code system.jobs}. No table has this name. */
  public static final String ALL_TABLES = "";

  private static final Comparator<Grant> ORDER =
      Comparator.comparing(Grant::table)
          .thenComparing(Grant::grantee)
          .thenComparing(Grant::privilege);

  @Override
  public int compareTo(Grant other) {
    return ORDER.compare(this, other);
  }
}
