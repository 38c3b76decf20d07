package io.stowage.coordinator.request;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.stowage.catalog.job.KeptReplies;
import io.stowage.catalog.job.KeyHolder;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.statement.SqlStatement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What a job key stands for besides the text and the values of a statement.
 *
 * @param digest of its time zone and search path, or empty for UTC and public
 * @param arguments what stands for the values of the arguments of an EXECUTE
 * @param describedTypes those that the client was told for parameters whose types it left open
 * @param earlierReplies those of the queries before it, if it takes over their transaction's key
 */
public record KeyContext(
    String digest,
    Optional<String> arguments,
    List<PgType> describedTypes,
    KeptReplies earlierReplies) {
  /** The catalog keeps a day of keys in memory, so this is all that one gets for types. */
  private static final int MOST_CHARS = 1000;

  /** The {@link #digest} of a time zone, and of whatever else is not as in a new session. */
  public static String digestOf(SqlTimeZone zone, List<Object> others) {
    List<Object> parts = new ArrayList<>(others);
    if (!zone.isUtc()) {
      parts.addFirst(zone.name());
    }
    return parts.isEmpty() ? "" : JobSubmissionCodec.digestOf(parts.toString());
  }

  /** The types that the parameters of this statement had when the holder's client sent it. */
  public static Optional<List<PgType>> describedTypesOf(KeyHolder holder, SqlStatement statement) {
    return describedTypesOf(holder.sent(), statement.text());
  }

  static Optional<List<PgType>> describedTypesOf(SubmissionFingerprint sent, String text) {
    return Optional.ofNullable(sent.parameterTypes().get(JobSubmissionCodec.digestOf(text)))
        .map(
            oids ->
                Splitter.on(',')
                    .splitToStream(oids)
                    .flatMap(oid -> PgType.withOid(Long.parseLong(oid)).stream())
                    .toList());
  }

  /** Adds those entries of {@link SubmissionFingerprint#parameterTypes} for which there is room. */
  public static void addTypes(Map<String, String> kept, Map<String, String> more) {
    more.forEach(
        (statement, oids) -> {
          if (kept.toString().length() + oids.length() <= MOST_CHARS) {
            kept.putIfAbsent(statement, oids);
          }
        });
  }

  KeyContext after(KeptReplies replies) {
    return new KeyContext(digest, arguments, describedTypes, replies);
  }

  Map<String, String> typesToKeep(String statement) {
    Map<String, String> kept = new HashMap<>();
    if (!describedTypes.isEmpty()) {
      addTypes(
          kept,
          Map.of(statement, Joiner.on(',').join(Lists.transform(describedTypes, PgType::oid))));
    }
    return kept;
  }
}
