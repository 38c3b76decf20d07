package io.stowage.coordinator.external;

import com.google.common.base.CharMatcher;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.DataType;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.lexer.TypeNameParser;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * A table or a view of a PostgreSQL database, as its catalogs describe it.
 *
 * @param name with its schema, and quoted
 * @param isPlain whether reading it reads only its own partitions, and we may ask for their OIDs
 * @param comparable the fields whose values compare there as they do here
 * @param composite the names of the fields whose values are rows
 * @param bytes of all its partitions
 * @param pages of its largest partition; 0 if its rows cannot be found by their pages
 * @param rows the database's estimate, or 0
 */
record PostgresRelation(
    long oid,
    String name,
    boolean isPlain,
    List<Field> fields,
    Set<Field> comparable,
    Set<String> composite,
    long bytes,
    long pages,
    long rows) {
  /**
   * Before PostgreSQL 14, each range of pages would scan the whole table. Grants on columns do not
   * cover {@code ctid}, and a policy's functions may give each reader another answer.
   */
  private static final String RELATION =
      """
      WITH RECURSIVE tree (oid) AS (
        SELECT ?::pg_catalog.oid
        UNION SELECT inhrelid FROM pg_catalog.pg_inherits JOIN tree ON inhparent = tree.oid)
      SELECT max(pg_catalog.format('%I.%I', nspname, relname)) FILTER (WHERE c.oid = ?::pg_catalog.oid),
             bool_and(relkind IN ('r', 'p', 'm') AND NOT pg_catalog.row_security_active(c.oid)
                      AND pg_catalog.has_table_privilege(c.oid, 'SELECT')) FILTER (WHERE c.oid = ?::pg_catalog.oid),
             coalesce(sum(pg_catalog.pg_relation_size(c.oid)), 0),
             CASE WHEN bool_and(relkind IN ('r', 'p', 'm')) AND current_setting('server_version_num')::int >= 140000
                  THEN max(pg_catalog.pg_relation_size(c.oid)) / current_setting('block_size')::int ELSE 0 END,
             coalesce(sum(greatest(reltuples, 0)) FILTER (WHERE relkind <> 'p'), 0)::bigint
      FROM tree JOIN pg_catalog.pg_class c USING (oid) JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace""";

  /** A domain counts as its base type. Types that users have made have OIDs from 16384 on. */
  private static final String COLUMNS =
      """
      SELECT attname, (
        WITH RECURSIVE base (oid, typmod) AS (
          SELECT atttypid, atttypmod
          UNION ALL SELECT typbasetype, typtypmod FROM base JOIN pg_catalog.pg_type USING (oid) WHERE typtype = 'd')
        SELECT CASE WHEN typtype = 'c' THEN 'record' WHEN oid < 16384 THEN pg_catalog.format_type(oid, typmod) ELSE '' END
        FROM base JOIN pg_catalog.pg_type USING (oid) WHERE typtype <> 'd')
      FROM pg_catalog.pg_attribute
      WHERE attrelid = ?::pg_catalog.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum""";

  static PostgresRelation describe(Connection connection, String table) throws SQLException {
    List<Field> fields = new ArrayList<>();
    Set<Field> comparable = new HashSet<>();
    Set<String> composite = new HashSet<>();
    long oid = oidOf(connection, table);
    try (PreparedStatement columns = prepare(connection, COLUMNS, oid);
        ResultSet column = columns.executeQuery();
        PreparedStatement relations = prepare(connection, RELATION, oid);
        ResultSet relation = relations.executeQuery()) {
      while (column.next()) {
        Optional<DataType> type = typeNamed(column.getString(2));
        fields.add(new Field(column.getString(1), type.orElse(DataType.TEXT)));
        if (column.getString(2).equals("record")) {
          composite.add(column.getString(1));
        }
        type.ifPresent(_ -> comparable.add(fields.getLast()));
      }
      relation.next();
      if (relation.getString(1) == null) {
        throw new SQLException(table + " has just been dropped; send the job again", "55000");
      }
      boolean isPlain = relation.getBoolean(2);
      return new PostgresRelation(
          oid,
          relation.getString(1),
          isPlain,
          fields,
          comparable,
          composite,
          relation.getLong(3),
          isPlain ? relation.getLong(4) : 0,
          relation.getLong(5));
    }
  }

  private static PreparedStatement prepare(Connection connection, String query, long oid)
      throws SQLException {
    PreparedStatement statement = connection.prepareStatement(query);
    for (int parameter = CharMatcher.is('?').countIn(query); parameter > 0; parameter--) {
      statement.setLong(parameter, oid);
    }
    return statement;
  }

  private static long oidOf(Connection connection, String table) throws SQLException {
    try (PreparedStatement statement =
        connection.prepareStatement("SELECT ?::pg_catalog.regclass::pg_catalog.oid")) {
      statement.setString(1, table);
      try (ResultSet found = statement.executeQuery()) {
        found.next();
        return found.getLong(1);
      }
    }
  }

  /** Empty for a type that we lack, whose values are read as their text. */
  private static Optional<DataType> typeNamed(String name) {
    try {
      TokenCursor tokens = TokenCursor.of(name);
      DataType type = TypeNameParser.parse(tokens);
      return Optional.of(type).filter(_ -> tokens.atEnd() && !name.startsWith("\""));
    } catch (StowageException _) {
      return Optional.empty();
    }
  }

  /** Whether the tasks that were planned for another can read this one. */
  boolean isReadLike(PostgresRelation planned) {
    return name.equals(planned.name) && isPlain == planned.isPlain && fields.equals(planned.fields);
  }

  /** The names of the columns that hold a TIMESTAMPTZ, or an array of them. */
  List<String> instants() {
    return fields.stream()
        .filter(
            field ->
                (field.type() instanceof ArrayType(DataType element) ? element : field.type())
                        .kind()
                    == DataType.Kind.TIMESTAMPTZ)
        .map(Field::name)
        .toList();
  }
}
