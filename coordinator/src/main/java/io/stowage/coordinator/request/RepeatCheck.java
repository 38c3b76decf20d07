package io.stowage.coordinator.request;

import io.stowage.catalog.job.KeyHolder;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.ObjectNames;
import io.stowage.sql.statement.SqlStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Decides whether what is sent under a used key repeats that key's job. A key of an earlier release
 * may not tell, since less was recorded then. The answer is then 40003: success could drop a write,
 * and a definite error could deny one that was published.
 */
public record RepeatCheck(String key, KeyHolder holder) {
  public static final String OTHER_STATEMENT = "a different statement";

  private static final String TRANSACTION =
      JobSubmissionCodec.digestOf(SessionWorkspaces.COMMIT.text());

  /** Whether the key's job is a transaction, and not one statement. */
  public boolean isTransaction() {
    return holder.sent().statement().equals(TRANSACTION);
  }

  /** Whether an earlier release used the key for something that has been published or may be. */
  public boolean isOld() {
    return !holder.sent().isCurrent() && holder.job().failure().isEmpty();
  }

  /** A job that failed before its data arrived did not depend on the data, so it matches any. */
  public void require(SubmissionFingerprint later) {
    SubmissionFingerprint first = holder.sent();
    if (isOld() && !canBeComparedWith(later)) {
      throw inDoubt();
    }
    List<String> differences = new ArrayList<>();
    if (!first.statement().equals(later.statement())) {
      differences.add(OTHER_STATEMENT);
    } else if (first.data().isPresent() && !first.data().equals(later.data())) {
      differences.add("different parameters or rows, or a different password or statement");
    } else if (first.declaredPositions() == later.declaredPositions()
        && first.declaredTypes() != later.declaredTypes()) {
      differences.add("parameters of different types");
    }
    if (first.context().isPresent()
        && later.context().isPresent()
        && !first.context().equals(later.context())) {
      differences.add(KeyMismatchException.OTHER_CONTEXT);
    }
    if (!differences.isEmpty()) {
      throw new KeyMismatchException(key, holder.job().id(), differences);
    }
  }

  public KeyMismatchException mismatch(String difference) {
    return new KeyMismatchException(key, holder.job().id(), List.of(difference));
  }

  /**
   * Throws if a name of this write meant one table to the first sending and means another now, and
   * both exist. Success would say that the other has been written.
   */
  public void requireSameTargets(SqlStatement write, Predicate<String> isPublished) {
    Set<String> first = new TreeSet<>(holder.replies().searchedTargets());
    holder.job().target().ifPresent(first::add);
    for (String now : write.changes()) {
      for (String then : first) {
        if (!first.contains(now)
            && ObjectNames.localName(then).equals(ObjectNames.localName(now))
            && isPublished.test(now)
            && isPublished.test(then)) {
          throw committed("names \"%s\", where that job wrote \"%s\"".formatted(now, then));
        }
      }
    }
  }

  /** For a sending that may or may not be the committed job's work. */
  public StowageException committed(String difference) {
    return new AlreadyCommittedException(holder.job().id(), difference);
  }

  public StowageException inDoubt() {
    return new StowageException(
        SqlState.STATEMENT_COMPLETION_UNKNOWN,
        "an earlier release used the key \"%s\" for job %d, and recorded too little to tell whether this is the same work; nothing has run now, so look at what that job wrote, and send what is missing under a new key"
            .formatted(key, holder.job().id()));
  }

  private boolean canBeComparedWith(SubmissionFingerprint later) {
    SubmissionFingerprint first = holder.sent();
    if (first.context().isEmpty()) {
      // Version 4 left out the rows that a transaction copied, and keyed only a message's first
      // write.
      return !isTransaction()
          && !later.statement().equals(TRANSACTION)
          && (!first.statement().equals(later.statement())
              || (first.data().equals(later.data())
                  && JobSubmissionCodec.contextBySettings(holder.job().submission())
                      .equals(Optional.of(later.context().orElse("")))));
    }
    // Version 5 counted the search path only where it was needed, and kept what names had meant.
    return !first.statement().equals(later.statement())
        || (first.data().isPresent() && !first.data().equals(later.data()))
        || (later.context().stream().allMatch(first.context().get()::equals)
            && !first.viewReadsPath()
            && first.names().stream().noneMatch(name -> ObjectNames.isTemporary(name.object())));
  }
}
