package io.stowage.catalog.table;

import com.google.common.collect.Streams;
import io.stowage.catalog.job.TableChange;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.type.Value;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Merges a field's statistics with those of rows that are appended to the table. */
public final class AppendStatisticsMerger {
  private AppendStatisticsMerger() {}

  /** One append with the rows of two, which were written in the same layout. */
  public static TableChange.Append combine(TableChange.Append first, TableChange.Append second) {
    return new TableChange.Append(
        first.layoutVersion(),
        first.layout(),
        List.of(),
        Streams.zip(
                first.statistics().stream(),
                second.statistics().stream(),
                AppendStatisticsMerger::statistics)
            .toList(),
        Stream.concat(first.files().stream(), second.files().stream()).toList());
  }

  static FieldStatistics statistics(FieldStatistics old, FieldStatistics added) {
    long nulls = old.nulls() + added.nulls();
    long bytes = old.bytes() + added.bytes();
    boolean estimated = old.estimated() || added.estimated();
    // Only NULLs take no bytes, so a side without bytes has no values to merge.
    if (old.bytes() == 0 || added.bytes() == 0) {
      FieldStatistics only = old.bytes() == 0 ? added : old;
      return new FieldStatistics(
          nulls, bytes, only.distinct(), only.min(), only.max(), heavy(old, added), estimated);
    }
    boolean known =
        Stream.of(old.min(), old.max(), added.min(), added.max()).noneMatch(Value.NULL::equals);
    // Without sketches, the ranges are the only hint at whether the new values are new.
    boolean apart =
        known
            && (Value.compare(old.max(), added.min()) < 0
                || Value.compare(added.max(), old.min()) < 0);
    return new FieldStatistics(
        nulls,
        bytes,
        apart ? old.distinct() + added.distinct() : Math.max(old.distinct(), added.distinct()),
        known ? Collections.min(List.of(old.min(), added.min()), Value::compare) : Value.NULL,
        known ? Collections.max(List.of(old.max(), added.max()), Value::compare) : Value.NULL,
        heavy(old, added),
        estimated);
  }

  private static List<FieldStatistics.HeavyValue> heavy(
      FieldStatistics old, FieldStatistics added) {
    Map<Value, Long> rows = new TreeMap<>(Value::compare);
    Stream.concat(old.heavy().stream(), added.heavy().stream())
        .forEach(heavy -> rows.merge(heavy.value(), heavy.rows(), Long::sum));
    return rows.entrySet().stream()
        .map(entry -> new FieldStatistics.HeavyValue(entry.getKey(), entry.getValue()))
        .sorted(Comparator.comparingLong(FieldStatistics.HeavyValue::rows).reversed())
        .limit(Math.max(old.heavy().size(), added.heavy().size()))
        .toList();
  }
}
