package io.stowage.worker.exchange;

import io.stowage.columns.expression.CompiledFilter;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.model.expr.AggregateFunction;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.ColumnOrLiteral;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.plan.Aggregate;
import io.stowage.model.plan.ExchangeKind;
import io.stowage.model.plan.Filter;
import io.stowage.model.plan.HashAggregate;
import io.stowage.model.plan.PhysicalPlan;
import io.stowage.protocol.link.FingerprintQuery;
import io.stowage.protocol.link.FutureCombinators;
import io.stowage.worker.output.FingerprintList;
import io.stowage.worker.transfer.TransferScheduler;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Decides whether a task reads an exchange through a {@link RepeatedKeysReadOperator}. It may if
 * the rows go into an aggregate whose groups of one row are dropped, as by {@code HAVING count(*) >
 * 1}. It does if a sample of the fingerprints shows that nearly all rows are such groups.
 *
 * @param keys positions among the exchange's columns
 * @param isForced whether sizes and shares are ignored, so that small tests get this far
 */
record RepeatedKeysPolicy(List<Integer> keys, OptionalInt stateMarker, boolean isForced) {
  /**
   * One row in so many shares its fingerprint by chance. Halving that takes one more bit for every
   * row, which stops paying about here.
   */
  private static final int FINGERPRINTS_PER_ROW = 64;

  /** With fewer, the three further requests to each sender would cost more than its rows. */
  private static final int FEWEST_ROWS_PER_SENDER = 1024;

  private static final int SAMPLED_ROWS = 1024;

  /** The rows' own bytes are only guessed, so the saving must seem large. */
  private static final double MOST_SHARE_OF_BYTES = 0.4;

  private static final Set<ScalarFunction> COMPARISONS =
      EnumSet.range(ScalarFunction.EQUAL, ScalarFunction.GREATER_OR_EQUAL);

  /** Empty unless the stage has no use for those rows of this exchange whose key occurs once. */
  static Optional<RepeatedKeysPolicy> of(StageExchange exchange, boolean isForced) {
    // A node that has one input comes just before it.
    List<PhysicalPlan> above =
        exchange.stage().plan().nodes().limit(exchange.node()).toList().reversed();
    if (above.size() < 2
        || !(exchange.movement() instanceof ExchangeKind.Repartition)
        || exchange.keepsOrder()
        || !(above.get(0).operator() instanceof HashAggregate(Aggregate aggregate))
        || !(above.get(1).operator() instanceof Filter filter)
        || aggregate.distinguishingKeys().isEmpty()
        || filter.condition().conjuncts().stream().noneMatch(it -> dropsSingleRows(it, aggregate))
        || (!isForced && above.get(0).estimate().rows() < exchange.plan().estimate().rows() / 4)) {
      return Optional.empty();
    }
    List<Column> columns = exchange.scan().columns();
    return Optional.of(
        new RepeatedKeysPolicy(
            aggregate.distinguishingKeys().stream()
                .map(key -> ColumnPositions.position(key, columns))
                .toList(),
            aggregate.states().stream()
                .mapToInt(it -> ColumnPositions.position(it.marker(), columns))
                .findFirst(),
            isForced));
  }

  /** Whether it compares a count with a literal, and fails for every count of a single row. */
  private static boolean dropsSingleRows(Expr condition, Aggregate aggregate) {
    List<Column> read = condition.columns().toList();
    return condition instanceof FunctionCall comparison
        && COMPARISONS.contains(comparison.function())
        && comparison.arguments().stream().allMatch(ColumnOrLiteral.class::isInstance)
        && aggregate.calls().stream()
            .filter(
                call ->
                    call.function() == AggregateFunction.COUNT
                        && read.equals(List.of(call.output())))
            .map(call -> LongVector.of(1, call.inputs().findAny().isEmpty() ? 1 : 0))
            .anyMatch(
                counts ->
                    CompiledFilter.compile(condition, read).apply(Batch.of(2, counts)).rows() == 0);
  }

  boolean isWorthSampling(List<ShufflePartitionRequest> requests) {
    long rows =
        requests.stream()
            .mapToLong(it -> it.output().measure().rows() / it.arrangement().partitions())
            .sum();
    return !requests.isEmpty()
        && (isForced || rows >= (long) FEWEST_ROWS_PER_SENDER * requests.size());
  }

  /** The query for all fingerprints of a task's input. */
  FingerprintQuery listing(List<ReceivedShufflePartition> partitions) {
    int range =
        Math.clamp(
            FINGERPRINTS_PER_ROW * ReceivedShufflePartition.rowsOf(partitions),
            1,
            Integer.MAX_VALUE);
    return new FingerprintQuery(keys, stateMarker, range, new FingerprintQuery.ListBelow(range));
  }

  /**
   * Samples the least fingerprints of all senders, and so sees all rows of the keys that it sees.
   */
  CompletableFuture<Boolean> pays(
      List<ReceivedShufflePartition> partitions,
      ShuffleDownloader downloader,
      TransferScheduler.Rank rank) {
    long rows = ReceivedShufflePartition.rowsOf(partitions);
    if (rows > Integer.MAX_VALUE / FINGERPRINTS_PER_ROW || !pays(partitions, 0)) {
      return CompletableFuture.completedFuture(false);
    }
    FingerprintQuery query =
        listing(partitions)
            .asking(new FingerprintQuery.ListBelow(FINGERPRINTS_PER_ROW * SAMPLED_ROWS));
    List<CompletableFuture<SenderFingerprints>> answers =
        downloader.piecesOf(partitions).stream()
            .map(
                piece ->
                    downloader.query(piece, query, rank, SAMPLED_ROWS, SenderFingerprints::decode))
            .toList();
    return FutureCombinators.allOrFirstFailure(answers)
        .thenApply(
            _ ->
                pays(
                    partitions,
                    repeatedShare(answers.stream().map(CompletableFuture::resultNow).toList())));
  }

  private static double repeatedShare(List<SenderFingerprints> sample) {
    return SenderFingerprints.repeatedOfEach(sample).stream()
            .mapToDouble(FingerprintList::size)
            .sum()
        / Math.max(1, sample.stream().mapToLong(SenderFingerprints::rows).sum());
  }

  private boolean pays(List<ReceivedShufflePartition> partitions, double repeatedShare) {
    double rowBytes =
        partitions.stream().mapToDouble(it -> it.request().expectedBytes()).sum()
            / Math.max(1, ReceivedShufflePartition.rowsOf(partitions));
    double listed = bytesPerFingerprint(partitions.size());
    return isForced
        || listed + repeatedShare * (listed + rowBytes) < MOST_SHARE_OF_BYTES * rowBytes;
  }

  /** The entropy of the gaps in each of so many lists. */
  static double bytesPerFingerprint(int lists) {
    return Math.log(Math.E * FINGERPRINTS_PER_ROW * lists) / Math.log(256);
  }
}
