/**
 * Keeps the files of a running cluster few, whole and evenly spread, and checks and backs them up.
 *
 * <p>The catalog's leader says where ranges should be. For the rest no node is in charge: each acts
 * for some of the ranges that it holds or should hold. Every change writes new files, copies them,
 * and then takes one catalog entry that is conditional on what it started from. So a crash at any
 * step, or two nodes acting for one range, costs only files that clean-up later deletes.
 */
@NullMarked
package org.seqshard.upkeep;

import org.jspecify.annotations.NullMarked;
