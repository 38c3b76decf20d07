package io.stowage.gateway.wire;

import io.stowage.gateway.wire.ClientMemoryPool.SessionMemory;
import io.stowage.gateway.wire.FrontendMessageReader.Header;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A queue of a client's messages, which a separate thread reads ahead. That way a disconnect is
 * noticed at once, even while the connection's own thread is waiting for a job. A message's memory
 * is reserved before its body is read, and is released when the next message is taken.
 */
public final class ClientMessageQueue implements AutoCloseable {
  private static final Set<Character> ENDS_OF_REQUESTS =
      Set.of(
          FrontendMessage.QUERY,
          FrontendMessage.SYNC,
          FrontendMessage.COPY_DONE,
          FrontendMessage.COPY_FAIL);

  private static final int MAX_MESSAGES = 256;
  private static final int MAX_BYTES = 256 << 10;

  private final Queue<FrontendMessage> messages = new ArrayDeque<>();
  private final SessionMemory memory;
  private int bytes;
  private int takenMessageBytes;
  private boolean ended;
  private @Nullable StowageException violation;

  private ClientMessageQueue(SessionMemory memory) {
    this.memory = memory;
  }

  /** Starts reading. {@code onGone} is run once nothing more can come. */
  public static ClientMessageQueue of(
      FrontendMessageReader reader, SessionMemory memory, Runnable onGone) {
    ClientMessageQueue inbox = new ClientMessageQueue(memory);
    Thread.ofVirtual()
        .name("client-reader")
        .start(
            () -> {
              inbox.fill(reader);
              onGone.run();
            });
    return inbox;
  }

  /**
   * Waits for the next message.
   *
   * @throws IOException if the client has gone, or its stream makes no sense; {@link #violation}
   *     tells which
   */
  public synchronized FrontendMessage take() throws IOException {
    memory.release(takenMessageBytes);
    takenMessageBytes = 0;
    notifyAll();
    await(() -> !messages.isEmpty());
    FrontendMessage message = messages.remove();
    takenMessageBytes = message.size();
    bytes -= takenMessageBytes;
    notifyAll();
    return message;
  }

  /**
   * The type of the message that {@link #take} will give after so many others. Empty if it has not
   * come within the time, or cannot come until others are taken.
   */
  public Optional<Character> peek(int others, Duration patience) {
    return peekMessage(others, patience).map(FrontendMessage::type);
  }

  /** Likewise, the message itself, which must not be read but through a copy. */
  public synchronized Optional<FrontendMessage> peekMessage(int others, Duration patience) {
    memory.release(takenMessageBytes);
    takenMessageBytes = 0;
    notifyAll();
    long deadline = System.nanoTime() + patience.toNanos();
    try {
      while (messages.size() <= others
          && !ended
          && messages.size() < MAX_MESSAGES
          && bytes < MAX_BYTES
          && deadline - System.nanoTime() > 0) {
        TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return messages.stream().skip(others).findFirst();
  }

  /** Why reading ended, if it was the client's fault. */
  public synchronized Optional<StowageException> violation() {
    return Optional.ofNullable(violation);
  }

  @Override
  public synchronized void close() {
    ended = true;
    notifyAll();
  }

  private void fill(FrontendMessageReader reader) {
    // What follows a refused message is skipped, and must not each wait for room in turn.
    boolean mayWait = true;
    try {
      for (Header header = reader.nextHeader();
          header.type() != FrontendMessage.TERMINATE;
          header = reader.nextHeader()) {
        if (header.length() > FrontendMessageReader.MAX_BYTES) {
          reader.skip(header);
          put(new FrontendMessage(header.type(), tooLong(header)));
        } else {
          Optional<StowageException> refusal = refusalOf(header.length(), mayWait);
          if (refusal.isEmpty()) {
            put(reader.read(header));
          } else {
            reader.skip(header);
            put(new FrontendMessage(header.type(), refusal.get()));
            mayWait = false;
          }
        }
        mayWait |= ENDS_OF_REQUESTS.contains(header.type());
      }
    } catch (StowageException e) {
      synchronized (this) {
        violation = e;
      }
    } catch (IOException _) {
      // A disconnect without a Terminate message is treated like one with it.
    } finally {
      close();
    }
  }

  /** Reserves memory for a message, or else gives the error that stands for it. */
  private Optional<StowageException> refusalOf(int length, boolean mayWait) throws IOException {
    try {
      return reserve(length) || (mayWait && memory.tryReserveOrWait(length))
          ? Optional.empty()
          : Optional.of(memory.refusal(length));
    } catch (StowageException cancelled) {
      return Optional.of(cancelled);
    }
  }

  /**
   * Reserves memory for a message. If there is none, it waits until the earlier messages are
   * released and tries again, since reading ahead must not cause a refusal.
   */
  private synchronized boolean reserve(int length) throws IOException {
    if (length == 0 || memory.tryReserve(length)) {
      return true;
    }
    await(() -> bytes + takenMessageBytes == 0);
    return memory.tryReserve(length);
  }

  private static StowageException tooLong(Header header) {
    return new StowageException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "a message has %d bytes, and the most is %d; send smaller batches, or use COPY"
            .formatted(header.length(), FrontendMessageReader.MAX_BYTES));
  }

  /** Returns when there is room for another. */
  private synchronized void put(FrontendMessage message) throws IOException {
    messages.add(message);
    bytes += message.size();
    notifyAll();
    await(() -> messages.size() < MAX_MESSAGES && bytes < MAX_BYTES);
  }

  private synchronized void await(BooleanSupplier condition) throws IOException {
    try {
      while (!condition.getAsBoolean()) {
        if (ended) {
          throw new EOFException("the connection has ended");
        }
        wait();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
  }
}
