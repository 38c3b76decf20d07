package io.stowage.gateway.server;

import java.net.Socket;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The connections that have not logged in yet. */
final class Lobby {
  private final Limits limits;
  private final SequencedMap<Socket, CompletableFuture<Boolean>> waiting = new LinkedHashMap<>();

  Lobby(Limits limits) {
    this.limits = limits;
  }

  /** Has the socket closed unless it leaves in time. */
  synchronized void enter(Socket socket, Runnable close) {
    if (waiting.size() >= limits.handshakes()) {
      waiting.pollFirstEntry().getValue().complete(true);
    }
    CompletableFuture<Boolean> evicted = new CompletableFuture<>();
    var _ =
        evicted
            .completeOnTimeout(true, limits.handshakeTime().toMillis(), TimeUnit.MILLISECONDS)
            .thenAccept(
                late -> {
                  if (late) {
                    close.run();
                  }
                });
    waiting.put(socket, evicted);
  }

  synchronized void leave(Socket socket) {
    Optional.ofNullable(waiting.remove(socket)).ifPresent(evicted -> evicted.complete(false));
  }
}
