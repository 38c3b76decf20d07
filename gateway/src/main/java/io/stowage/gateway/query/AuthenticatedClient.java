package io.stowage.gateway.query;

import io.stowage.coordinator.session.ClientSession;
import io.stowage.gateway.wire.BackendMessageWriter;
import io.stowage.gateway.wire.ClientMemoryPool.SessionMemory;
import io.stowage.gateway.wire.ClientMessageQueue;

/** One connection: its session, its messages in both directions, and the memory that it holds. */
public record AuthenticatedClient(
    ClientSession session, ClientMessageQueue in, BackendMessageWriter out, SessionMemory memory) {}
