package io.stowage.catalog.access;

import io.stowage.catalog.job.JobRecord;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.schema.PastTableName;
import java.util.Optional;
import java.util.Set;

/**
 * Decides which rows of the system tables a user is shown.
 *
 * @param user who has logged in. She is a superuser here only if her current role is one.
 * @param tables the tables that the user owns or has a privilege on, or empty if that is true of
 *     all tables
 * @param readable the tables whose rows the user may read, or empty if the user may read all tables
 * @param hiddenBounds those of them whose range bounds were taken from tables that she may not know
 */
public record SystemTableVisibility(
    CatalogUser user,
    Optional<String> role,
    boolean allJobs,
    Optional<Set<String>> tables,
    Optional<Set<String>> readable,
    Set<String> hiddenBounds) {
  /** The admin sees everything, so the catalog need not be asked. */
  public static final SystemTableVisibility OF_ADMIN =
      new SystemTableVisibility(
          CatalogUser.ADMIN, Optional.empty(), true, Optional.empty(), Optional.empty(), Set.of());

  /** Whose rights count. */
  public UserIdentity reader() {
    return user.principal().actingAs(role);
  }

  public boolean includes(JobRecord job) {
    return allJobs || user.submitted(job);
  }

  /**
   * An executed plan holds values from its tables, such as the bounds of a run-time filter. So the
   * right to see other users' jobs does not extend to their plans. ALL TABLES does not cover a
   * temporary table, or one of a schema that has been dropped since.
   */
  public boolean seesPlanOf(JobRecord job) {
    return user.submitted(job)
        || user.superuser()
        || (allJobs
            && readsAll()
            && job.inputs().stream()
                .allMatch(
                    input ->
                        TableGrant.isAmongAllTables(input.table())
                            && !PastTableName.isOne(input.table())));
  }

  /** See {@code JobSubmission.filtersHiddenRows}. */
  public boolean seesFiguresOf(JobRecord job) {
    return !job.submission().filtersHiddenRows() || user.superuser() || !user.submitted(job);
  }

  public boolean readsAll() {
    return readable.isEmpty();
  }

  /** The stored part of the audit is left out, since nobody can do anything with it. */
  public boolean includes(String table) {
    return covers(tables, table) && !table.equals(Privilege.AUDIT);
  }

  /** A superuser does see it while it lacks a file. */
  public boolean includes(String table, int minCopies) {
    return includes(table) || (table.equals(Privilege.AUDIT) && minCopies == 0 && user.superuser());
  }

  /**
   * The bounds of range partitions are values from the table's rows, so only its readers see them.
   */
  public boolean seesBoundsOf(String table) {
    return covers(readable, table) && !hiddenBounds.contains(table);
  }

  private static boolean covers(Optional<Set<String>> listed, String table) {
    return listed
        .map(
            names ->
                names.contains(table)
                    || (names.contains(TableGrant.ALL_TABLES)
                        && TableGrant.isAmongAllTables(table)))
        .orElse(true);
  }
}
