package io.stowage.gateway.query;

import io.stowage.coordinator.session.Session;
import io.stowage.gateway.wire.Inbox;
import io.stowage.gateway.wire.Outbox;

/** One connection: its session, and its messages in both directions. */
public record Client(Session session, Inbox in, Outbox out) {}
