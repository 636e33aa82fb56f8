package org.seqshard.faults.workload;

import java.util.concurrent.atomic.LongAccumulator;
import org.seqshard.faults.history.Genomes;
import org.seqshard.faults.history.Recorder;
import org.seqshard.tools.client.Client;

/**
 * What the clients of a run share.
 *
 * @param newest the highest version that any has heard of
 */
record Session(Client client, Recorder recorder, Genomes genomes, LongAccumulator newest) {
  Session through(Client other) {
    return new Session(other, recorder, genomes, newest);
  }
}
