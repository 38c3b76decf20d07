package io.stowage.coordinator.session;

import io.stowage.coordinator.request.StatementCancellation;
import java.util.function.Consumer;
import java.util.function.Function;

/** Does work that is no statement of its own, and that a cancel or a timeout ends all the same. */
record CancellableWork(OpenStatements openStatements, SessionSettings settings) {
  <T> T call(Function<StatementCancellation, T> work) {
    StatementCancellation cancellation = new StatementCancellation();
    OpenStatements.OpenStatement entry = openStatements.start(cancellation, false);
    settings.limit(SettingDefinition.TIMEOUT).ifPresent(entry::limitTo);
    try {
      return cancellation.polled(() -> work.apply(cancellation));
    } finally {
      entry.end();
    }
  }

  void run(Consumer<StatementCancellation> work) {
    var _ =
        call(
            cancellation -> {
              work.accept(cancellation);
              return true;
            });
  }
}
