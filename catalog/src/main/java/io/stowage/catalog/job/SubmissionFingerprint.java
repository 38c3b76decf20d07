package io.stowage.catalog.job;

import com.google.common.collect.Iterables;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Digests of what was sent under an idempotency key. They distinguish a repeated submission from a
 * different job that reuses the key.
 *
 * @param statement of the whole SQL text
 * @param data of the parameters' values, the rows of a COPY, or a slow hash of a password. It is
 *     empty if there were none, or if the job failed before they had arrived.
 * @param dataByValues what {@code data} is before cluster version 5, if that differs: the arguments
 *     of an EXECUTE then count by their values, and not by their words
 * @param context of the settings that decide what the text means, and of the rows that a
 *     transaction copies. It is empty before cluster version 5, and if the job failed before it
 *     ran.
 * @param names what its unqualified names meant, where that was not public
 * @param parameterTypes by the digest of a statement, the OIDs that its client was told. They are
 *     not compared, but given again to a repeat, whose tables may be gone.
 * @param declaredPositions a hash of which parameters have a type that the client declared
 * @param declaredTypes a hash of those types. Sendings that declare different parameters are not
 *     told apart by it, since a driver may leave a type open on one connection only.
 * @param searchPaths a hash of its search paths, or 0 if those had only public
 * @param viewReadsPath whether it reads a view that calls {@code current_schema()} under another
 *     path than public. The paths must be equal if either sending does. They cannot be part of
 *     {@code context}, since the view may be gone when a repeat comes.
 */
public record SubmissionFingerprint(
    String statement,
    Optional<String> data,
    Optional<String> dataByValues,
    Optional<String> context,
    List<NameMeaning> names,
    Map<String, String> parameterTypes,
    int declaredPositions,
    int declaredTypes,
    int searchPaths,
    boolean viewReadsPath) {
  /** For a job without a key, which is never compared with another. */
  public static final SubmissionFingerprint NONE = ofStatement("");

  /** Ends the reason of a mismatch if, and only if, the contexts differ. */
  public static final String OTHER_CONTEXT =
      "a different time zone, search path or temporary table, or different rows in a COPY";

  private static final String MISMATCH = "job key ";

  public SubmissionFingerprint {
    names = List.copyOf(names);
    parameterTypes = Collections.unmodifiableMap(new TreeMap<>(parameterTypes));
  }

  public static SubmissionFingerprint ofStatement(String digest) {
    return new SubmissionFingerprint(
        digest,
        Optional.empty(),
        Optional.empty(),
        Optional.empty(),
        List.of(),
        Map.of(),
        0,
        0,
        0,
        false);
  }

  /** The size of its names and types. The other parts have a fixed size. */
  public int extraBytes() {
    return Stream.concat(
            names.stream().map(NameMeaning::object),
            parameterTypes.entrySet().stream().map(types -> types.getKey() + types.getValue()))
        .mapToInt(text -> text.getBytes(StandardCharsets.UTF_8).length)
        .sum();
  }

  /**
   * Throws unless a later submission repeats this one, which is that of a job. A job that failed
   * before its data arrived did not depend on the data, so it matches any data.
   */
  public void requireRepeatedBy(SubmissionFingerprint later, String key, long job) {
    List<String> differences = new ArrayList<>();
    if (!statement.equals(later.statement)) {
      differences.add("a different statement");
    } else if (data.isPresent() && !hasSameData(later)) {
      differences.add("different parameters or rows, or a different password or statement");
    } else if (declaredPositions == later.declaredPositions
        && declaredTypes != later.declaredTypes) {
      differences.add("parameters of different types");
    }
    if (context.isPresent() && later.context.isPresent() && !hasSameContext(later)) {
      differences.add(OTHER_CONTEXT);
    }
    if (!differences.isEmpty()) {
      throw mismatch(
          key, job, "has " + String.join(", and ", differences) + "; choose another key");
    }
  }

  private boolean hasSameContext(SubmissionFingerprint later) {
    boolean needsPath = viewReadsPath || later.viewReadsPath;
    return context.equals(later.context) && (!needsPath || searchPaths == later.searchPaths);
  }

  private boolean hasSameData(SubmissionFingerprint later) {
    boolean bothHaveWords = context.isPresent() && later.context.isPresent();
    return data.equals(later.data)
        || (!bothHaveWords
            && dataByValues.or(this::data).equals(later.dataByValues.or(later::data)));
  }

  /**
   * Throws if a name has come to mean another object than it did.
   *
   * @param exists as the later session sees what is published, and its temporary tables
   */
  public void requireSameObjects(
      SubmissionFingerprint later,
      String key,
      long job,
      boolean isSameSession,
      Predicate<String> exists) {
    if (context.isEmpty() || later.context.isEmpty() || names.equals(later.names)) {
      return;
    }
    for (NameMeaning name : Iterables.concat(names, later.names)) {
      if (name.use() == NameMeaning.Use.TOO_MANY) {
        throw new StowageException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "some names mean other tables than they did, and there are too many to tell why");
      }
    }
    for (NameMeaning name : Iterables.concat(names, later.names)) {
      NameMeaning then = name.among(names);
      NameMeaning now = name.among(later.names);
      if (then.isDisplacedBy(now, isSameSession, exists)) {
        throw mismatch(
            key,
            job,
            "found \"%s\" in the schema \"%s\", and now it means that of \"%s\"; if that is meant, choose another key"
                .formatted(name.name(), then.schema(), now.schema()));
      }
    }
  }

  private static StowageException mismatch(String key, long job, String reason) {
    return new StowageException(
        SqlState.INVALID_PARAMETER_VALUE,
        MISMATCH + "\"%s\" belongs to job %d, which %s".formatted(key, job, reason));
  }

  /**
   * Tells a {@link #mismatch} from the other errors with its SQLSTATE, after it has been sent as
   * text.
   */
  public static boolean isMismatch(StowageException error) {
    return error.state() == SqlState.INVALID_PARAMETER_VALUE
        && String.valueOf(error.getMessage()).startsWith(MISMATCH);
  }
}
