package io.stowage.execution.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.execution.memory.MemoryPool;
import io.stowage.execution.operator.BatchOperator;
import io.stowage.execution.operator.CancellationToken;
import io.stowage.execution.operator.ColumnPositions;
import io.stowage.execution.operator.IdleCoreLender;
import io.stowage.execution.operator.TaskContext;
import io.stowage.execution.rowwise.FilterOperator;
import io.stowage.execution.sample.TestOperatorStreams;
import io.stowage.execution.sample.TestRowSet;
import io.stowage.execution.sort.SortOperator;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.SortKey;
import io.stowage.model.limit.TempSpaceTracker;
import io.stowage.model.plan.Sort;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.storage.disk.TempFolders;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A task returns the same rows whether idle cores help it at once, now and then, or never. */
class IdleCoresTest {
  private static final int ROWS = 600_000;
  private static final Column NUMBER = TestRowSet.column(0, DataType.BIGINT);

  @TempDir Path folder;
  private final AtomicInteger offers = new AtomicInteger();
  private final Random random = new Random(1);

  /** Seems idle three times in four, and drops one offer in four. */
  private final IdleCoreLender unreliable =
      new IdleCoreLender() {
        @Override
        public int count() {
          return offers.get() == 0 ? 3 : random.nextInt(4);
        }

        @Override
        public void offer(Runnable work) {
          if (offers.incrementAndGet() % 4 != 0) {
            Thread.startVirtualThread(work);
          }
        }
      };

  @Test
  void aSharedSortGivesTheOrderOfAPlainOne() {
    for (int seed = 0; seed < 6; seed++) {
      Random draws = new Random(seed);
      TestRowSet distinct = TestRowSet.random(draws, 3, 2000);
      // Three rows in ten are the same, and the others repeat often.
      int[] chosen =
          IntStream.range(0, ROWS).map(row -> row % 10 < 3 ? 0 : draws.nextInt(2000)).toArray();
      Batch rows =
          Batch.ofRows(ColumnPositions.types(distinct.columns()), distinct.rows())
              .select(chosen, ROWS)
              .beside(Batch.of(ROWS, LongVector.generate(ROWS, row -> row)));
      List<Column> columns = new ArrayList<>(distinct.columns());
      columns.add(TestRowSet.column(9, DataType.BIGINT));
      Sort plan =
          new Sort(
              distinct.columns().stream()
                  .map(
                      column ->
                          new SortKey(
                              column, new SortDirection(draws.nextBoolean(), draws.nextBoolean())))
                  .toList(),
              0);
      offers.set(0);
      assertThat(
              sortedNumbers(plan, columns, rows, unreliable)
                  .equals(sortedNumbers(plan, columns, rows, IdleCoreLender.NONE)))
          .as("seed %d", seed)
          .isTrue();
      assertThat(offers).hasPositiveValue();
    }
  }

  @Test
  void outputKeepsItsOrder() {
    List<Long> seen = new ArrayList<>();
    AsyncTaskOutputWriter.drain(
        TestOperatorStreams.series(List.of(NUMBER), 5 * ROWS, row -> row),
        unreliable,
        batch -> seen.add(((LongVector) batch.column(0)).values()[0]));
    assertThat(seen)
        .isSorted()
        .doesNotHaveDuplicates()
        .hasSize(Math.ceilDiv(5 * ROWS, Batch.TARGET_ROWS));
    assertThat(offers).hasPositiveValue();
  }

  @Test
  void aFailureOfTheConsumerReachesTheTask() {
    StowageException full = new StowageException(SqlState.DISK_FULL, "the disk is full");
    assertThatThrownBy(
            () ->
                AsyncTaskOutputWriter.drain(
                    TestOperatorStreams.series(List.of(NUMBER), ROWS, row -> row),
                    unreliable,
                    _ -> {
                      if (offers.get() > 0) {
                        throw full;
                      }
                    }))
        .isSameAs(full);
  }

  @Test
  void aTaskThatFailsWaitsForItsConsumer() {
    AtomicInteger running = new AtomicInteger();
    CompletableFuture<Boolean> started = new CompletableFuture<>();
    BatchOperator failing =
        new FilterOperator(
            batch -> {
              if (offers.get() > 0) {
                started.join();
                throw new StowageException(SqlState.DIVISION_BY_ZERO, "division by zero");
              }
              return batch;
            },
            TestOperatorStreams.series(List.of(NUMBER), ROWS, row -> row));
    assertThatThrownBy(
            () ->
                AsyncTaskOutputWriter.drain(
                    failing,
                    unreliable,
                    _ -> {
                      running.incrementAndGet();
                      if (offers.get() > 0) {
                        started.complete(true);
                        LockSupport.parkNanos(10_000_000);
                      }
                      running.decrementAndGet();
                    }))
        .isInstanceOf(StowageException.class);
    assertThat(running).hasValue(0);
  }

  private List<Long> sortedNumbers(
      Sort plan, List<Column> columns, Batch rows, IdleCoreLender cores) {
    List<Long> numbers = new ArrayList<>();
    try (TaskContext context =
        new TaskContext(
            new MemoryPool(1L << 32),
            TempFolders.in(folder),
            TempSpaceTracker.UserAllowance.UNLIMITED,
            new CancellationToken(),
            cores)) {
      TestOperatorStreams.drain(
          SortOperator.of(context, plan, BatchOperator.of(columns, List.of(rows))),
          batch -> {
            long[] values = ((LongVector) batch.column(batch.width() - 1)).values();
            IntStream.range(0, batch.rows()).forEach(row -> numbers.add(values[row]));
          });
    }
    return numbers;
  }

  @Test
  void aSortReservesTheRangesThatIdleCoresUnpackAhead() {
    MemoryPool pool = new MemoryPool(1L << 32);
    List<Column> columns =
        IntStream.range(0, 60).mapToObj(id -> TestRowSet.column(id, DataType.BIGINT)).toList();
    LongUnaryOperator[] values = new LongUnaryOperator[columns.size()];
    Arrays.fill(values, (LongUnaryOperator) _ -> random.nextLong());
    int rows = 200_000;
    try (var context =
            new TaskContext(
                pool,
                TempFolders.in(folder),
                TempSpaceTracker.UserAllowance.UNLIMITED,
                new CancellationToken(),
                new IdleCoreLender() {
                  @Override
                  public int count() {
                    return 8;
                  }

                  @Override
                  public void offer(Runnable work) {
                    offers.incrementAndGet();
                  }
                });
        BatchOperator sort =
            SortOperator.of(
                context,
                new Sort(List.of(new SortKey(NUMBER, SortDirection.ASC)), 0),
                TestOperatorStreams.series(columns, rows, values))) {
      assertThat(sort.next()).isNotNull();
      long reservedRows = pool.used() / ((long) Long.BYTES * columns.size());
      offers.set(0);
      sort.forEachLent(_ -> {});
      // Each subtask unpacks over 16,000 rows, beside those that are being returned.
      assertThat(reservedRows).isGreaterThanOrEqualTo(rows + 16_000L * Math.min(2, offers.get()));
    }
  }
}
