package io.stowage.optimizer.rule;

import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.plan.LogicalWrite;
import io.stowage.optimizer.fact.ColumnSet;
import io.stowage.optimizer.fact.LogicalFacts;
import io.stowage.optimizer.property.OfferedPartitioning;
import java.util.List;
import java.util.stream.Stream;

/**
 * What later jobs are expected to need of a table that is written without a declared layout.
 *
 * <p>An exchange that brings equal keys together may as well route by only some of them. For
 * example, {@code GROUP BY customer, month} is normally exchanged on both columns, and a reader
 * that groups the output by customer must then exchange it again. Routed by customer alone, the
 * first exchange moves the same rows and the second is not needed. The cost model still rejects
 * keys that are too skewed.
 */
final class ExpectedDownstreamKeys {
  private record Reader(ColumnSet keys, long bytes) {}

  private final List<Reader> readers;
  private final LogicalFacts facts;

  /** {@code facts} are those of the write's input. */
  ExpectedDownstreamKeys(LogicalWrite write, LogicalFacts facts) {
    this.facts = facts;
    this.readers =
        write.readerKeys().stream()
            .map(
                keys ->
                    new Reader(
                        ColumnSet.of(keys.fields().stream().map(write.columns()::get).toList()),
                        keys.bytes()))
            .toList();
  }

  /**
   * The offer, and the same exchange on only those of its keys that each reader has among its own.
   */
  Stream<OfferedPartitioning> withNarrowerVariants(OfferedPartitioning offer) {
    return Stream.concat(
        Stream.of(offer),
        readers.stream().flatMap(reader -> offer.narrowedTo(key -> uses(reader, key)).stream()));
  }

  /** The share of the readers' bytes that they would still exchange; 0 if no reader is known. */
  double shareNotServedBy(List<ColumnOrLiteral> routingKeys) {
    double all = 0;
    double unserved = 0;
    for (Reader reader : readers) {
      all += reader.bytes();
      unserved += routingKeys.stream().allMatch(key -> uses(reader, key)) ? 0 : reader.bytes();
    }
    return all == 0 ? 0 : unserved / all;
  }

  private boolean uses(Reader reader, ColumnOrLiteral key) {
    return facts.equivalent(key, reader.keys()).isPresent();
  }
}
