package io.stowage.cli.local;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.protocol.rpc.Address;
import java.io.IOException;
import java.net.ServerSocket;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Picks free ports. They lie below those that the system hands to outgoing connections, so that
 * none is taken by chance while its node is down, and are drawn at random, so that clusters rarely
 * meet.
 */
final class Ports implements IntSupplier {
  private static final int LOWEST = 10_000;
  private static final int HIGHEST = 32_000;
  private static final int MAX_DRAWS = 1000;

  private final Set<Integer> taken;

  Ports(IntStream taken) {
    this.taken = taken.boxed().collect(Collectors.toCollection(HashSet::new));
  }

  @Override
  public int getAsInt() {
    return ThreadLocalRandom.current()
        .ints(MAX_DRAWS, LOWEST, HIGHEST)
        .filter(port -> taken.add(port) && isFree(Address.loopback(port)))
        .findFirst()
        .orElseThrow(
            () ->
                new StowageException(
                    SqlState.IO_ERROR,
                    "found no free port from %d to %d".formatted(LOWEST, HIGHEST)));
  }

  static boolean isFree(Address address) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(address.resolve());
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
