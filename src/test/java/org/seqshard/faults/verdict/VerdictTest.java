package org.seqshard.faults.verdict;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.seqshard.common.ErrorCode;
import org.seqshard.faults.history.Asker;
import org.seqshard.faults.history.Edit;
import org.seqshard.faults.history.Event;
import org.seqshard.faults.history.Failure;
import org.seqshard.faults.history.History;
import org.seqshard.faults.history.Rows;
import org.seqshard.faults.history.Sample;

/** Each history starts with sample "a" as version 1, acknowledged at time 10. */
class VerdictTest {
  private static final String SQL = "SELECT sample, cardinality(tags) AS tags FROM samples";
  private static final Edit BATCH = load("b", "c");

  private static Edit load(String... names) {
    var samples = Stream.of(names).map(name -> new Sample(name, 0, List.of(), Map.of()));
    return new Edit(names[0], Edit.Kind.LOAD, samples.toList());
  }

  private static Event acknowledged(long start, Edit edit, long version) {
    return new Event.Changed(start, start + 10, edit, version, null);
  }

  private static Event failed(long start, Edit edit, ErrorCode code) {
    return new Event.Changed(start, start + 10, edit, null, new Failure(code, true, Map.of(), ""));
  }

  private static Event answered(long start, long version, String... names) {
    var lines = Stream.concat(Stream.of("sample\ttags"), Stream.of(names).map(n -> n + "\t0"));
    return new Event.Asked(
        start, start + 1, 0, Asker.PROMPT, SQL, "auto", null, false, version, Rows.of(lines), null);
  }

  private static Event unanswered(long start, ErrorCode code, String... replicas) {
    Map<Integer, List<String>> missing =
        replicas.length == 0 ? Map.of() : Map.of(7, List.of(replicas));
    var failure = new Failure(code, true, missing, "");
    return new Event.Asked(
        start, start + 1, 0, Asker.PROMPT, SQL, "auto", null, false, null, null, failure);
  }

  private static Event fault(Integer... nodes) {
    return fault(100, "KILL", nodes);
  }

  private static Event fault(long end, String kind, Integer... nodes) {
    return new Event.Fault(
        15, end, kind, List.of(nodes), Stream.of(nodes).map(n -> "n" + n).toList(), "");
  }

  private static List<Promise> broken(Event... more) throws IOException {
    List<Event> events = new ArrayList<>();
    events.add(new Event.Began("", 1, 20_000, false, 40, true));
    events.add(acknowledged(0, load("a"), 1));
    events.addAll(List.of(more));
    events.add(new Event.Ended(1000));
    return Verdict.on(new History(events)).findings().stream().map(Finding::promise).toList();
  }

  @Test
  void batchOfUnknownOutcomeMayShowBeforeItIsSettled() throws IOException {
    assertEquals(
        List.of(),
        broken(
            fault(1, 2),
            failed(20, BATCH, ErrorCode.OUTCOME_UNKNOWN),
            answered(35, 1, "a"),
            answered(40, 2, "c", "a", "b"),
            acknowledged(50, BATCH, 2)));
  }

  @Test
  void halfABatchIsAWrongAnswer() throws IOException {
    assertEquals(
        List.of(Promise.RIGHT_ANSWERS),
        broken(acknowledged(20, BATCH, 2), answered(40, 2, "a", "b")));
  }

  @Test
  void queryAfterAnAcknowledgementMustShowIt() throws IOException {
    assertEquals(
        List.of(Promise.VERSIONS_NEVER_GO_BACK),
        broken(acknowledged(20, BATCH, 2), answered(31, 1, "a")));
  }

  @Test
  void queryMustShowWhatAnEarlierQueryShowed() throws IOException {
    assertEquals(
        List.of(Promise.VERSIONS_NEVER_GO_BACK),
        broken(answered(21, 2, "a", "b", "c"), answered(23, 1, "a"), acknowledged(20, BATCH, 2)));
  }

  @Test
  void versionIsNeitherUsedTwiceNorSkipped() throws IOException {
    assertEquals(List.of(Promise.ONE_VERSION_A_CHANGE), broken(acknowledged(20, BATCH, 1)));
    assertEquals(List.of(Promise.ONE_VERSION_A_CHANGE), broken(acknowledged(20, BATCH, 3)));
  }

  @Test
  void refusedChangeMustNotHaveBeenMade() throws IOException {
    assertEquals(
        List.of(Promise.REFUSED_MEANS_UNCHANGED),
        broken(
            fault(1, 2),
            failed(20, BATCH, ErrorCode.NO_QUORUM),
            answered(40, 2, "a", "b", "c"),
            acknowledged(50, BATCH, 2)));
  }

