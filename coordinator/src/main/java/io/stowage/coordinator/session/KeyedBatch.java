package io.stowage.coordinator.session;

import io.stowage.catalog.job.JobSubmission;
import io.stowage.coordinator.request.JobSubmissionCodec;
import io.stowage.coordinator.request.RepeatCheck;
import io.stowage.sql.statement.SqlStatement;
import java.util.Optional;

/**
 * Carries a key over the parts into which a driver cuts one batch under autocommit. Each part is a
 * transaction of its own, so each gets a key of its own, and a batch that is sent again goes on
 * where it was interrupted.
 *
 * <pre>
 * SET job_key = 'k'
 * Bind, Execute, ... (255 times), Sync      "k"
 * Bind, Execute, ... (45 times), Sync       "k (batch part 2)"
 * SELECT ...                                no key, and the batch is over
 * </pre>
 *
 * <p>The protocol does not say where a batch ends. It goes on with a write that has parameters and
 * the text of the write before it, which is how psqlODBC sends each row, and with any write after a
 * long part, since pgJDBC cuts at 255 statements. Either all statements of a batch have parameters,
 * or none.
 */
final class KeyedBatch {
  private static final int LONG_PART_STATEMENTS = 100;

  /**
   * The statements before one Sync, or those of one message.
   *
   * @param lastText a digest of the last one's, if that has parameters
   */
  private record Part(String batch, int number, int statements, Optional<String> lastText) {
    String key() {
      return number == 1 ? batch : partOf(batch, "batch part " + number);
    }

    boolean isFollowedBy(SqlStatement write) {
      Optional<String> text = textOf(write);
      return statements >= LONG_PART_STATEMENTS
          ? lastText.isPresent() == text.isPresent()
          : lastText.isPresent() && lastText.equals(text);
    }
  }

  private final SessionSettings settings;
  private final KeyOutcomes outcomes;
  private Optional<Part> previous = Optional.empty();
  private Optional<Part> current = Optional.empty();

  KeyedBatch(SessionSettings settings, KeyOutcomes outcomes) {
    this.settings = settings;
    this.outcomes = outcomes;
  }

  /** The key of a part of what was sent under another. It is no longer than a key may be. */
  static String partOf(String key, String part) {
    String suffix = " (%s)".formatted(part);
    return (key.length() + suffix.length() <= JobSubmission.MAX_KEY_CHARS
            ? key
            : JobSubmissionCodec.digestOf(key))
        + suffix;
  }

  /**
   * For a write outside a transaction, before it can fail. Sets its key if it continues the batch.
   */
  void expect(SqlStatement write) {
    if (current.isPresent()) {
      return;
    }
    if (settings.hasKey()) {
      current = settings.key().map(key -> new Part(key, 1, 0, textOf(write)));
    } else if (previous.filter(part -> part.isFollowedBy(write)).isPresent()) {
      Part before = previous.get();
      if (before.number() == 1) {
        requireKeyedParts(before.batch());
      }
      var next = new Part(before.batch(), before.number() + 1, 0, textOf(write));
      settings.set(SettingDefinition.JOB_KEY.name(), next.key(), false);
      current = Optional.of(next);
    }
  }

  /** For each job outside BEGIN and COMMIT, with the key that names it. */
  void noteJob(SqlStatement statement, String key) {
    Part part =
        current.filter(own -> own.key().equals(key)).orElse(new Part(key, 1, 0, Optional.empty()));
    current =
        Optional.of(
            new Part(part.batch(), part.number(), part.statements() + 1, textOf(statement)));
  }

  /** A part that has only been prepared does not count, and leaves no key of its own behind. */
  void endPart() {
    current.ifPresent(
        part -> {
          if (!settings.key().equals(Optional.of(part.key()))) {
            previous = Optional.of(part);
          } else if (part.number() > 1) {
            var _ = settings.takeKey();
          }
        });
    current = Optional.empty();
  }

  void end() {
    endPart();
    previous = Optional.empty();
  }

  /** Earlier releases ran all parts but the first without a key. */
  private void requireKeyedParts(String batch) {
    Optional<RepeatCheck> old =
        outcomes
            .holderOf(batch)
            .map(holder -> new RepeatCheck(batch, holder))
            .filter(RepeatCheck::isOld);
    if (old.isPresent()) {
      throw old.get().inDoubt();
    }
  }

  private static Optional<String> textOf(SqlStatement statement) {
    SqlStatement write =
        statement instanceof SqlStatement.WriteToIceberg iceberg ? iceberg.write() : statement;
    return write instanceof SqlStatement.Planned planned && planned.parameters() > 0
        ? Optional.of(JobSubmissionCodec.digestOf(statement.text()))
        : Optional.empty();
  }
}
