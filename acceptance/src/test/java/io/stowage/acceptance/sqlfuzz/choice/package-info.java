/** Random choices that are recorded, so that whatever was generated from them can be shrunk. */
@NullMarked
package io.stowage.acceptance.sqlfuzz.choice;

import org.jspecify.annotations.NullMarked;
