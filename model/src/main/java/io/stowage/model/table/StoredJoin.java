package io.stowage.model.table;

import java.util.List;
import java.util.function.UnaryOperator;

/**
 * What makes a {@link SecondLayout} hold the rows of a join, and not those of its table alone. Such
 * a layout has no remainder that a job could add: it is read only while both tables have exactly
 * the versions that it was built from.
 *
 * @param fields the definitions of the stored fields, named as in {@link JoinedTables}
 */
public record StoredJoin(
    TableJoin join, List<Field> fields, SourceVersion own, SourceVersion partner) {
  /** The state in which a table was read. Versions are never reused, not even by another table. */
  public record SourceVersion(long layoutVersion, long dataVersion) {
    public static SourceVersion of(Table table) {
      return new SourceVersion(table.layoutVersion(), table.dataVersion());
    }
  }

  public StoredJoin {
    fields = List.copyOf(fields);
  }

  /** The same definition, for a layout that holds no rows until it is built again. */
  public StoredJoin neverCurrent() {
    SourceVersion none = new SourceVersion(Long.MAX_VALUE, Long.MAX_VALUE);
    return new StoredJoin(join, fields, none, none);
  }

  /** Whether it was built from exactly these versions of its two tables. */
  public boolean wasBuiltFrom(Table table, Table partnerTable) {
    return own.equals(SourceVersion.of(table)) && partner.equals(SourceVersion.of(partnerTable));
  }

  StoredJoin carriedOver(Table before, Table after) {
    UnaryOperator<SourceVersion> next =
        read -> read.equals(SourceVersion.of(before)) ? SourceVersion.of(after) : read;
    return new StoredJoin(join, fields, next.apply(own), next.apply(partner));
  }
}
