package io.stowage.catalog.auditrecord;

import io.stowage.model.access.UserIdentity;
import io.stowage.model.schema.ObjectIds;
import java.util.List;

/**
 * What one command of the catalog has let a user do. Each access is a row of {@code system.audit}.
 *
 * @param firstId that of its first access. The others have the next ones.
 * @param job 0 if it was no job
 * @param transaction 0 outside one
 */
public record AuditRecord(
    long firstId,
    long at,
    UserIdentity user,
    long job,
    long transaction,
    String text,
    String queryTag,
    List<Access> accesses) {
  private static final int ROW_BYTES = 128;

  /** The kinds of access. */
  public enum Action {
    READ,
    WRITE,
    RIGHTS,
    BACKUP
  }

  /**
   * One use of one object.
   *
   * @param objectId the id that outlasts a rename, or 0
   * @param version of the table's rows or the view's definition, or 0
   */
  public record Access(Action action, String object, long objectId, long version, String detail) {
    public Access(Action action, String object, String detail) {
      this(action, object, ObjectIds.NONE, 0, detail);
    }
  }

  public long lastId() {
    return firstId - 1 + accesses.size();
  }

  public AuditRecord with(long otherFirstId, String otherText, List<Access> others) {
    return new AuditRecord(otherFirstId, at, user, job, transaction, otherText, queryTag, others);
  }

  /** The size of its rows, each of which repeats the statement. */
  public long bytes() {
    long shared =
        (long) ROW_BYTES
            + user.name().length()
            + user.currentName().length()
            + text.length()
            + queryTag.length();
    return accesses.stream()
        .mapToLong(access -> shared + access.object().length() + access.detail().length())
        .sum();
  }
}
