package io.stowage.coordinator.taskplanning;

import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.model.layout.HashFunction;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.Scheme;
import io.stowage.model.plan.Exchange;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.TableScan;
import io.stowage.model.stage.PlannedExchange;
import io.stowage.model.stage.TaskOutput;
import java.util.List;

/**
 * Cuts the large tasks that receive a hash exchange into narrower intervals of hashes. The exchange
 * is routed by those, so each row still moves once. A table that the rows meet is read once for
 * each split, so it allows only as many as cost little beside the rest of the work.
 */
record ExchangeSplitter(DataLocations locations, SplitPolicy policy) {
  /**
   * Reading a stored value again costs about a tenth of receiving and joining one row in this many.
   */
  private static final int VALUES_READ_AGAIN_PER_ROW = 6;

  /** A sender has at least one part in this many of a split's rows for each. */
  private static final int MOST_SENDERS = 2048;

  /** The cuts of a stage whose leaves, apart from replicated ones, are these. */
  Scheme refine(Scheme cuts, List<StageLeaf> leaves) {
    if (!(cuts.routing() instanceof Routing.Hash(HashFunction.Native _, var _))
        || !cuts.isEvenHash()) {
      return cuts;
    }
    long received = 0;
    long receivedBytes = 0;
    long stored = 0;
    long storedValues = 0;
    int senders = 1;
    for (StageLeaf leaf : leaves) {
      if (leaf.node().operator() instanceof Exchange(ExchangeKind.Repartition _)
          && leaf.whole() instanceof AssignedInput.AllSenders(int stageId)) {
        List<TaskOutput> outputs = locations.taskOutputs(stageId);
        received += outputs.stream().mapToLong(output -> output.measure().rows()).sum();
        receivedBytes += outputs.stream().mapToLong(output -> output.measure().bytes()).sum();
        senders = Math.max(senders, outputs.size());
      } else if (leaf.node().operator() instanceof TableScan scan
          && !locations.manifest(scan.scan().table()).table().isExternal()) {
        long rows = leaf.items().stream().mapToLong(StageLeaf.StoredItem::rows).sum();
        stored += rows;
        storedValues += rows * scan.scan().columns().size();
      } else {
        return cuts;
      }
    }
    long affordable =
        Math.min(
            1 + VALUES_READ_AGAIN_PER_ROW * received / Math.max(1, storedValues),
            MOST_SENDERS * (long) policy.workOf(received) / senders / cuts.partitions());
    int count =
        Math.clamp(
            affordable,
            1,
            Math.max(
                policy.splitsOf((received + stored) / cuts.partitions(), cuts.partitions()),
                affordable > 1
                    ? policy.splitsToFit(
                        receivedBytes / cuts.partitions(), splitBytes(), cuts.partitions())
                    : 1));
    return count == 1
        ? cuts
        : Scheme.of(
                cuts.routing(),
                Scheme.evenHashBounds(cuts.partitions() * Integer.highestOneBit(count)))
            .in(cuts.group());
  }

  private long splitBytes() {
    return locations.topology().up().stream()
        .map(RegisteredWorker::spec)
        .mapToLong(it -> PlannedExchange.splitBytes(it.memory(), it.cores()))
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
