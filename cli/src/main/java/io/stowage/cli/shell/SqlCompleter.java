package io.stowage.cli.shell;

import io.stowage.coordinator.systemtables.SystemTableScanInliner;
import io.stowage.sql.lexer.SqlToken;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import org.jline.reader.Candidate;
import org.jline.reader.Completer;
import org.jline.reader.LineReader;
import org.jline.reader.ParsedLine;

/**
 * Completes keywords, the names of tables, and the columns of the tables that the line names. It
 * asks the coordinator only when Tab is pressed, and runs no job.
 */
final class SqlCompleter implements Completer {
  private static final Set<String> KEYWORDS =
      SqlToken.words(
          "add alter analyze and as begin between bounds by cancel case commit copy create cross delete desc distinct drop else end except exists explain from full grant group hash having"
              + " inner insert intersect into join layout left like limit merge not null on or order over partition partitioned partitions range replace replicated revoke rollback select set show sorted table"
              + " then truncate union unpartitioned update user using values view when where with");
  private static final int MOST_TABLES = 10_000;

  private final Connection connection;

  SqlCompleter(Connection connection) {
    this.connection = connection;
  }

  @Override
  public void complete(LineReader reader, ParsedLine line, List<Candidate> candidates) {
    String word = line.word();
    boolean capitals = !word.isEmpty() && Character.isUpperCase(word.charAt(0));
    Set<String> words = new TreeSet<>();
    KEYWORDS.forEach(keyword -> words.add(capitals ? keyword.toUpperCase(Locale.ROOT) : keyword));
    try {
      Set<String> tables = tables();
      words.addAll(tables);
      // A column may follow an alias, as in s.weight.
      String alias = word.substring(0, word.lastIndexOf('.') + 1);
      for (String table : line.words().stream().filter(tables::contains).distinct().toList()) {
        columnsOf(connection, table).forEach(column -> words.add(alias + column.getFirst()));
      }
    } catch (SQLException _) {
      // The user may not read that table, or the cluster is away. Keywords are still completed.
    }
    words.forEach(each -> candidates.add(new Candidate(each)));
  }

  /** The name and type of each column of a table, which is named as in SQL. */
  static List<List<String>> columnsOf(Connection connection, String table) throws SQLException {
    try (PreparedStatement query = connection.prepareStatement("SELECT * FROM " + table)) {
      ResultSetMetaData described = query.getMetaData();
      List<List<String>> columns = new ArrayList<>();
      for (int column = 1; column <= described.getColumnCount(); column++) {
        columns.add(List.of(described.getColumnLabel(column), described.getColumnTypeName(column)));
      }
      return columns;
    }
  }

  /** Names that need quotes are left out. */
  private Set<String> tables() throws SQLException {
    Set<String> names = new HashSet<>(SystemTableScanInliner.names());
    try (Statement statement = connection.createStatement();
        ResultSet tables =
            statement.executeQuery("SELECT name FROM system.tables LIMIT " + MOST_TABLES)) {
      while (tables.next()) {
        names.add(tables.getString(1));
      }
    }
    names.removeIf(name -> !name.matches("[a-z_][a-z0-9_.]*"));
    return names;
  }
}
