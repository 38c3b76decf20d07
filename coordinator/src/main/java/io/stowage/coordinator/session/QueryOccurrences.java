package io.stowage.coordinator.session;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.stowage.coordinator.request.KeptRowStream;
import io.stowage.coordinator.request.StatementRequest;

/** Names the queries of one sending, so that a repeat gives the same names to the same ones. */
final class QueryOccurrences {
  private final Multiset<String> sent = HashMultiset.create();

  String next(StatementRequest query) {
    String digest = KeptRowStream.digestOf(query);
    return digest + sent.add(digest, 1);
  }
}
