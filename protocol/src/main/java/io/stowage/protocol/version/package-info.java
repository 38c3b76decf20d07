/** Which releases can work together. docs/upgrades.md gives the rules. */
@NullMarked
package io.stowage.protocol.version;

import org.jspecify.annotations.NullMarked;
