package io.stowage.catalog.paging;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PagedSortedMapTest {
  private static final PageKey SECTION = PageKey.section('m');

  @Test
  void agreesWithATreeMapThroughGrowthCopiesAndReloads() {
    var random = new Random(1);
    var map = new PagedSortedMap();
    map.add(PageKey.section('a').and(1));
    map.add(PageKey.section('z').and(1));
    NavigableMap<Long, Integer> expected = new TreeMap<>();
    for (int round = 0; round < 8; round++) {
      PagedSortedMap earlier = map.copy();
      NavigableMap<Long, Integer> then = new TreeMap<>(expected);
      var loader = new PagedSortedMap.Loader();
      map.pages().forEachRemaining(loader::add);
      PagedSortedMap reloaded = loader.build();
      for (int i = 0; i < 4000; i++) {
        long key = random.nextInt(3000);
        Integer size = round >= 4 ? null : random.nextInt(i % 100 == 0 ? 50_000 : 1000);
        expected.compute(key, (_, _) -> size);
        for (PagedSortedMap each : List.of(map, reloaded)) {
          if (size == null) {
            each.remove(SECTION.and(key));
          } else {
            each.put(SECTION.and(key), new byte[size]);
          }
          assertThat(each.get(SECTION.and(key)).map(ByteString::size))
              .isEqualTo(Optional.ofNullable(size));
        }
      }
      assertThat(sizes(earlier.under(SECTION))).isEqualTo(List.copyOf(then.entrySet()));
      assertThat(sizes(map.descendingUnder(SECTION)))
          .isEqualTo(List.copyOf(expected.reversed().entrySet()));
      assertThat(sizes(map.between(SECTION.and(700), SECTION.and(900))))
          .isEqualTo(List.copyOf(expected.subMap(700L, 900L).entrySet()));
      assertThat(Iterators.toArray(reloaded.pages(), byte[].class))
          .isDeepEqualTo(Iterators.toArray(map.pages(), byte[].class));
      assertThat(reloaded.bytes()).isEqualTo(map.bytes());
    }
  }

  @Test
  void pagesOfSmallEntriesReadAndChangeAsTheirStoredFormDoes() {
    var random = new Random(2);
    var map = new PagedSortedMap();
    for (int i = 0; i < 5000; i++) {
      var loader = new PagedSortedMap.Loader();
      map.pages().forEachRemaining(loader::add);
      PagedSortedMap stored = loader.build();
      PageKey group = SECTION.and(random.nextInt(60));
      assertThat(sizes(map.under(group))).isEqualTo(sizes(stored.under(group)));
      assertThat(sizes(map.descendingUnder(group))).isEqualTo(sizes(stored.descendingUnder(group)));
      PageKey key = group.and(random.nextInt(25));
      byte[] value = new byte[random.nextInt(40)];
      random.nextBytes(value);
      for (PagedSortedMap each : List.of(map, stored)) {
        if (i % 3 == 0) {
          each.remove(key);
        } else {
          each.put(key, value);
        }
      }
      assertThat(Iterators.elementsEqual(wrappedPages(map), wrappedPages(stored))).isTrue();
    }
  }

  private static Iterator<ByteBuffer> wrappedPages(PagedSortedMap map) {
    return Iterators.transform(map.pages(), ByteBuffer::wrap);
  }

  private static List<Map.Entry<Long, Integer>> sizes(Stream<PagedSortedMap.Entry> entries) {
    return entries.map(entry -> Map.entry(entry.key().lastNumber(), entry.value().size())).toList();
  }
}
