/**
 * The server process of one catalog member, which serves clients and the other members on one port.
 */
@NullMarked
package io.stowage.catalog.server;

import org.jspecify.annotations.NullMarked;
