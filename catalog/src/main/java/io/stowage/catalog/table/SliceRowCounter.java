package io.stowage.catalog.table;

import static java.util.Objects.requireNonNull;

import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Scheme;
import io.stowage.model.table.TableStatistics;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Counts a table's rows from its groups' arrays, without an object or a search for each file. */
record SliceRowCounter(
    LongFunction<AttemptFileGroup> groups,
    DeletionVectorIndex vectors,
    Optional<Scheme> formerCuts) {
  /** The statistics of these files, with those of the fields as they are given. */
  TableStatistics count(StoredFileSet files, Layout layout, TableStatistics ofFields) {
    Map<Integer, long[]> sliceRows = new HashMap<>();
    // For each kind of edges, the sum that the files of each partition go to.
    Map<Optional<Scheme>, List<long @Nullable []>> sumsByEdges = new HashMap<>();
    int count = 0;
    for (var ofAttempt : files.positions().entrySet()) {
      AttemptFileGroup group = groups.apply(ofAttempt.getKey());
      List<long @Nullable []> sums =
          sumsByEdges.computeIfAbsent(group.edges, _ -> new ArrayList<>());
      BitSet indexes = ofAttempt.getValue();
      for (int i = indexes.nextSetBit(0); i >= 0; i = indexes.nextSetBit(i + 1), count++) {
        int partition = group.firstPartition(i);
        while (sums.size() <= partition) {
          sums.add(null);
        }
        long[] sum = sums.get(partition);
        if (sum == null) {
          sum = sliceRows.computeIfAbsent(group.slice(i, layout, formerCuts), _ -> new long[1]);
          sums.set(partition, sum);
        }
        sum[0] += group.rows(i);
      }
    }
    vectors
        .byDataFile()
        .forEach(
            (file, vector) -> {
              AttemptFileGroup group = groups.apply(file.attempt());
              int index = group.indexOf(file);
              if (files.contains(file.attempt(), index)) {
                AttemptFileGroup ofVector = groups.apply(vector.attempt());
                requireNonNull(sliceRows.get(group.slice(index, layout, formerCuts)))[0] -=
                    ofVector.rows(ofVector.indexOf(vector));
              }
            });
    var rows = sliceRows.values().stream().mapToLong(sum -> sum[0]).summaryStatistics();
    return new TableStatistics(rows.getSum(), Math.max(0, rows.getMax()), count, ofFields.fields());
  }
}
