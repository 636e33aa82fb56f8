package org.seqshard;

import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.name;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.seqshard.index.store.StoredFile;

class ArchitectureTest {
  /** A folder may use only those before it. */
  private static final List<String> LAYERS =
      List.of(
          "wire", "common", "formats", "index", "cluster", "query", "ingest", "upkeep", "server",
          "tools");

  private static final JavaClasses SOURCE =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("org.seqshard");

  private static String[] packages(List<String> names) {
    return names.stream().map(name -> "org.seqshard." + name + "..").toArray(String[]::new);
  }

  private static void forbid(List<String> users, String... used) {
    noClasses()
        .that()
        .resideInAnyPackage(packages(users))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(used)
        .allowEmptyShould(true)
        .check(SOURCE);
  }

  @Test
  void everyClassIsInALayer() {
    classes().should().resideInAnyPackage(packages(LAYERS)).check(SOURCE);
  }

  @Test
  void dependenciesPointOneWay() {
    for (int layer = 1; layer < LAYERS.size(); layer++) {
      forbid(List.of(LAYERS.get(layer - 1)), packages(LAYERS.subList(layer, LAYERS.size())));
    }
  }

  @Test
  void partsOfAFolderPointOneWay() {
    slices().matching("org.seqshard.(*).(*)..").should().beFreeOfCycles().check(SOURCE);
  }

  @Test
  void clientsKnowNothingOfTheServer() {
    forbid(List.of("tools.client"), packages(List.of("cluster", "query", "ingest", "server")));
  }

  /** Time services slew the system's, and a simulation must be able to pass its own. */
  @Test
  void leasesAndScattersUseOnlyTheClockThatTheyAreGiven() {
    noClasses()
        .that()
        .haveNameMatching(
            ".*catalog\\.(lease\\..*|node\\.(Watch|Voter(Calls|Replies)|NewsService|Reports|Follower))|.*gateway\\.(Scatter|Call|NodeLink|NeededRange)")
        .should()
        .accessTargetWhere(target(name("nanoTime")))
        .check(SOURCE);
  }

  @Test
  void indexCodeKnowsNothingOfNetworks() {
    forbid(List.of("index"), "io.grpc..", "io.helidon..", "org.apache.ratis..");
  }

  /** A class joins this list only with a query in SilentDamageTest that reaches its reads. */
  @Test
  void onlyReadersThatMakeTheirOwnChecksSeeUncheckedBytes() {
    noClasses()
        .that()
        .haveNameNotMatching(
            ".*index\\.(store\\.BlockBatch|text\\.Part|suffix\\.(Lines|Run)|regions\\.(RegionBlock|BinTable|Pool)|sections\\.BlockCursor|marks\\.MarkBlock)")
        .should()
        .callMethod(StoredFile.class, "unchecked")
        .check(SOURCE);
  }

  @Test
  void referenceSharesNoSearchTilingOrIntervalCodeWithTheEngine() {
    forbid(List.of("tools.reference"), packages(List.of("index", "query")));
  }
}
