package tidemark.core.gate;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.core.gate.CopyPhase.AWAY;
import static tidemark.core.gate.CopyPhase.BUILDING;
import static tidemark.core.gate.CopyPhase.FOLLOWING;
import static tidemark.core.gate.CopyReport.Symptom.AWAITS_ROW;
import static tidemark.core.gate.CopyReport.Symptom.AWAITS_ROW_BELOW_FLOOR;
import static tidemark.core.gate.CopyReport.Symptom.EMPTIED_WITH_ALL_SHARDS;
import static tidemark.core.gate.CopyReport.Symptom.EMPTY;
import static tidemark.core.gate.CopyReport.Symptom.FLOOR_UNPUBLISHED;
import static tidemark.core.gate.CopyReport.Symptom.FRAMES_TRIMMED;
import static tidemark.core.gate.CopyReport.Symptom.RECENTLY_AWAY;
import static tidemark.core.gate.CopyReport.Symptom.STALLED;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.gate.RecoveryModel.Condition;
import tidemark.core.gate.RecoveryModel.Place;
import tidemark.core.log.Lsn;
import tidemark.core.routing.Shard;

/** Whatever is damaged, the rebuilds come to an end; and what can still be used is kept. */
class RecoveryPolicyTest {
  private static final int MAX_STEPS = 5000;

  /** Each site is written as shards x copies. Every copy is tried in every condition. */
  @ParameterizedTest
  @ValueSource(strings = {"1x2", "1x1 1x1", "2x2", "3x1", "2x1 2x1", "3x1 1x1", "2x2 1x1"})
  void everyCombinationOfDamageIsRepairedWhileTheQueuesAreAtTheirCap(String layout) {
    List<Place> places = places(layout);
    List<Condition> all = List.of(Condition.values());
    int kinds = all.size();
    for (int combination = 0; combination < Math.pow(kinds, places.size()); combination++) {
      List<Condition> conditions = new ArrayList<>();
      for (int rest = combination; conditions.size() < places.size(); rest /= kinds) {
        conditions.add(all.get(rest % kinds));
      }
      for (int order = 0; order < 4; order++) {
        long seed = new Random(combination * 4L + order).nextLong();
        RecoveryModel model = new RecoveryModel(places, conditions, seed);
        for (int step = 0; step < MAX_STEPS && !model.hasRecovered(); step++) {
          model.step();
        }
        assertThat(model.hasRecovered())
            .as("from %s with seed %d, it is stuck at %s", conditions, seed, model)
            .isTrue();
      }
    }
  }

  @Test
  void aCopyKeepsWaitingForARowWhileTheOtherShardMayReturn() {
    CopyReport waiting = copy("main", 0, FOLLOWING, 100, AWAITS_ROW, STALLED);
    CopyReport empty = copy("main", 1, AWAY, 0, EMPTY);
    for (List<CopyReport> copies :
        List.of(
            List.of(waiting, copy("main", 1, AWAY, 90, STALLED)),
            List.of(waiting, empty, copy("main", 1, AWAY, 90, RECENTLY_AWAY)),
            List.of(waiting, empty, copy("other", 1, FOLLOWING, 100)))) {
      RecoveryPolicy policy = new RecoveryPolicy(copies);
      assertThat(policy.holdsQueues(waiting)).isTrue();
      assertThat(policy.plan(waiting)).isEmpty();
    }
  }

  @Test
  void aShardGoesToTheSourceAloneOnlyIfItsSiteHasPublishedWhatWasFilledLast() {
    CopyReport trimmed = copy("main", 0, FOLLOWING, 100, FRAMES_TRIMMED);
    CopyReport emptySibling = copy("main", 0, AWAY, 0, EMPTY);
    CopyReport published = copy("main", 1, FOLLOWING, 200);
    CopyReport justFilled = copy("main", 1, FOLLOWING, 200, FLOOR_UNPUBLISHED);

    assertThat(fromSource(trimmed, published)).containsExactly(trimmed);
    assertThat(fromSource(emptySibling, justFilled)).containsExactly(emptySibling);
    assertThat(fromSource(trimmed, justFilled)).containsExactly(trimmed, justFilled);
    assertThat(fromSource(emptySibling, trimmed, justFilled))
        .containsExactly(emptySibling, justFilled);
  }

  @Test
  void aRebuildOfAllShardsThatWasCutShortIsBegunAgainWithAll() {
    CopyReport emptied = copy("main", 0, AWAY, 0, EMPTY, EMPTIED_WITH_ALL_SHARDS);
    CopyReport spare = copy("main", 0, AWAY, 0, EMPTY);
    CopyReport filled = copy("main", 1, FOLLOWING, 200, FLOOR_UNPUBLISHED);
    CopyReport untouched = copy("main", 2, FOLLOWING, 100);

    assertThat(fromSource(emptied, filled, untouched)).containsExactly(emptied, filled, untouched);
    assertThat(fromSource(spare, emptied, filled, untouched))
        .containsExactly(spare, filled, untouched);
  }

  @Test
  void anIntactShardStaysUnlessItMayHaveSkippedRows() {
    CopyReport trimmed = copy("main", 0, FOLLOWING, 100, FRAMES_TRIMMED);
    CopyReport trimmedAgain = copy("main", 0, FOLLOWING, 100, FRAMES_TRIMMED, FLOOR_UNPUBLISHED);
    CopyReport intact = copy("main", 1, FOLLOWING, 200);
    CopyReport newSpare = copy("main", 1, FOLLOWING, 200, FLOOR_UNPUBLISHED);

    assertThat(fromSource(trimmed, intact, newSpare)).containsExactly(trimmed);
    assertThat(fromSource(trimmedAgain, intact)).containsExactly(trimmedAgain);
  }

