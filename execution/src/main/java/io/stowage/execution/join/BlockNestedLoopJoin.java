package io.stowage.execution.join;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CloseableResource;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.spill.SpillableBatchBuffer;
import io.stowage.model.expr.Column;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fallback for build rows that do not fit in memory and that hashing cannot split, such as
 * those of one hot key. It loads one block of build rows at a time and joins each with all probe
 * rows. One bit per probe row records whether it has matched in any block.
 */
final class BlockNestedLoopJoin implements BatchOperator {
  private final ProbeBuildJoinSpec roles;
  private final JoinBuildLoader build;
  private final SpillableBatchBuffer probe;
  private final JoinOutputProducer producer;
  private final List<BitSet> matched = new ArrayList<>();
  private BiConsumer<Batch, JoinMatchCandidates> finder;
  private boolean lastBlock;

  /**
   * The index of the next probe batch for the current block, and the row count of the batch being
   * matched.
   */
  private int position;

  private int rowsInHand;

  /**
   * After the last block, the index of the next probe batch whose rows may be returned without a
   * partner.
   */
  private int nextUnpairedBatch;

  /** The loader must already have loaded the first block. */
  BlockNestedLoopJoin(
      TaskContext context,
      ProbeBuildJoinSpec roles,
      JoinBuildLoader build,
      SpillableBatchBuffer probe) {
    this.roles = roles;
    this.build = build;
    this.probe = probe;
    this.producer = new JoinOutputProducer(context, roles, UnpairedRowOutputMode.NONE);
    this.finder = startBlock();
    Stream.generate(BitSet::new).limit(probe.batches()).forEach(matched::add);
  }

  @Override
  public List<Column> columns() {
    return roles.join().output();
  }

  @Override
  public @Nullable Batch next() {
    while (true) {
      Batch rows = nextOfBlock();
      if (rows != null) {
        return rows;
      }
      if (lastBlock) {
        return nextOfProbe();
      }
      lastBlock = build.load();
      finder = startBlock();
    }
  }

  private BiConsumer<Batch, JoinMatchCandidates> startBlock() {
    JoinHashTable table = build.table();
    producer.setBuild(table);
    position = 0;
    return table.finder();
  }

  private @Nullable Batch nextOfBlock() {
    while (true) {
      Batch rows = producer.next();
      if (rows != null) {
        return rows;
      }
      rememberMatches();
      if (position == probe.batches()) {
        return producer.nextOfBuild();
      }
      Batch batch = probe.batch(position++);
      rowsInHand = batch.rows();
      finder.accept(batch, producer.candidates());
      producer.setProbe(batch, 0, rowsInHand);
    }
  }

  private void rememberMatches() {
    for (int row = 0; row < rowsInHand; row++) {
      if (producer.probeMatched()[row]) {
        matched.get(position - 1).set(row);
      }
    }
    rowsInHand = 0;
  }

  private @Nullable Batch nextOfProbe() {
    while (roles.unpairedProbeRows() != UnpairedRowOutputMode.NONE
        && nextUnpairedBatch < probe.batches()) {
      BitSet bits = matched.get(nextUnpairedBatch);
      Batch batch = probe.batch(nextUnpairedBatch++);
      if (roles.unpairedProbeRows() == UnpairedRowOutputMode.UNMATCHED) {
        bits.flip(0, batch.rows());
      }
      if (!bits.isEmpty()) {
        return producer.probeRowsAlone(batch, bits.stream().toArray(), bits.cardinality());
      }
    }
    return null;
  }

  @Override
  public void close() {
    CloseableResource.closeAll(List.of(build, probe));
  }
}
