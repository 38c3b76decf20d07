package io.stowage.optimizer;

import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.TableLookup;
import io.stowage.model.type.DataSize;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What a running job has learned, as input to re-planning.
 *
 * @param measured the size of each finished materialized output
 * @param unbroadcastable the outputs that the byte bound or the workers' memory forbids to
 *     broadcast
 * @param unreplicated the replicated tables that some worker turned out to lack
 * @param bounds the range scheme, chosen from a sample, that replaces the job's open scheme
 */
public record RuntimeFeedback(
    Map<Integer, DataSize> measured,
    Set<Integer> unbroadcastable,
    Set<String> unreplicated,
    Optional<Scheme> bounds) {
  public static final RuntimeFeedback NONE =
      new RuntimeFeedback(Map.of(), Set.of(), Set.of(), Optional.empty());

  public RuntimeFeedback {
    measured = Map.copyOf(measured);
    unbroadcastable = Set.copyOf(unbroadcastable);
    unreplicated = Set.copyOf(unreplicated);
  }

  /**
   * The tables as the rest of the job must treat them: a replicated table that some worker lacks
   * becomes an ordinary table of one partition. Only the search sees this view. The checker does
   * not, because a finished stage may already have relied on the replicas.
   */
  TableLookup view(TableLookup tables) {
    return name ->
        tables
            .find(name)
            .map(
                table ->
                    unreplicated.contains(name)
                        ? table.with(
                            new Layout(
                                new TablePartitioning.Unpartitioned(1), table.layout().order()))
                        : table);
  }
}
