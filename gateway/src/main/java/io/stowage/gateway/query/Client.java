package io.stowage.gateway.query;

import io.stowage.coordinator.session.Session;
import io.stowage.gateway.wire.ClientMemory.SessionMemory;
import io.stowage.gateway.wire.Inbox;
import io.stowage.gateway.wire.Outbox;

/** One connection: its session, its messages in both directions, and the memory that it holds. */
public record Client(Session session, Inbox in, Outbox out, SessionMemory memory) {}
