package tidemark.node.command.promote.convert;

import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import tidemark.node.base.postgres.Sql;
import tidemark.node.command.promote.convert.ConversionStep.Fact;
import tidemark.node.command.promote.convert.ConversionStep.OnFailure;
import tidemark.node.io.definitions.Definitions.Constraint;
import tidemark.node.io.definitions.Definitions.Relation;

/** Plans the steps that add checks and foreign keys, and validate those that are not proven. */
record ConstraintSteps(
    PromotedTables promotedTables,
    ConversionSteps steps,
    OwnerRights rights,
    QueryReach queries,
    RowProofs proofs,
    SourceText text,
    InPlaceSteps inPlace,
    IndexSteps indexes,
    StandIns standIns) {
  /** A domain's check locks the tables that use it. */
  void addAll() {
    List<Constraint> doubted =
        promotedTables.all(Constraint.class).stream().filter(this::isPresentButUnproven).toList();
    inPlace.markNotValid(doubted);
    Set<Constraint> toValidate = Set.copyOf(doubted);
    for (Constraint.Kind kind : Constraint.Kind.values()) {
      steps.nextStage();
      promotedTables.all(Constraint.class).stream()
          .filter(each -> each.kind() == kind && (!inPlace.has(each) || toValidate.contains(each)))
          .forEach(kind == Constraint.Kind.FOREIGN_KEY ? this::addForeignKey : this::addCheck);
    }
  }

  /**
   * The replica has marked it as valid on the source's word. A parent's foreign key is checked on
   * its partitions.
   */
  private boolean isPresentButUnproven(Constraint constraint) {
    if (!inPlace.has(constraint) || !constraint.valid()) {
      return false;
    }
    return constraint.kind() == Constraint.Kind.FOREIGN_KEY
        ? !steps.constraintsAreProven() && !isOfPartitionedTable(constraint)
        : !isProven(constraint);
  }

  private boolean isProven(Constraint check) {
    return steps.constraintsAreProven() && proofs.carryOver(check.portability());
  }

  private boolean isOfPartitionedTable(Constraint constraint) {
    return promotedTables.relation(constraint.owner()).filter(Relation::isPartitioned).isPresent();
  }

  private void addCheck(Constraint check) {
    UnaryOperator<String> asOwner =
        sql ->
            check.callsVolatile()
                ? rights.define(check.owner(), sql)
                : rights.alter(check.owner(), sql);
    String add = asOwner.apply(text.run(check.owner(), check.addUnchecked()));
    String validate = asOwner.apply(text.run(check.owner(), check.validate(), check.definition()));
    String markValid =
        TableSteps.call("mark_check_valid", check.targetKind(), check.target(), check.name());
    String finish =
        check.standsForNotNull()
            ? "; " + TableSteps.call("forbid_nulls", check.target(), check.name())
            : "";
    boolean isProven = isProven(check);
    if (check.valid()
        && rights.outranksOthers(check.owner())
        && queries.isOpenEnded(check.definition())) {
      if (isProven && proofs.mayMark()) {
        add += "; " + markValid;
      } else {
        String subject = "validating " + check.subject();
        steps.leaveOut(subject, steps.leaveToOperator(subject));
      }
    } else if (check.valid() && isProven) {
      if (!proofs.mayMark()) {
        steps.scans(check.owner());
      }
      add +=
          "; SELECT tidemark.run(%s) WHERE NOT (%s)".formatted(Sql.literal(validate), markValid)
              + finish;
    } else if (check.valid()) {
      steps
          .add(ConversionPhase.VALIDATION, "validating " + check.subject(), validate + finish)
          .of(check.owner());
    }
    if (inPlace.has(check)) {
      return;
    }
    ConversionStep step = addConstraint(ConversionPhase.CONVERT, check, add);
    promotedTables.withDescendants(check.owner()).stream()
        .filter(table -> table.owner() == check.owner() || check.isInheritedCheck())
        .forEach(table -> step.provides(Fact.CONSTRAINED, table.owner()));
    if (check.callsVolatile() && rights.hasOtherOwner(check.owner())) {
      standIns.followCode(step);
    }
  }

  /** A partition may have the constraint already, from its parent. */
  private ConversionStep addConstraint(ConversionPhase phase, Constraint constraint, String sql) {
    return steps
        .add(phase, constraint.subject(), sql)
        .of(constraint.owner())
        .writes(
            constraint.kind() == Constraint.Kind.CHECK
                ? constraint.owner()
                : constraint.referenced())
        .uses(constraint.definition())
        .onFailure(OnFailure.ACCEPT_DUPLICATE);
  }

  /** Validating a key plans a query of the table that it refers to, and so runs that one's code. */
  private void addForeignKey(Constraint key) {
    boolean unsafe =
        rights.usesOthersCode(key.referenced())
            || rights.plansOthersCode(
                key.referenced(), promotedTables.withPartitions(key.referenced()).stream())
            || (!rights.hasOtherOwner(key.owner()) && rights.hasOtherOwner(key.referenced()));
    boolean partitioned = isOfPartitionedTable(key);
    String why =
        "validating it would run another role's code in the referenced table with Tidemark's rights";
    if (unsafe
        && (partitioned
            || promotedTables.withDescendants(key.referenced()).stream()
                .anyMatch(Relation::isPartitionedByExpression))) {
      steps.leaveOut(key.subject(), why);
    } else if (partitioned) {
      // A partitioned table's foreign key adopts those of its partitions, once they are valid.
      addConstraint(
          ConversionPhase.REFRESH, key, rights.refer(key.owner(), key.referenced(), key.add()));
    } else {
      if (!inPlace.has(key)) {
        ConversionStep step =
            addConstraint(
                indexes.isLate(key.index())
                    ? ConversionPhase.UNIQUE_INDEXES
                    : ConversionPhase.CONVERT,
                key,
                rights.refer(key.owner(), key.referenced(), key.addUnchecked()));
        if (promotedTables.relation(key.referenced()).isPresent()) {
          step.provides(Fact.CONSTRAINED, key.owner());
        }
      }
      if (key.valid() && unsafe) {
        steps.leaveOut("validating " + key.subject(), why);
      } else if (key.valid()) {
        steps
            .add(
                ConversionPhase.FOREIGN_KEYS,
                "validating " + key.subject(),
                rights.refer(key.owner(), key.referenced(), key.validate()))
            .of(key.owner());
      }
    }
  }
}
