package io.stowage.storage.read;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.expr.Column;
import io.stowage.model.plan.Scan;
import io.stowage.model.stage.Stage;
import io.stowage.model.table.DataFile;
import io.stowage.storage.format.Bounds;
import io.stowage.storage.format.FileIndex;
import io.stowage.storage.format.Stamp;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A scan's columns and compiled predicates, prepared once for all the files that it reads. It
 * belongs to one thread.
 */
public final class ScanSpec {
  private final Scan scan;
  private final Stamp stamp;
  private final Map<Column, Integer> positions = new HashMap<>();
  private final List<Sieve> sieves;
  private final DecodeSpace space = new DecodeSpace();

  public ScanSpec(Stage.Shape shape, Scan scan) {
    this(shape, scan, List.of());
  }

  /** Rows that pass the scan's filter must then pass each of {@code further}, in turn. */
  public ScanSpec(Stage.Shape shape, Scan scan, List<Sieve> further) {
    this.scan = scan;
    this.stamp = Stamp.of(shape);
    scan.columns().forEach(column -> positions.put(column, positions.size()));
    this.sieves =
        Stream.concat(scan.filter().conjuncts().stream().map(Conjunct::of), further.stream())
            .toList();
  }

  int positionOf(Column column) {
    return Objects.requireNonNull(
        positions.get(column), "the filter reads a column that the scan lacks");
  }

  Scan scan() {
    return scan;
  }

  /** The predicates, in the order in which they must be evaluated. */
  List<Sieve> sieves() {
    return sieves;
  }

  boolean mayPass(Function<Column, Bounds> bounds) {
    for (Sieve sieve : sieves) {
      if (!sieve.mayPass(bounds)) {
        return false;
      }
    }
    return true;
  }

  DecodeSpace space() {
    return space;
  }

  /**
   * Rejects a file that is intact, but does not have the layout or row count that the plan relies
   * on.
   */
  void check(DataFile file, FileIndex index) {
    Stamp expected = stamp.on(file.id(), file.interval());
    if (!index.stamp().satisfies(expected) || index.rows() != file.rows()) {
      throw new StowageException(
          SqlState.INTERNAL_ERROR,
          "file %s of table %s has %d rows of %s, but the catalog expects %d rows of %s"
              .formatted(
                  file.id(), scan.table(), index.rows(), index.stamp(), file.rows(), expected));
    }
  }
}
