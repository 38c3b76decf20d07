package io.stowage.catalog.table;

import io.stowage.catalog.job.ChangedFiles;
import io.stowage.catalog.reply.SecondLayoutSummary;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldStatistics;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableConstraint;
import io.stowage.model.table.TableStatistics;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Estimates the heap that metadata takes, in bytes. Encoded, it takes at most half as much again.
 *
 * <p>Members refuse commands by these numbers, so changing one needs a new cluster version.
 */
public final class MetadataSize {
  /** An object's entries in the catalog's maps, beside its name. */
  public static final int OBJECT = 1000;

  /** A small record with its place in a list or a map. */
  public static final int ENTRY = 100;

  /** A file's positions in the arrays of its {@link AttemptFileGroup}. */
  public static final int FILE = 40;

  /** A list in a reply ends with the item that passes this, far below the limit of a message. */
  public static final long PAGE = 8 << 20;

  private static final int HOLDER = 24;
  private static final int BOUND = 36;
  private static final int NUMBER = 16;
  private static final int STRING = 56;

  /** The nodes of an expression, for each character of its text. */
  private static final int EXPRESSION_CHARACTER = 40;

  private MetadataSize() {}

  /** The first of these items that fit in one reply. That is at least one, if there are any. */
  public static <T> List<T> firstPage(Stream<T> items, ToLongFunction<T> size) {
    List<T> page = new ArrayList<>();
    Iterator<T> rest = items.iterator();
    for (long bytes = 0; bytes < PAGE && rest.hasNext(); ) {
      page.add(rest.next());
      bytes += size.applyAsLong(page.getLast());
    }
    return page;
  }

  public static long of(String text) {
    return 2L * text.length();
  }

  public static long of(Field field) {
    return ENTRY
        + of(field.name())
        + of(field.rules().fallback())
        + of(field.rules().computedDefault().orElse(""))
        + field.identity().map(identity -> of(identity.initialValue())).orElse(0L);
  }

  private static long of(TableConstraint constraint) {
    return ENTRY * (1L + constraint.fields().size() + constraint.included().size())
        + of(constraint.name())
        + sum(constraint.keys(), MetadataSize::of)
        + of(constraint.condition().orElse(""))
        + of(constraint.references())
        + (constraint.form().equals(TableConstraint.IndexForm.DEFAULT)
            ? 0
            : of(constraint.form().method())
                + sum(constraint.form().keyOptions(), MetadataSize::of))
        + ENTRY * (long) constraint.formerTypes().size() * constraint.fields().size();
  }

  public static long of(Table table) {
    return ofWithoutSchemes(table) + sum(schemesOf(table).toList(), MetadataSize::of);
  }

  public static long of(SecondLayoutSummary summary) {
    SecondLayout second = summary.layout();
    return OBJECT
        + of(summary.table())
        + of(second.name())
        + sum(summary.fields(), MetadataSize::of)
        + of(second.layout())
        + of(second.statistics())
        + sum(second.omittedKeys(), MetadataSize::of);
  }

  public static long of(Layout layout) {
    return ofWithoutSchemes(layout) + sum(schemesOf(layout).toList(), MetadataSize::of);
  }

  /** A file as a message or a transaction has it, with its interval in full. */
  public static long of(DataFile file) {
    return 2 * ENTRY
        + file.interval().from().map(MetadataSize::of).orElse(0L)
        + file.interval().to().map(MetadataSize::of).orElse(0L)
        + file.subpartition().map(MetadataSize::of).orElse(0L);
  }

  /** Likewise, with the names of its holders, and with its deletion vector. */
  public static long inMessage(DataFile file) {
    return of(file)
        + (long) HOLDER * file.holders().size()
        + file.deletionVector().map(MetadataSize::inMessage).orElse(0L);
  }

  public static long of(ChangedFiles files) {
    return sum(files.written(), MetadataSize::inMessage)
        + sum(files.deletions(), deletion -> inMessage(deletion.vector()))
        + (long) FILE * files.named().size();
  }

  public static long ofBounds(List<RoutingPoint> bounds) {
    return sum(bounds, MetadataSize::of);
  }

  static long of(Scheme scheme) {
    if (scheme.routing() instanceof Routing.Hash) {
      return scheme.isEvenHash() ? 0 : (long) Long.BYTES * scheme.partitions();
    }
    return ofBounds(scheme.bounds())
        + (scheme.original().equals(scheme) ? 0 : of(scheme.original()));
  }

  public static long of(Value value) {
    return switch (value) {
      case Value.Null _ -> 0;
      case Value.Whole _, Value.Real _ -> NUMBER;
      case Value.Exact _ -> ENTRY + Value.characters(value);
      case Value.Text _, Value.Binary _ -> STRING + 2L * Value.characters(value);
    };
  }

  /** Schemes are counted apart, because a table's versions and files share theirs. */
  static long ofWithoutSchemes(Table table) {
    return OBJECT
        + of(table.name())
        + sum(table.fields(), MetadataSize::of)
        + sum(table.constraints(), MetadataSize::of)
        + table
            .recipe()
            .map(it -> ENTRY * (2L + it.bounds().size() + it.inputs().size()))
            .orElse(0L)
        + ofWithoutSchemes(table.layout())
        + of(table.statistics())
        + sum(table.secondLayouts(), second -> ofWithoutSchemes(second, table));
  }

  static Stream<Scheme> schemesOf(Table table) {
    return Stream.concat(
            Stream.of(table.layout()), table.secondLayouts().stream().map(SecondLayout::layout))
        .flatMap(MetadataSize::schemesOf);
  }

  /** The part of a table's size that its rows decide, and not its definition. */
  public static long ofStatistics(Table table) {
    return of(table.statistics()) + sum(table.secondLayouts(), second -> of(second.statistics()));
  }

  static <T> long sum(Collection<T> items, ToLongFunction<T> size) {
    return items.stream().mapToLong(size).sum();
  }

  private static Stream<Scheme> schemesOf(Layout layout) {
    return layout.partitioning() instanceof TablePartitioning.Partitioned partitioned
        ? Stream.of(partitioned.scheme(), partitioned.slices())
        : Stream.empty();
  }

  private static long ofWithoutSchemes(SecondLayout second, Table table) {
    return OBJECT
        + of(second.name())
        + sum(second.asTable(table).fields(), MetadataSize::of)
        + ofWithoutSchemes(second.layout())
        + of(second.statistics())
        + sum(second.omittedKeys(), MetadataSize::of);
  }

  private static long ofWithoutSchemes(Layout layout) {
    return NUMBER * layout.keyFields().count()
        + layout.subpartitioning().map(by -> (long) by.text().length()).orElse(0L)
            * EXPRESSION_CHARACTER;
  }

  private static long of(RoutingPoint point) {
    long bytes = BOUND;
    for (Value value : point.values()) {
      bytes += of(value);
    }
    return bytes;
  }

  private static long of(TableStatistics statistics) {
    return sum(statistics.fields(), MetadataSize::of);
  }

  private static long of(FieldStatistics field) {
    return STRING
        + of(field.min())
        + of(field.max())
        + sum(field.heavy(), heavy -> BOUND + of(heavy.value()));
  }
}
