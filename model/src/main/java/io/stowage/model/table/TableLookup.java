package io.stowage.model.table;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Looks up tables by name, in one state of the catalog. */
@FunctionalInterface
public interface TableLookup {
  Optional<Table> find(String name);

  /** A table and a view never have the same name. */
  default Optional<View> findView(String name) {
    return Optional.empty();
  }

  /** Whether the statement's user may read a table or view only through other views. */
  default boolean isClosed(String name) {
    return false;
  }

  /**
   * Whether the statement's own text may read or call an object. The lookup also has those that the
   * statement only writes, and the inputs of its views.
   */
  default boolean isReadable(String name) {
    return true;
  }

  /** The same tables, and these views, all of which may be read. */
  default TableLookup withViews(Collection<View> views) {
    return withViews(views, List.of(), _ -> true);
  }

  /**
   * The same tables, and these views, of whose inputs some may be {@linkplain #isClosed closed}.
   */
  default TableLookup withViews(
      Collection<View> views, Collection<String> closed, Predicate<String> isReadable) {
    Map<String, View> byName = views.stream().collect(Collectors.toMap(View::name, view -> view));
    TableLookup tables = this;
    return new TableLookup() {
      @Override
      public Optional<Table> find(String name) {
        return tables.find(name);
      }

      @Override
      public Optional<View> findView(String name) {
        return Optional.ofNullable(byName.get(name));
      }

      @Override
      public boolean isClosed(String name) {
        return closed.contains(name);
      }

      @Override
      public boolean isReadable(String name) {
        return isReadable.test(name);
      }
    };
  }

  /** The table that a scan of this name reads, which may be the files of a stored join. */
  default Table get(String name) {
    return NamedStoredJoin.find(name, this)
        .map(NamedStoredJoin::asTable)
        .orElseGet(() -> getNamedInSql(name));
  }

  /** The table that a statement names. No statement can name a stored join. */
  default Table getNamedInSql(String name) {
    return find(name)
        .orElseThrow(
            () ->
                new StowageException(
                    SqlState.UNDEFINED_TABLE, "table \"%s\" does not exist".formatted(name)));
  }

  static TableLookup of(Collection<Table> tables) {
    Map<String, Table> byName =
        tables.stream().collect(Collectors.toMap(Table::name, table -> table));
    return name -> Optional.ofNullable(byName.get(name));
  }
}
