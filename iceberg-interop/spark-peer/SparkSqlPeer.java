import static java.util.stream.Collectors.joining;

import java.util.stream.IntStream;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/**
 * Runs each line of its input as a Spark SQL statement. It prints a line "row" for each row of the
 * result, and then "done" or "error". Spark's settings come from system properties.
 */
void main() {
  SparkSession spark = SparkSession.builder().getOrCreate();
  for (String statement = IO.readln(); statement != null; statement = IO.readln()) {
    try {
      for (Row row : spark.sql(statement).collectAsList()) {
        IO.println(
            IntStream.range(0, row.size())
                .mapToObj(i -> row.isNullAt(i) ? "NULL" : row.get(i).toString())
                .collect(joining("|", "row ", "")));
      }
      IO.println("done");
    } catch (Exception | LinkageError e) {
      e.printStackTrace();
      IO.println("error " + e.toString().replace('\n', ' '));
    }
  }
  System.exit(0);
}
