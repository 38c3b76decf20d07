package io.stowage.execution.task;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.memory.Reservation;
import io.stowage.execution.operator.BoundedBatches;
import io.stowage.execution.operator.Cancellation;
import io.stowage.execution.operator.Operator;
import io.stowage.execution.operator.Pipe;
import io.stowage.model.plan.Exchange;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Measure;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts the rows and bytes that each plan node of one task returns. The same wrapper also cuts
 * oversized batches and checks for cancellation between operators.
 */
final class Meters {
  /** A row is read, computed, copied and encoded, and no operator reserves memory for that. */
  private static final int COPIES_IN_HAND = 6;

  private final Reservation inHand;
  private final Measure[] measures;
  private final TaskLinks links;

  /** {@code inHand} accounts for the copies of very wide rows that are passed between operators. */
  Meters(int nodes, TaskLinks links, Reservation inHand) {
    this.inHand = inHand;
    this.measures = new Measure[nodes];
    this.links = links;
    Arrays.fill(measures, Measure.ZERO);
  }

  Operator meter(Node node, Operator operator) {
    List<DataType> types = operator.types();
    return new Pipe(new BoundedBatches(operator)) {
      @Override
      public @Nullable Batch next() {
        links.cancellation().check();
        Batch batch = input.next();
        if (batch != null) {
          if (batch.rows() == 1) {
            inHand.resize(
                Math.max(
                    inHand.bytes(),
                    COPIES_IN_HAND * Math.max(0, batch.expandedBytes() - Batch.TARGET_BYTES)));
          }
          add(node, node.weighed() ? batch.measure(types) : new Measure(batch.rows(), 0));
          if (node.plan().operator() instanceof Exchange) {
            add(node.input(), new Measure(batch.rows(), 0));
          }
          links.observer().observe(node.number(), node.plan(), batch);
        }
        return batch;
      }
    };
  }

  Cancellation cancellation() {
    return links.cancellation();
  }

  /** The measures of a node and of all below it. */
  List<Measure> of(Node subtree) {
    return List.of(Arrays.copyOfRange(measures, subtree.number(), subtree.end()));
  }

  /** Takes over what another task measured. */
  void adopt(Node subtree, List<Measure> measured) {
    System.arraycopy(measured.toArray(), 0, measures, subtree.number(), measured.size());
  }

  private void add(Node node, Measure measure) {
    measures[node.number()] = measures[node.number()].plus(measure);
  }
}