  @Test
  void anIntactThirdShardStaysUntilAnotherIsFilledForTheSecondTime() {
    CopyReport trimmed = copy("main", 0, FOLLOWING, 100, FRAMES_TRIMMED);
    CopyReport trimmedAgain = copy("main", 0, FOLLOWING, 100, FRAMES_TRIMMED, FLOOR_UNPUBLISHED);
    CopyReport justFilled = copy("main", 1, FOLLOWING, 200, FLOOR_UNPUBLISHED);
    CopyReport intact = copy("main", 2, FOLLOWING, 200);

    assertThat(fromSource(trimmed, justFilled, intact)).containsExactly(trimmed);
    assertThat(fromSource(trimmedAgain, justFilled, intact))
        .containsExactly(trimmedAgain, justFilled, intact);
  }

  @Test
  void aShardThatWasJustFilledIsNotFilledAgainWhileAnotherIs() {
    CopyReport trimmed = copy("main", 0, FOLLOWING, 100, FRAMES_TRIMMED, FLOOR_UNPUBLISHED);

    assertThat(new RecoveryPolicy(List.of(trimmed, copy("main", 1, BUILDING, 200))).plan(trimmed))
        .isEmpty();
  }

  @Test
  void theRebuildOfAllShardsDoesNotWaitForASpareCopy() {
    CopyReport waiting = copy("main", 0, FOLLOWING, 100, AWAITS_ROW, AWAITS_ROW_BELOW_FLOOR);
    CopyReport filled = copy("main", 1, FOLLOWING, 200, FLOOR_UNPUBLISHED);

    assertThat(fromSource(waiting, copy("main", 1, BUILDING, 200), filled))
        .containsExactly(waiting, filled);
  }

  @Test
  void aShardThatLacksARowIsNotSparedForAPeerThatIsNoFurther() {
    CopyReport trimmed = copy("main", 0, FOLLOWING, 200, FRAMES_TRIMMED, FLOOR_UNPUBLISHED);
    CopyReport waiting = copy("main", 1, FOLLOWING, 100, AWAITS_ROW, AWAITS_ROW_BELOW_FLOOR);

    assertThat(fromSource(trimmed, waiting, copy("main", 1, FOLLOWING, 100)))
        .containsExactly(trimmed, waiting);
    assertThat(fromSource(trimmed, waiting, copy("main", 1, FOLLOWING, 200)))
        .containsExactly(trimmed);
  }

  @Test
  void aCopyThatAvoidsItsPeerAtAnotherSiteTakesNoTurnEither() {
    CopyReport trimmed = copy("main", 0, FOLLOWING, 100, FRAMES_TRIMMED);
    CopyReport justFilled = copy("main", 1, FOLLOWING, 200, FLOOR_UNPUBLISHED);
    RecoveryPolicy policy =
        new RecoveryPolicy(List.of(trimmed, justFilled, copy("other", 0, FOLLOWING, 200)));

    assertThat(policy.planWithoutPeer(trimmed))
        .contains(new RecoveryPolicy.Rebuild(List.of(trimmed, justFilled), Optional.empty()));
  }

  /** The copies that are filled when the first asks. */
  private static List<CopyReport> fromSource(CopyReport... copies) {
    RecoveryPolicy.Rebuild rebuild =
        new RecoveryPolicy(List.of(copies)).plan(copies[0]).orElseThrow();
    assertThat(rebuild.peer()).isEmpty();
    return rebuild.copies();
  }

  @Test
  void theLastCopyOfAShardIsNotAbandonedWhenThatHelpsNoSite() {
    CopyReport away = copy("main", 0, AWAY, 100, STALLED);
    RecoveryPolicy policy =
        new RecoveryPolicy(
            List.of(
                away,
                copy("main", 0, AWAY, 0, EMPTY),
                copy("main", 1, BUILDING, 200),
                copy("other", 0, AWAY, 150),
                copy("other", 1, FOLLOWING, 200)));

    assertThat(policy.shouldAbandonAtCap(away)).isFalse();
    assertThat(policy.holdsQueues(away)).isTrue();
  }

  @Test
  void aSiteAtTheGateIsNotAbandonedForALongRebuildOfAnother() {
    CopyReport throttled = copy("other", 0, FOLLOWING, 200, STALLED);
    RecoveryPolicy policy = new RecoveryPolicy(List.of(throttled, copy("main", 0, BUILDING, 200)));

    assertThat(policy.shouldAbandonAtCap(throttled)).isFalse();
  }

  private static CopyReport copy(
      String site, int shard, CopyPhase phase, long lsn, CopyReport.Symptom... symptoms) {
    return new CopyReport(
        site + "/" + shard, site, new Shard(shard, 3), phase, new Lsn(lsn), 0, Set.of(symptoms));
  }

  private static List<Place> places(String layout) {
    List<Place> places = new ArrayList<>();
    for (String site : layout.split(" ", -1)) {
      String name = "site" + places.size();
      int shards = site.charAt(0) - '0';
      for (int copy = 0; copy < shards * (site.charAt(2) - '0'); copy++) {
        places.add(new Place(name, new Shard(copy % shards, shards)));
      }
    }
    return places;
  }
}
