package io.stowage.catalog.job;

import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Digests of what was sent under an idempotency key, by which a coordinator tells a repeat from
 * other work that reuses the key. The catalog only stores them.
 *
 * @param statement of the whole SQL text
 * @param data of the parameters' values, the rows of a COPY, a slow hash of a password, or the
 *     statements of a transaction. It is empty if there were none, or if the job failed before they
 *     had arrived.
 * @param context of the settings that decide what the text means, and of the rows that a
 *     transaction copies. It is empty if the job failed before it ran, and in version 4.
 * @param declaredPositions a hash of which parameters have a type that the client declared
 * @param declaredTypes a hash of those types. Sendings that declare different parameters are not
 *     told apart by it, since a driver may leave a type open on one connection only.
 * @param parameterTypes by the digest of a statement, the OIDs that its client was told. They are
 *     not compared, but given again to a repeat, whose tables may be gone.
 * @param replies likewise
 * @param isCurrent false if a release before cluster version 6 made it. Only those have the
 *     components that follow.
 */
public record SubmissionFingerprint(
    String statement,
    Optional<String> data,
    Optional<String> context,
    int declaredPositions,
    int declaredTypes,
    Map<String, String> parameterTypes,
    KeptReplies replies,
    boolean isCurrent,
    Optional<String> dataByValues,
    List<NameMeaning> names,
    int searchPaths,
    boolean viewReadsPath) {
  /** For a job without a key, which is never compared with another. */
  public static final SubmissionFingerprint NONE =
      new SubmissionFingerprint(
          "",
          Optional.empty(),
          Optional.empty(),
          0,
          0,
          Map.of(),
          KeptReplies.NONE,
          false,
          Optional.empty(),
          List.of(),
          0,
          false);

  public SubmissionFingerprint {
    names = List.copyOf(names);
    parameterTypes = Collections.unmodifiableMap(new TreeMap<>(parameterTypes));
  }

  public static SubmissionFingerprint of(
      String statement,
      Optional<String> data,
      Optional<String> context,
      int declaredPositions,
      int declaredTypes,
      Map<String, String> parameterTypes) {
    return new SubmissionFingerprint(
        statement,
        data,
        context,
        declaredPositions,
        declaredTypes,
        parameterTypes,
        KeptReplies.NONE,
        true,
        Optional.empty(),
        List.of(),
        0,
        false);
  }

  public static SubmissionFingerprint ofStatement(String digest) {
    return of(digest, Optional.empty(), Optional.empty(), 0, 0, Map.of());
  }

  public SubmissionFingerprint with(KeptReplies others) {
    return new SubmissionFingerprint(
        statement,
        data,
        context,
        declaredPositions,
        declaredTypes,
        parameterTypes,
        others,
        isCurrent,
        dataByValues,
        names,
        searchPaths,
        viewReadsPath);
  }

  public SubmissionFingerprint withResults(List<KeptResult> results) {
    return with(replies.withResults(results));
  }

  /** The size of its names, types and row counts. The other parts have a fixed size. */
  public int extraBytes() {
    return replies.bytes()
        + Stream.concat(
                names.stream().map(NameMeaning::object),
                parameterTypes.entrySet().stream().map(types -> types.getKey() + types.getValue()))
            .mapToInt(text -> text.getBytes(StandardCharsets.UTF_8).length)
            .sum();
  }
}