  @Test
  void loadMustGoOnWhileNodesFailOneAfterAnother() throws IOException {
    long minute = 60_000_000;
    Event[] slowLoad = {
      failed(20, BATCH, ErrorCode.OUTCOME_UNKNOWN), acknowledged(minute, BATCH, 2)
    };
    Event inTurn = fault(minute, "ONE_AFTER_ANOTHER", 0, 1, 2);

    assertEquals(List.of(Promise.LOADS_MAKE_PROGRESS), broken(inTurn, slowLoad[0], slowLoad[1]));
    assertEquals(List.of(), broken(fault(1, 2), slowLoad[0], slowLoad[1]));
  }

  @Test
  void missingRangesMustBeNamed() throws IOException {
    assertEquals(
        List.of(), broken(fault(1, 2), unanswered(20, ErrorCode.RANGES_UNAVAILABLE, "n1", "n2")));
    assertEquals(
        List.of(Promise.FAILURES_ARE_NAMED),
        broken(fault(1, 2), unanswered(20, ErrorCode.RANGES_UNAVAILABLE)));
  }

  @Test
  void rangeWithASoundReplicaMustNotBeNamed() throws IOException {
    Event named = unanswered(20, ErrorCode.RANGES_UNAVAILABLE, "n1", "n3");

    assertEquals(List.of(Promise.NAMED_RANGES_ARE_LOST), broken(fault(1, 2), named));
    assertEquals(List.of(), broken(fault(0, 2), named));
  }

  @Test
  void outageMustNameExactlyTheLostRanges() throws IOException {
    var both =
        new Failure(
            ErrorCode.RANGES_UNAVAILABLE, true, Map.of(7, List.of("n1"), 8, List.of("n1")), "");

    assertEquals(List.of(), broken(new Event.Outage(20, 0, Set.of(7, 8), both)));
    for (Event wrong :
        List.of(
            new Event.Outage(20, 0, Set.of(7), both),
            new Event.Outage(20, 0, Set.of(7, 8, 9), both),
            new Event.Outage(20, 0, Set.of(7), null))) {
      assertEquals(List.of(Promise.NAMED_RANGES_ARE_LOST), broken(wrong));
    }
  }

  @Test
  void onlyItsOwnNodesFaultOrOneOfSeveralExcusesALateAnswer() throws IOException {
    long second = 1_000_000;
    Rows rows = Rows.of(Stream.of("sample\ttags", "a\t0"));
    Event slow =
        new Event.Asked(20, 20 * second, 0, Asker.PROMPT, SQL, "auto", null, false, 1L, rows, null);
    var late = List.of(Promise.ANSWERS_IN_TIME);

    assertEquals(late, broken(slow));
    assertEquals(late, broken(fault(19 * second, "KILL", 1), slow));
    assertEquals(late, broken(fault(19 * second, "FLOOD", 0), slow));
    assertEquals(late, broken(fault(4 * second, "KILL_ALL", 0, 1, 2), slow));
    assertEquals(List.of(), broken(fault(6 * second, "KILL_TWO", 1, 2), slow));
    assertEquals(List.of(), broken(fault(6 * second, "PAUSE", 0), slow));
  }

  @Test
  void nodeWithDamagedFilesMustStillAnswer() throws IOException {
    var flips = fault(100, "FLIP_BITS", 0);
    assertEquals(
        List.of(Promise.FAILURES_ARE_NAMED), broken(flips, unanswered(20, ErrorCode.UNAVAILABLE)));
  }

  @Test
  void onlyTheFaultyNodeMayFail() throws IOException {
    assertEquals(List.of(), broken(fault(0), unanswered(20, ErrorCode.NO_QUORUM)));
    assertEquals(
        List.of(Promise.ONE_FAULT_IS_HIDDEN),
        broken(fault(1), unanswered(20, ErrorCode.NO_QUORUM)));
  }

  @Test
  void loadDuringADeathMustLeaveItsCopiesOnOtherNodes() throws IOException {
    Event load = acknowledged(20, BATCH, 2);

    assertEquals(
        List.of(), broken(fault(1), load, new Event.Counted(20, 40, 2, List.of("n1"), List.of())));
    assertEquals(
        List.of(Promise.TWO_COPIES),
        broken(fault(1), load, new Event.Counted(20, 40, 2, List.of("n1"), List.of(7))));
  }
}
