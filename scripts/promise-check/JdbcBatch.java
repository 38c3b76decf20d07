import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.stream.IntStream;

/** Sends one keyed batch through pgJDBC under autocommit. See drivers.py. */
public final class JdbcBatch {
  private JdbcBatch() {}

  public static void main(String[] words) {
    String url = "jdbc:postgresql://127.0.0.1:%s/stowage?socketTimeout=90".formatted(words[0]);
    String insert = "INSERT INTO resent VALUES (%s, ?)".formatted(words[4]);
    try (Connection connection = DriverManager.getConnection(url, words[1], words[2])) {
      System.out.println("connected");
      Statement plain = connection.createStatement();
      PreparedStatement prepared = connection.prepareStatement(insert);
      plain.execute("SET job_key_scope = batch");
      plain.execute("SET job_key = 'k%s'".formatted(words[4]));
      for (int i = 1; i <= Integer.parseInt(words[5]); i++) {
        plain.addBatch(insert.replace("?", Integer.toString(i)));
        prepared.setInt(1, i);
        prepared.addBatch();
      }
      Statement batch = words[3].equals("jdbc") ? prepared : plain;
      System.out.println("done " + IntStream.of(batch.executeBatch()).sum());
    } catch (SQLException e) {
      SQLException cause = e.getNextException() == null ? e : e.getNextException();
      System.out.println(cause.getSQLState() + " " + cause.getMessage().replace('\n', ' '));
    }
  }
}
