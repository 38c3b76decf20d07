package io.stowage.catalog.night;

import io.stowage.catalog.nightrecord.Night;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.catalog.time.Expiry;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Ends the records of old nights, a little with each command of a run. The name stays for much
 * longer, so that running it again is refused and repeats no append.
 *
 * @param isAgreed false for old logs, whose outcomes depend on the leader's clock alone
 */
record NightExpiry(NightStore store, CatalogTime now, boolean isAgreed) {
  private static final Duration KEPT = Duration.ofDays(35);
  private static final Duration NAME_KEPT = Duration.ofDays(400);
  private static final long MOST_BYTES_PER_USER = 1L << 30;
  private static final int KEYS_PER_COMMAND = 4000;

  /** The lease of a run that reports now. */
  Optional<Expiry> lease() {
    return Optional.of(Expiry.after(now, Night.LEASE)).filter(_ -> isAgreed);
  }

  /** Makes room for a night that is running, and throws if it is too large by itself. */
  void makeRoomFor(Night running) {
    Optional<Night> old =
        store
            .oldestFirst(false)
            .findFirst()
            .filter(night -> isSilentFor(KEPT, night) && night.id() != running.id());
    if (store.bytesOf(running.user()) > MOST_BYTES_PER_USER) {
      old =
          store
              .oldestFirst(false)
              .filter(night -> night.user().equals(running.user()) && night.id() != running.id())
              .filter(
                  night ->
                      !isAgreed || !night.outcome().isEmpty() || isSilentFor(Duration.ZERO, night))
              .findFirst();
      if (old.isEmpty()) {
        throw new StowageException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            isAgreed
                ? "the records of your running nights have passed 1 GB; divide their files among nights that run one after another"
                : "the record of this night has passed 1 GB; divide its files among several nights");
      }
    }
    old.ifPresent(this::expire);
    store
        .oldestFirst(true)
        .findFirst()
        .filter(night -> isSilentFor(NAME_KEPT, night))
        .ifPresent(store::remove);
    store.halfRemoved().ifPresent(this::removeParts);
  }

  private boolean isSilentFor(Duration time, Night night) {
    return night
        .lease()
        .orElseGet(() -> new Expiry(night.seenAt()))
        .plus(time)
        .hasPassedAt(isAgreed ? now : now.asGuessed());
  }

  private void expire(Night night) {
    store.charge(night, -store.bytesOf(night));

    store.put(night.withoutFiles().reporting(Night.EXPIRED, night.seenAt(), night.lease()));
    store.setHalfRemoved(night.id(), true);
  }

  private void removeParts(long night) {
    long left = KEYS_PER_COMMAND - store.removeSteps(night, KEYS_PER_COMMAND);
    List<String> names =
        Stream.concat(store.namesWrittenBy(night, false), store.namesWrittenBy(night, true))
            .limit(left)
            .toList();
    for (String name : names) {
      store
          .writes(name, 0)
          .takeWhile(
              write ->
                  store.night(write.step().night()).filter(author -> !author.isExpired()).isEmpty())
          .toList()
          .forEach(write -> store.remove(name, write));
      store.forgetWriter(night, name);
      store.forgetIfUnwritten(name);
    }
    store.setHalfRemoved(night, names.size() == left);
  }
}
