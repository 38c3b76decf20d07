package io.stowage.catalog.request;

import java.util.List;

/**
 * Commands that change which workers hold published files. Each replies with the number of replicas
 * that it affected.
 */
public sealed interface CopyCommand extends Command<Integer> {
  /** Records new replicas that have been synced, such as third replicas and repairs. */
  record AddCopies(List<Copies> copies) implements CopyCommand {}

  /** Revokes replicas that are damaged or missing, unless no other holder of the file serves. */
  record DropDamaged(List<Copies> copies) implements CopyCommand {}

  /**
   * Revokes replicas that are not needed, as long as their files keep a full set of live replicas.
   */
  record DropSurplus(List<Copies> copies) implements CopyCommand {}

  /**
   * Confirms that the worker has deleted its {@linkplain Garbage#givenUp() revoked} replicas, so
   * that it may be sent those files again.
   */
  record ConfirmDiscarded(Copies copies) implements CopyCommand {}

  /** Suspends or resumes the collection of garbage. A restore suspends it. */
  record SuspendCollection(boolean suspended) implements CopyCommand {}
}
