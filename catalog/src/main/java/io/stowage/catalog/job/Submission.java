package io.stowage.catalog.job;

import io.stowage.catalog.node.CoordinatorId;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * What a client asked for.
 *
 * @param token unique to this submission, such as a random UUID, so that sending it again makes no
 *     second job
 * @param key the client's idempotency key; each user has their own keys
 * @param settings the session's, so that another coordinator can run the job as it was meant
 * @param target the table to be written, if known already
 */
public record Submission(
    String token,
    CoordinatorId coordinator,
    Optional<String> key,
    String user,
    String text,
    Map<String, String> settings,
    Optional<String> target) {
  public Submission {
    settings = Collections.unmodifiableMap(new TreeMap<>(settings));
  }

  /** The same, sent through another coordinator. */
  public Submission through(CoordinatorId other) {
    return new Submission(token, other, key, user, text, settings, target);
  }

  /** The same, with no more than the first {@code chars} of its text. */
  public Submission abridged(int chars) {
    if (text.length() <= chars) {
      return this;
    }
    int end = chars > 0 && Character.isHighSurrogate(text.charAt(chars - 1)) ? chars - 1 : chars;
    return new Submission(token, coordinator, key, user, text.substring(0, end), settings, target);
  }
}
