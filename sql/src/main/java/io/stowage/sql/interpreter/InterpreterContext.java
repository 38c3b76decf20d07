package io.stowage.sql.interpreter;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.RowSizeAndCancellationGuard;
import io.stowage.model.type.Value;
import io.stowage.sql.analyzer.BindingEnvironment;
import io.stowage.sql.lexer.SqlToken;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * What the parts of one interpreted statement share: its surroundings, its variables, and the
 * limits on its work and memory.
 */
final class InterpreterContext {
  private static final long MOST_STEPS = 50_000_000;
  private static final long MOST_BYTES = 64 << 20;
  private static final long MANY_BYTES = 8 << 20;
  private static final int BYTES_PER_ROW = 48;
  private static final int BYTES_PER_VALUE = 16;

  private final VirtualDatabase database;
  private final BindingEnvironment session;
  private final List<InterpretedExpression> parameters;
  private final List<RowVariable> references = new ArrayList<>();
  private final List<GroupingCheck.ColumnRead> columnReads = new ArrayList<>();
  private int variables;
  private long steps;
  private long bytes;

  /** Something compiled, and the variables from outside it that it reads. */
  record Tracked<T>(T compiled, Set<RowVariable> reads) {
    boolean readsAny(Collection<RowVariable> variables) {
      return !Collections.disjoint(reads, variables);
    }
  }

  /** The memory of one operator, which it gives back when it runs again. */
  final class MemoryAccount {
    private long held;

    void reset() {
      bytes -= held;
      held = 0;
    }

    List<Value> hold(List<Value> row) {
      long size = BYTES_PER_ROW;
      for (Value value : row) {
        size += BYTES_PER_VALUE + (value instanceof Value.Text(String text) ? text.length() : 0);
      }
      held += size;
      bytes += size;
      if (bytes > MOST_BYTES) {
        throw tooLarge("keep %d MB of rows".formatted(MOST_BYTES >> 20));
      }
      if (bytes > MANY_BYTES) {
        database.reserve(bytes);
      }
      return row;
    }
  }

  InterpreterContext(
      VirtualDatabase database,
      BindingEnvironment session,
      List<InterpretedExpression> parameters) {
    this.database = database;
    this.session = session;
    this.parameters = parameters;
  }

  VirtualDatabase database() {
    return database;
  }

  BindingEnvironment session() {
    return session;
  }

  InterpretedExpression parameter(SqlToken token) {
    int number = Integer.parseInt(token.value());
    if (number < 1 || number > parameters.size()) {
      throw token.error(SqlState.UNDEFINED_PARAMETER, "there is no parameter " + token);
    }
    return parameters.get(number - 1);
  }

  List<GroupingCheck.ColumnRead> columnReads() {
    return columnReads;
  }

  RowVariable newVariable() {
    return new RowVariable(variables++);
  }

  MemoryAccount newAccount() {
    return new MemoryAccount();
  }

  /** Notes that whatever is being compiled reads these variables. */
  void noteReads(Collection<RowVariable> read) {
    references.addAll(read);
  }

  <T> Tracked<T> tracking(Supplier<T> compilation) {
    RowSizeAndCancellationGuard.checkCancelled();
    int firstReference = references.size();
    int firstOwn = variables;
    T compiled = compilation.get();
    return new Tracked<>(
        compiled,
        references.subList(firstReference, references.size()).stream()
            .filter(variable -> variable.serial() < firstOwn)
            .collect(Collectors.toSet()));
  }

  /** Counts one row's worth of work. */
  void step() {
    RowSizeAndCancellationGuard.checkCancelled();
    if (++steps > MOST_STEPS) {
      throw tooLarge("visit %d rows".formatted(MOST_STEPS));
    }
  }

  static StowageException tooLarge(String limit) {
    return new StowageException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "a query of the catalogs may %s at most; ask for fewer".formatted(limit));
  }
}
