package tidemark.node.role.apply.tables;

import tidemark.core.controller.AssignmentLimit;

/** How far batches may commit, and the term of the gate that has allowed it. */
record Grant(AssignmentLimit limit, int gateTerm) {}
