package io.stowage.catalog.night;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.client.InMemoryCatalog;
import io.stowage.catalog.nightrecord.Night;
import io.stowage.catalog.nightrecord.NightCall;
import io.stowage.catalog.nightrecord.NightReply;
import io.stowage.catalog.paging.PagedSortedMap;
import io.stowage.catalog.request.CatalogCommand;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.NightCommand;
import io.stowage.catalog.state.CatalogState;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.catalog.time.Expiry;
import io.stowage.catalog.time.WildClocks;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.schema.SessionScope;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class NightExpiryTest {
  private static final Night.RunTerms TERMS =
      new Night.RunTerms(List.of(), 1, "", OptionalLong.empty());

  private CatalogTime now = new WildClocks(0).next();
  private final CatalogTestDriver driver =
      new CatalogTestDriver(
          new InMemoryCatalog(
              InstantSource.system(),
              new InMemoryCatalog.CommandApplier() {
                @Override
                public <R> R apply(
                    CatalogState state, CatalogCommand<R> command, CatalogTime real) {
                  return state.apply(command, now);
                }
              }),
          2);

  static IntStream seeds() {
    return IntStream.range(0, 10);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void neitherARecordNorANameEndsEarly(int seed) {
    var clocks = new WildClocks(seed);
    Map<String, Long> trueTimes = new HashMap<>();
    for (int day = 0; day < 150; day++) {
      now = clocks.next();
      String name = "day" + day;
      var _ =
          driver.catalog.call(
              new NightCommand(
                  UserIdentity.ADMIN,
                  SessionScope.NONE,
                  new NightCall.BeginRun(name, name, TERMS)));
      trueTimes.put(name, clocks.trueMillis());

      Map<String, Boolean> isExpired = expiredByName();
      trueTimes.forEach(
          (night, ranAt) -> {
            long age = Duration.ofMillis(clocks.trueMillis() - ranAt).toDays();
            assertThat(isExpired.containsKey(night) || age >= 400).isTrue();
            assertThat(!isExpired.getOrDefault(night, true) || age >= 35).isTrue();
          });
    }
    assertThat(expiredByName()).containsValue(true).hasSizeLessThan(trueTimes.size());
  }

  @Test
  void aRunningNightDoesNotGiveWayToAnother() {
    var store = new NightStore(new PagedSortedMap());
    now = CatalogTime.exactly(0);
    Night large = running(1);
    store.put(large);
    store.charge(large, 2L << 30);

    assertThatThrownBy(() -> new NightExpiry(store, now, true).makeRoomFor(running(2)))
        .hasMessageContaining("running nights have passed 1 GB");

    now = now.plus(Night.LEASE.toMillis() + 1);
    new NightExpiry(store, now, true).makeRoomFor(running(2));
    assertThat(store.night(1).orElseThrow().isExpired()).isTrue();
  }

  private Night running(long id) {
    return new Night(id, UserIdentity.ADMIN, "night" + id, 1, "", TERMS, 0, 0, "")
        .reporting("", 0, Optional.of(Expiry.after(now, Night.LEASE)));
  }

  private Map<String, Boolean> expiredByName() {
    var all = new CatalogQuery.ReadNights(UserIdentity.ADMIN, new NightCall.ListNights(0, false));
    return ((NightReply.Nights) driver.catalog.call(all))
        .nights().stream().collect(Collectors.toMap(Night::name, Night::isExpired));
  }
}
