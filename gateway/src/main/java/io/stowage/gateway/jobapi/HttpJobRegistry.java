package io.stowage.gateway.jobapi;

import io.stowage.coordinator.session.ClientSession;
import io.stowage.gateway.server.PostgresProtocolServer;
import io.stowage.gateway.wire.ClientMemoryPool.SessionMemory;
import io.stowage.model.access.LoginAccount;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * The jobs that were submitted to this coordinator over HTTP, by their random handles. A job that
 * has not ended counts as a session of its user, under the same limits and in the same pool of
 * memory as SQL connections.
 */
public final class HttpJobRegistry {
  /** A job that is no longer running is discarded once nobody has asked for it for this long. */
  private static final Duration RETENTION = Duration.ofMinutes(5);

  private static final int MAX_ENDED = 2000;

  private record Entry(HttpJob job, Instant used) {}

  private final PostgresProtocolServer sqlServer;
  private final InstantSource clock;
  private final Map<String, Entry> byHandle = new LinkedHashMap<>();

  public HttpJobRegistry(PostgresProtocolServer sqlServer, InstantSource clock) {
    this.sqlServer = sqlServer;
    this.clock = clock;
  }

  /** Opens a session for a new job, and returns the job's handle. */
  String open(LoginAccount account) {
    ClientSession session = sqlServer.newSession(account.user());
    long key = sqlServer.sessions().add(session, account);
    String handle = UUID.randomUUID().toString();
    HttpJob job =
        new HttpJob(
            account.user(),
            session,
            sqlServer.memory().open(account.user().name()),
            () -> sqlServer.sessions().remove(key));
    session.join(sqlServer.sessions().list(key, job::cancel));
    synchronized (this) {
      makeRoom();
      byHandle.put(handle, new Entry(job, clock.instant()));
    }
    return handle;
  }

  /** Finds only the user's own jobs. Others are told of neither their rows nor their existence. */
  synchronized HttpJob find(String handle, UserIdentity user) {
    Entry entry = byHandle.get(handle);
    if (entry == null || !entry.job().owner().equals(user)) {
      throw new StowageException(
          SqlState.INVALID_CURSOR_NAME,
          "this coordinator has no job of yours with that handle; if the job had a key, submit it again to learn its outcome");
    }
    byHandle.put(handle, new Entry(entry.job(), clock.instant()));
    return entry.job();
  }

  /** An account for one answer, which may outlive its job. */
  SessionMemory openMemoryOf(UserIdentity user) {
    return sqlServer.memory().open(user.name());
  }

  synchronized void discard(String handle) {
    Optional.ofNullable(byHandle.remove(handle)).ifPresent(entry -> entry.job().discard());
  }

  /** Discards the jobs that their clients have abandoned. Call it every few seconds. */
  public synchronized void expire() {
    Instant now = clock.instant();
    byHandle.replaceAll(
        (_, entry) ->
            entry.job().state() instanceof HttpJobState.Running
                ? new Entry(entry.job(), now)
                : entry);
    byHandle.entrySet().stream()
        .filter(entry -> entry.getValue().used().plus(RETENTION).isBefore(now))
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::discard);
  }

  /** When too many outcomes are kept, the user who has the most loses the oldest. */
  private void makeRoom() {
    if (byHandle.size() < MAX_ENDED) {
      return;
    }
    Map<UserIdentity, List<String>> ended = new HashMap<>();
    byHandle.forEach(
        (handle, entry) -> {
          if (entry.job().state() instanceof HttpJobState.Done
              || entry.job().state() instanceof HttpJobState.Failed) {
            ended.computeIfAbsent(entry.job().owner(), _ -> new ArrayList<>()).add(handle);
          }
        });
    if (ended.values().stream().mapToInt(List::size).sum() >= MAX_ENDED) {
      discard(Collections.max(ended.values(), Comparator.comparingInt(List::size)).getFirst());
    }
  }
}
