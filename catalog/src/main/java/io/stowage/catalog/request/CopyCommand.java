package io.stowage.catalog.request;

import java.util.List;

/**
 * Changes to who holds published files. Each answers with the number of copies that it affected.
 */
public sealed interface CopyCommand extends Command<Integer> {
  /** These copies are synced: third copies, or repairs. */
  record AddCopies(List<Copies> copies) implements CopyCommand {}

  /** These copies are damaged or missing. They are given up, unless no other holder serves. */
  record DropDamaged(List<Copies> copies) implements CopyCommand {}

  /**
   * These copies are not needed. They are given up, as far as their files keep a full set of live
   * copies.
   */
  record DropSurplus(List<Copies> copies) implements CopyCommand {}

  /**
   * The worker has deleted copies that were {@linkplain Garbage#givenUp() given up}, and may be
   * sent those files again.
   */
  record ConfirmDiscarded(Copies copies) implements CopyCommand {}

  /** Suspends or resumes the collection of garbage. A restore suspends it. */
  record SuspendCollection(boolean suspended) implements CopyCommand {}
}
