package io.stowage.catalog.access;

import io.stowage.model.access.Privilege;
import java.util.Comparator;

/**
 * One privilege of one user on one table: a row of {@code system.grants}. Grants sort by table
 * first.
 */
public record TableGrant(String table, String grantee, Privilege privilege)
    implements Comparable<TableGrant> {
  /** Stands for all tables other than {@code system.jobs}. No real table has this name. */
  public static final String ALL_TABLES = "";

  private static final Comparator<TableGrant> ORDER =
      Comparator.comparing(TableGrant::table)
          .thenComparing(TableGrant::grantee)
          .thenComparing(TableGrant::privilege);

  @Override
  public int compareTo(TableGrant other) {
    return ORDER.compare(this, other);
  }
}
