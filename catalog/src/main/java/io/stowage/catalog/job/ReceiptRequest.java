package io.stowage.catalog.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.List;
import java.util.Optional;

/**
 * Asks the catalog to keep a {@link JobReceipt}. It travels as the text of a setting.
 *
 * @param discardable the states whose rows the job may remove. The commit fails over any other.
 * @param label is kept for the sender, and has no {@code |}
 */
public record ReceiptRequest(List<String> discardable, String label, String night) {
  public static final String SETTING = "job_receipt";

  /** A setting that the coordinator adds, for {@link JobReceipt#extent}. */
  public static final String EXTENT_SETTING = "extent";

  /** Likewise, for the objects from which the job defines another. NULs separate their names. */
  public static final String TEMPLATES_SETTING = "templates";

  /** Stands for every state of every name. */
  public static final String ANY_STATE = "*";

  /** Stands for every state of one name. */
  public static String anyStateOf(String name) {
    return ANY_STATE + Hashing.murmur3_32_fixed().hashString(name, UTF_8);
  }

  public static Optional<ReceiptRequest> parse(String text) {
    List<String> parts = Splitter.on('|').limit(3).splitToList(text);
    if (parts.size() < 3) {
      return Optional.empty();
    }
    return Optional.of(
        new ReceiptRequest(Splitter.on(',').splitToList(parts.get(0)), parts.get(1), parts.get(2)));
  }

  public static Optional<ReceiptRequest> of(JobSubmission job) {
    return Optional.ofNullable(job.settings().get(SETTING)).flatMap(ReceiptRequest::parse);
  }

  public boolean mayDiscardAnyStateOf(String name) {
    return discardable.contains(ANY_STATE) || discardable.contains(anyStateOf(name));
  }

  public void requireDiscardable(String name, String state) {
    if (!state.equals(JobReceipt.ABSENT)
        && !discardable.contains(state)
        && !mayDiscardAnyStateOf(name)) {
      throw overtakenAt(name);
    }
  }

  public static StowageException overtakenAt(String name) {
    return new StowageException(
        SqlState.RERUN_OVERTAKEN,
        "somebody else has changed \"%s\" since this rerun was planned, so it was left as it is"
            .formatted(name));
  }

  @Override
  public String toString() {
    return String.join("|", String.join(",", discardable), label, night);
  }
}
