package io.stowage.execution.join;

import io.stowage.columns.vector.Batch;
import io.stowage.execution.operator.Operator;
import io.stowage.execution.operator.Pipe;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Streams the probe side past a hash table, and then returns the unpaired build rows that the
 * join's kind requires.
 */
final class TableProbe extends Pipe {
  private final List<Column> columns;
  private final Matcher matcher;
  private final BiConsumer<Batch, Candidates> finder;
  private boolean probing;

  TableProbe(TaskContext context, Roles roles, BuildTable table, Operator probe) {
    super(probe);
    columns = roles.join().output();
    matcher = new Matcher(context, roles, roles.probeSolo());
    matcher.setBuild(table.rows(), 0, table.rows().rows());
    finder = table.finder();
    probing = table.rows().rows() > 0 || roles.probeSolo() == Solo.UNMATCHED;
  }

  @Override
  public List<Column> columns() {
    return columns;
  }

  @Override
  public @Nullable Batch next() {
    while (probing) {
      Batch rows = matcher.next();
      if (rows != null) {
        return rows;
      }
      Batch batch = input.next();
      if (batch == null) {
        probing = false;
      } else {
        finder.accept(batch, matcher.candidates());
        matcher.setProbe(batch, 0, batch.rows());
      }
    }
    return matcher.nextOfBuild();
  }
}
