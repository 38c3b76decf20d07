package io.stowage.worker.transfer;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Orders waiting requests so that busy pools get bytes in proportion to their shares, and the busy
 * users of a pool equally. It is start-time fair queuing, on two levels. Not safe for several
 * threads.
 *
 * <p>Say that Ann has been sent 900 MB when Bob comes. He starts level with her last request, and
 * not at zero, so he goes next and they then take turns. Being idle earns him nothing more.
 */
final class FairLinkQueue<R> {
  private final Comparator<R> orderOfOneUser;
  private final Account root;
  private long accounts;

  /** The link, a pool or a user. It exists while it has requests, waiting or not. */
  private final class Account {
    final long number = accounts++;
    final Map<LinkUser, Account> children = new HashMap<>();
    final NavigableSet<Account> leastServedFirst =
        new TreeSet<>(
            Comparator.<Account>comparingDouble(it -> it.served)
                .thenComparingLong(it -> it.number));
    final NavigableSet<R> waiting = new TreeSet<>(orderOfOneUser);
    int requests;

    /** Its bytes for each unit of its weight. */
    double served;

    /** What the child that was served last had had before. */
    double start;

    Account join(LinkUser key) {
      Account child = children.computeIfAbsent(key, _ -> new Account());
      if (child.requests++ == 0) {
        child.served = start;
        leastServedFirst.add(child);
      }
      return child;
    }

    Account serve(LinkUser key, double amount) {
      Account child = Objects.requireNonNull(children.get(key));
      leastServedFirst.remove(child);
      start = Math.max(start, child.served);
      child.served = start + amount;
      leastServedFirst.add(child);
      return child;
    }

    Account leave(LinkUser key) {
      Account child = Objects.requireNonNull(children.get(key));
      if (--child.requests == 0) {
        children.remove(key);
        leastServedFirst.remove(child);
      }
      return child;
    }
  }

  FairLinkQueue(Comparator<R> orderOfOneUser) {
    this.orderOfOneUser = orderOfOneUser;
    this.root = new Account();
  }

  void add(LinkUser user, R request) {
    root.join(user.poolKey()).join(user).waiting.add(request);
  }

  /** The request waits no longer, and counts against its user. */
  void start(LinkUser user, R request, long bytes) {
    long largestShare = root.children.keySet().stream().mapToLong(LinkUser::share).max().orElse(0);
    root.serve(user.poolKey(), bytes / user.poolWeight(largestShare))
        .serve(user, (double) bytes)
        .waiting
        .remove(request);
  }

  /** Must be called once for each request, whether or not it has started. */
  void remove(LinkUser user, R request) {
    root.leave(user.poolKey()).leave(user).waiting.remove(request);
  }

  /** The first of the waiting requests that passes a test. */
  Optional<R> first(Predicate<R> test) {
    return root.leastServedFirst.stream()
        .flatMap(pool -> pool.leastServedFirst.stream())
        .flatMap(user -> user.waiting.stream())
        .filter(test)
        .findFirst();
  }
}
