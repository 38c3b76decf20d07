package io.stowage.catalog.job;

import com.google.common.base.Splitter;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.scheduling.ResourcePool;
import io.stowage.model.schema.SessionScope;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * A statement as a client submitted it, with everything that another coordinator needs to run it.
 *
 * @param token unique to this submission, such as a random UUID, so that sending it again makes no
 *     second job
 * @param key the client's idempotency key; each user has their own keys
 * @param userSince tells the user from others who had or will have the same name
 * @param parameters their types and values, as the coordinator encodes them
 * @param abridged whether text or parameters were left out, so that the job cannot be run from this
 * @param settings the session's, so that another coordinator can run the job as it was meant
 * @param target the table to be written, if known already
 * @param scope empty unless its session has a transaction or temporary tables
 */
public record JobSubmission(
    String token,
    CoordinatorId coordinator,
    Optional<String> key,
    SubmissionFingerprint fingerprint,
    String user,
    long userSince,
    String text,
    List<String> parameters,
    boolean abridged,
    Map<String, String> settings,
    Optional<String> target,
    Optional<SessionScope> scope) {
  /** The most text and parameters that the catalog keeps of one unfinished job. */
  public static final int MAX_CHARS = 1 << 20;

  public static final int MAX_KEY_CHARS = 256;

  /** How much of a text {@code system.jobs} shows. */
  public static final int SHOWN_CHARS = 4096;

  /** A setting that only the jobs have for which {@link #writesOutside} is true. */
  public static final String WRITES_OUTSIDE = "writes_outside";

  /** Likewise for those for which {@link #isListed} is false. */
  public static final String UNLISTED = "unlisted";

  /** A setting that names the role as which the user has sent the job. */
  public static final String ROLE = "role";

  /** A setting with the user's own label for the job. */
  public static final String QUERY_TAG = "query_tag";

  private static final String POOL = "pool";
  private static final String VIEW_OWNERS = "view_owners";
  private static final String FILTERS_HIDDEN_ROWS = "filters_hidden_rows";

  public JobSubmission {
    parameters = List.copyOf(parameters);
    settings = Collections.unmodifiableMap(new TreeMap<>(settings));
  }

  /** Stands in for the submission of a job that has left the history. */
  public static JobSubmission forgotten(UserIdentity user, String key) {
    return new JobSubmission(
        "",
        new CoordinatorId("", 0),
        Optional.of(key),
        SubmissionFingerprint.NONE,
        user.name(),
        user.since(),
        "",
        List.of(),
        true,
        Map.of(),
        Optional.empty(),
        Optional.empty());
  }

  /** The pool that its user was in when the catalog recorded it. */
  public String pool() {
    return settings.getOrDefault(POOL, ResourcePool.DEFAULT.name());
  }

  public String queryTag() {
    return settings.getOrDefault(QUERY_TAG, "");
  }

  public JobSubmission inPool(String pool) {
    return pool.equals(pool()) ? this : withSetting(POOL, pool);
  }

  /**
   * Whether any attempt has applied its user's conditions to rows that a view hides from her. Its
   * figures would then tell her whether a guess at those is right.
   */
  public boolean filtersHiddenRows() {
    return settings.containsKey(FILTERS_HIDDEN_ROWS);
  }

  /** The other users with whose rights it has read tables, as the owners of views. */
  public List<String> viewOwners() {
    return Splitter.on('\0').omitEmptyStrings().splitToList(settings.getOrDefault(VIEW_OWNERS, ""));
  }

  /** The same, with what Begin has learnt of its views. */
  JobSubmission throughViews(List<String> owners, boolean filtersHidden) {
    JobSubmission owned =
        owners.isEmpty() ? this : withSetting(VIEW_OWNERS, String.join("\0", owners));
    return filtersHidden ? owned.withSetting(FILTERS_HIDDEN_ROWS, "true") : owned;
  }

  private JobSubmission withSetting(String name, String value) {
    Map<String, String> all = new TreeMap<>(settings);
    all.put(name, value);
    return new JobSubmission(
        token,
        coordinator,
        key,
        fingerprint,
        user,
        userSince,
        text,
        parameters,
        abridged,
        all,
        target,
        scope);
  }

  /** The number of the transaction that the job is part of, if it is part of one. */
  public Optional<Long> transaction() {
    return scope.map(SessionScope::transaction).filter(number -> number != 0);
  }

  /** The workspace of its session's temporary tables, or 0 if there is none. */
  public long temporaryTables() {
    return scope.orElse(SessionScope.NONE).temporary();
  }

  /** Whether it publishes files or an Iceberg snapshot, which the catalog cannot prevent. */
  public boolean writesOutside() {
    return settings.containsKey(WRITES_OUTSIDE);
  }

  /** A query of system tables is no job to its user, even if it needs a record to pin files. */
  public boolean isListed() {
    return !settings.containsKey(UNLISTED);
  }

  public UserIdentity principal() {
    return new UserIdentity(user, userSince, Optional.ofNullable(settings.get(ROLE)));
  }

  /** The same, sent through another coordinator. */
  public JobSubmission through(CoordinatorId other) {
    return new JobSubmission(
        token,
        other,
        key,
        fingerprint,
        user,
        userSince,
        text,
        parameters,
        abridged,
        settings,
        target,
        scope);
  }

  /**
   * Returns a copy for the history, with this token and without the fingerprint, since digests do
   * not compress.
   */
  JobSubmission withoutFingerprint(String keptToken) {
    return new JobSubmission(
        keptToken,
        coordinator,
        key,
        SubmissionFingerprint.NONE,
        user,
        userSince,
        text,
        parameters,
        abridged,
        settings,
        target,
        scope);
  }

  /**
   * The size of the parts that the client controls, in characters. Each parameter also counts for a
   * fixed overhead.
   */
  public long chars() {
    return text.length()
        + key.orElse("").length()
        + target.orElse("").length()
        + parameters.stream().mapToLong(parameter -> parameter.length() + 24L).sum();
  }

  /** The same if it is no larger than this, and otherwise only what {@code system.jobs} shows. */
  public JobSubmission within(long chars) {
    return chars() <= chars ? this : abridgedTo(SHOWN_CHARS);
  }

  /** The same, without parameters and with no more than the first {@code chars} of its text. */
  public JobSubmission abridgedTo(int chars) {
    return text.length() <= chars && parameters.isEmpty() ? this : markedAbridged(chars);
  }

  /** Likewise, but it counts as abridged even if nothing is cut, so nobody else runs it. */
  public JobSubmission markedAbridged(int chars) {
    return new JobSubmission(
        token,
        coordinator,
        key,
        fingerprint,
        user,
        userSince,
        prefix(text, chars),
        List.of(),
        true,
        settings,
        target.map(table -> prefix(table, SHOWN_CHARS)),
        scope);
  }

  public static String prefix(String text, int chars) {
    if (text.length() <= chars) {
      return text;
    }
    boolean splitsPair = chars > 0 && Character.isHighSurrogate(text.charAt(chars - 1));
    return text.substring(0, splitsPair ? chars - 1 : chars);
  }
}
