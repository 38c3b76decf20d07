package io.stowage.catalog.reply;

import java.util.Set;

/** The attempts that may still commit, among those numbered up to {@code asOf}. */
public record LiveAttempts(long asOf, Set<Long> numbers) {
  /** Whether the attempt has ended. An attempt that has ended never becomes live again. */
  public boolean hasEnded(long attempt) {
    return attempt <= asOf && !numbers.contains(attempt);
  }
}
