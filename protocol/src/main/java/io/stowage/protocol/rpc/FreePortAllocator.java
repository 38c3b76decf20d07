package io.stowage.protocol.rpc;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Picks free ports. They lie below those that the system hands to outgoing connections, so that
 * none is taken by chance while its node is down. All of a user's clusters take their ports in turn
 * from one counter in the temporary folder. Otherwise one could pick a port that looks free only
 * because another cluster's node has not started yet, or is being restarted.
 */
public final class FreePortAllocator implements IntSupplier {
  private static final int LOWEST = 15_000;
  private static final int HIGHEST = 32_000;
  private static final int MAX_DRAWS = 1000;
  private static final Path COUNTER =
      Path.of(
          System.getProperty("java.io.tmpdir"), "stowage-ports-" + System.getProperty("user.name"));

  private final Set<Integer> taken;

  public FreePortAllocator(IntStream taken) {
    this.taken = taken.boxed().collect(Collectors.toCollection(HashSet::new));
  }

  public static int pick() {
    return new FreePortAllocator(IntStream.empty()).getAsInt();
  }

  @Override
  public int getAsInt() {
    return IntStream.generate(FreePortAllocator::next)
        .limit(MAX_DRAWS)
        .filter(port -> taken.add(port) && isFree(NodeAddress.loopback(port)))
        .findFirst()
        .orElseThrow(
            () ->
                new StowageException(
                    SqlState.IO_ERROR,
                    "found no free port from %d to %d".formatted(LOWEST, HIGHEST)));
  }

  /** The counter starts at a random port. Without a usable counter, every port is drawn so. */
  private static synchronized int next() {
    int random = ThreadLocalRandom.current().nextInt(LOWEST, HIGHEST);
    try (FileChannel counter = FileChannel.open(COUNTER, CREATE, READ, WRITE, NOFOLLOW_LINKS);
        FileLock _ = counter.lock()) {
      ByteBuffer last = ByteBuffer.allocate(Integer.BYTES);
      int port =
          counter.read(last, 0) < Integer.BYTES
              ? random
              : LOWEST + Math.floorMod(last.getInt(0) + 1 - LOWEST, HIGHEST - LOWEST);
      counter.write(last.clear().putInt(0, port), 0);
      return port;
    } catch (IOException _) {
      return random;
    }
  }

  public static boolean isFree(NodeAddress address) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(address.resolve());
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
